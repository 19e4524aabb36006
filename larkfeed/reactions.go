package larkfeed

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

type reactionKind struct {
	name, collection string
	tag              byte
}

var reactionKinds = []reactionKind{{"like", likes, likeTag}, {"repost", reposts, repostTag}, {"reply", posts, replyTag}}

// reaction is one account's like, repost or reply.
type reaction struct {
	Kind string `json:"kind"`
	DID  string `json:"did"`
	URI  string `json:"uri"`
	// Reply is set for that kind.
	Reply *post `json:"reply,omitempty"`
}

type reactionPage struct {
	// Post is absent if it is deleted or hidden, or not in the mirror.
	Post *post `json:"post,omitempty"`
	// Totals counts the accounts that like or repost the post, and its replies. Reactions has every record.
	Totals    map[string]count `json:"totals"`
	Reactions []reaction       `json:"reactions"`
	Cursor    string           `json:"cursor,omitempty"`
	// Start is a cursor that gives this page again, without the reactions that have come since.
	Start string `json:"start,omitempty"`
}

// reactions says who liked, reposted or replied to a post, newest record key first.
func (s service) reactions(r *http.Request) (any, error) {
	ctx, uri, kinds := r.Context(), r.URL.Query().Get("post"), reactionKinds
	if _, rkey, ok := splitPostURI(uri); !ok || rkey == "" {
		return nil, httpjson.BadRequest("post must be a URI like at://did:plc:ewvi7nxzyoun6zhxrhs64oiz/%s/3jzfcijpj2z2a", posts)
	}
	if name := r.URL.Query().Get("kind"); name != "" {
		i := slices.IndexFunc(kinds, func(k reactionKind) bool { return k.name == name })
		if i < 0 {
			return nil, httpjson.BadRequest("kind must be like, repost or reply")
		}
		kinds = kinds[i : i+1]
	}
	limit, err := httpjson.Limit(r, 25, maxResults)
	if err != nil {
		return nil, err
	}
	_, after, err := decodeCursor(r.URL.Query().Get("cursor"), 0)
	if err != nil {
		return nil, err
	}
	uris, err := s.withDIDs(ctx, []string{uri})
	if err != nil {
		return nil, err
	}
	uri = uris[0]
	page, err := s.listReactions(ctx, uri, kinds, after, limit)
	if err == nil {
		page.Totals, err = s.totalReactions(ctx, uri)
	}
	if err != nil {
		return nil, err
	}
	err = s.each(ctx, []string{uri}, func(_ int, p *post) bool {
		page.Post = p
		return true
	})
	if errors.Is(err, atmirror.ErrNotKept) { // A mirror may keep likes and no posts.
		err = nil
	}
	return page, err
}

// listReactions reads the lists of all the kinds as one.
func (s service) listReactions(ctx context.Context, uri string, kinds []reactionKind, after []byte, limit int) (page reactionPage, err error) {
	prefixes := make([]atmirror.Key, len(kinds))
	for i, kind := range kinds {
		prefixes[i].Key = reactionPrefix(nil, postKey(nil, kind.tag, uri))
	}
	split := func(e atmirror.IndexEntry) (kind int, packedRKey []byte) {
		kind = slices.IndexFunc(prefixes, func(p atmirror.Key) bool { return bytes.HasPrefix(e.Key, p.Key) })
		return kind, e.Key[len(prefixes[kind].Key):]
	}
	entries, next, err := datedList{
		now: s.reader.Now(),
		scan: func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
			return s.reader.ScanMany(ctx, prefixes, r)
		},
		tidOf: func(e atmirror.IndexEntry) uint64 { _, packed := split(e); return binary.BigEndian.Uint64(packed) },
	}.page(after, limit)
	if err != nil {
		return page, err
	}
	found := make([]reaction, len(entries))
	var replies []string
	var places []int // of the replies in found
	for i, e := range entries {
		k, packed := split(e)
		rkey := unpackRKey(packed)
		found[i] = reaction{Kind: kinds[k].name, DID: e.DID, URI: "at://" + e.DID + "/" + kinds[k].collection + "/" + rkey}
		if kinds[k].tag == replyTag {
			replies, places = append(replies, found[i].URI), append(places, i)
		}
	}
	held := 0
	err = s.each(ctx, replies, func(i int, p *post) bool {
		at := places[i]
		found[at].Reply = p
		if held += len(p.Text); held >= pageBytes {
			found, next = found[:at+1], entries[at].Cursor
		}
		return held < pageBytes
	})
	// A reply without its post has been deleted since the scan.
	page.Reactions = slices.DeleteFunc(found, func(r reaction) bool { return r.Kind == "reply" && r.Reply == nil })
	if page.Cursor = encodeCursor(nil, next); len(entries) > 0 {
		page.Start = encodeCursor(nil, justAbove(entries[0].Cursor))
	}
	return page, err
}

// justAbove returns the place from which a scan in reverse begins with an entry.
func justAbove(cursor []byte) []byte { return append(slices.Clone(cursor), 0) }

func (s service) totalReactions(ctx context.Context, uri string) (map[string]count, error) {
	var keys [][]byte
	for _, kind := range reactionKinds {
		keys = append(keys, postKey(nil, kind.tag, uri))
	}
	sums, err := s.reader.Sum(ctx, keys)
	totals, kept := map[string]count{}, s.engine.Collections(ctx)
	for i, sum := range sums {
		totals[reactionKinds[i].name] = countOf(kept, reactionKinds[i].collection, sum)
	}
	return totals, err
}
