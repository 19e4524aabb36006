// Package larkfeed is a small social app on the engine's public API: exact counts
// of likes, reposts, followers and records, who reacted to a post, rankings and word search.
//
// Its rows are most of what a backfill writes, so it keeps few, and short ones.
// A like, repost, reply or follow is one addition to a counter whose key is 11 or 16 bytes.
// The first three are an empty index entry of 23 bytes too. So that an account counts once, a like or a repost
// has a fingerprint of 8 bytes, and a follow a private key. A post is an entry
// of 12 bytes for each distinct word, or up to two for each letter of a script without spaces.
// No text is stored: search reads it from the mirror, which also makes its results exact although words are only hashed.
//
// Updates and deletes carry the old record, so every row is undone by the code
// that made it, and backfill, live commits, repairs and takedowns need no code of their own.
package larkfeed

import (
	"context"

	"github.com/larkfeed/atmirror"
)

// The collections that Larkfeed understands. It counts all others too.
const (
	posts   = "app.bsky.feed.post"
	likes   = "app.bsky.feed.like"
	reposts = "app.bsky.feed.repost"
	follows = "app.bsky.graph.follow"
)

// Config registers the app. Raise the version when keys.go or words.go change.
var Config = atmirror.AppConfig{Name: "larkfeed", Version: 4, App: atmirror.AppFunc(apply), ActiveOnly: true}

func apply(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
	w := writer{batch: batch, change: change, key: make([]byte, 0, 64)}
	for op := range change.Ops {
		collection, rkey := op.Collection(), op.RKey()
		if op.Action != atmirror.Create {
			w.record(collection, rkey, op.Old, -1)
		}
		if op.Action != atmirror.Delete {
			w.record(collection, rkey, op.Record, +1)
		}
	}
	w.writeFollows()
	w.writeVotes()
	return nil
}

// writer holds the scratch space of one change. An account counts once for a post or another account, whatever number of records it has.
type writer struct {
	batch      *atmirror.Batch
	change     *atmirror.Change
	key, entry []byte
	hashes     []uint32
	// follows has the net follow records that are yet to be written, by the account's key.
	follows      map[string]int64
	wroteFollows bool
	// votes has the change's likes and reposts, at about a twentieth of their size.
	votes []vote
	// recent has those that count for trends, and left the trends that the repo has left, with when its part would lapse.
	recent map[postCounter]trendVote
	left   map[postCounter]int64
}

// record adds a record's rows (+1) or takes them away (-1).
func (w *writer) record(collection, rkey string, record atmirror.Record, delta int64) {
	w.key = collectionKey(w.key[:0], collection)
	w.batch.Add(w.key, delta)
	switch collection {
	case likes:
		w.reaction(likeTag, rkey, record, delta)
	case reposts:
		w.reaction(repostTag, rkey, record, delta)
	case follows:
		if did, ok := record.Text("subject"); ok {
			w.key = accountKey(w.key[:0], did)
			w.follow(delta)
		}
	case posts:
		w.post(rkey, record, delta)
	}
}

func (w *writer) reaction(tag byte, rkey string, record atmirror.Record, delta int64) {
	if uri, ok := record.Text("subject", "uri"); ok {
		w.key = postKey(w.key[:0], tag, uri)
		w.votes = append(w.votes, vote{postCounter(w.key), w.mayBePacked(uri), int32(delta)})
		if delta > 0 {
			w.noteRecent(postCounter(w.key), uri, parseTID(rkey))
		}
		w.list(rkey, delta)
	}
}

// list enters a record in the list of reactions that goes with the counter in w.key.
func (w *writer) list(rkey string, delta int64) {
	w.entry = appendRKey(reactionPrefix(w.entry[:0], w.key), rkey)
	w.index(w.entry, delta)
}

func (w *writer) index(key []byte, delta int64) {
	if delta > 0 {
		w.batch.Index(key, nil)
	} else {
		w.batch.Unindex(key)
	}
}

func (w *writer) post(rkey string, record atmirror.Record, delta int64) {
	text, _ := record.Text("text")
	w.hashes = wordHashes(w.hashes[:0], terms(text))
	for _, hash := range w.hashes {
		w.key = indexKey(w.key[:0], hash, rkey)
		w.index(w.key, delta)
	}
	if uri, ok := record.Text("reply", "parent", "uri"); ok {
		w.key = postKey(w.key[:0], replyTag, uri)
		w.batch.Add(w.key, delta)
		w.list(rkey, delta)
	}
	if delta > 0 && (w.change.Kind == atmirror.Commit || w.change.Time.Sub(atmirror.Rev(parseTID(rkey)).Time()).Abs() < trendFor) { // The log has the latest posts. Most of what a snapshot brings is history.
		if w.entry = postItem(w.entry[:0], postTag, postURI(w.change.DID, rkey)); len(w.entry) > 0 {
			w.batch.Append(w.entry)
		}
	}
}
