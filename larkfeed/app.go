// Package larkfeed is a small social app on the engine's public API: exact counts
// of likes, reposts, followers and records, who reacted to a post, rankings, search and daily figures.
//
// Its rows are most of what a backfill writes, so it keeps few, and short ones.
// A like, repost, reply or follow is one addition to a counter whose key is 11 or 16 bytes.
// The first three are an empty index entry of 23 bytes too. So that an account counts once, a like or a repost
// has a fingerprint of 8 bytes, and a follow a private key. A post is an entry
// of 14 bytes for each distinct word, hashtag and language, or up to two for each letter of a script without spaces.
// Each day on which an account has records is a private key and an addition.
// No text is stored: search reads it from the mirror, and looks for phrases there.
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
var Config = atmirror.AppConfig{Name: "larkfeed", Version: 5, App: app{}, ActiveOnly: true, Previous: &version4, ClusterVersion: 8}

type app struct{ isVersion4 bool }

func (a app) Apply(_ context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
	w := writer{app: a, batch: batch, change: change, key: make([]byte, 0, 64)}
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
	w.writeDays()
	return nil
}

// writer holds the scratch space of one change. An account counts once for a post or another account, whatever number of records it has.
type writer struct {
	app
	batch      *atmirror.Batch
	change     *atmirror.Change
	key, entry []byte
	// follows has the net follow records that are yet to be written, by the account's key.
	follows      map[string]int64
	wroteFollows bool
	// votes has the change's likes and reposts, at about a twentieth of their size.
	votes []vote
	// recent has those that count for trends, and left the trends that the repo has left, with when its part would lapse.
	recent map[postCounter]trendVote
	left   map[postCounter]int64
	// days has the net records of each day, but for the last run of them, which are of day.
	days map[day]int64
	day  day
	run  int64
}

// record adds a record's rows (+1) or takes them away (-1).
func (w *writer) record(collection, rkey string, record atmirror.Record, delta int64) {
	w.key = collectionKey(w.key[:0], collection)
	w.batch.Add(w.key, delta)
	if !w.isVersion4 {
		w.noteDay(rkey, delta)
	}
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
	if uri, ok := record.TextBytes("subject", "uri"); ok {
		w.key = counterOf(w.key[:0], tag, uri)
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

// indexPost writes an entry for each term. Writing one again changes nothing, so it need not notice every repeat.
func (w *writer) indexPost(text, rkey string, record atmirror.Record, delta int64) {
	var written [64]uint64
	w.key = indexKey(w.key[:0], 0, rkey)
	eachPostTerm(text, record, func(term string) {
		if hash := wordHash(term); written[hash%64] != ^hash {
			written[hash%64] = ^hash
			copy(w.key, wordPrefix(make([]byte, 0, 8), hash))
			w.index(w.key, delta)
		}
	})
}

func (w *writer) post(rkey string, record atmirror.Record, delta int64) {
	if text, _ := record.Text("text"); w.isVersion4 {
		w.indexPostIn4(text, rkey, delta)
	} else {
		w.indexPost(text, rkey, record, delta)
	}
	if uri, ok := record.TextBytes("reply", "parent", "uri"); ok {
		w.key = counterOf(w.key[:0], replyTag, uri)
		w.batch.Add(w.key, delta)
		w.list(rkey, delta)
	}
	if delta > 0 && (w.change.Kind == atmirror.Commit || w.change.Time.Sub(atmirror.Rev(parseTID(rkey)).Time()).Abs() < trendFor) { // The log has the latest posts. Most of what a snapshot brings is history.
		if w.entry = postItem(w.entry[:0], postTag, postURI(w.change.DID, rkey)); len(w.entry) > 0 {
			w.batch.Append(w.entry)
		}
	}
}
