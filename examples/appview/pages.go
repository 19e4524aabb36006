package main

import (
	"context"
	"encoding/base64"
	"net/http"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const pageSize, maxFollows = 50, 10_000

type pages struct {
	engine *atmirror.Engine
	reader *atmirror.Reader
}

// item is a post, a like or a follow, with its author.
type item struct {
	URI       string    `json:"uri"`
	Name      string    `json:"name,omitempty"`
	Handle    string    `json:"handle,omitempty"` // only if it is verified
	Text      string    `json:"text,omitempty"`
	Likes     int64     `json:"likes"`
	FirstSeen time.Time `json:"firstSeen,omitzero"`
}

type page struct {
	Items  []item `json:"items"`
	Cursor string `json:"cursor,omitempty"`
	// Unread stops at 100. MoreFollows says that a timeline leaves some accounts out.
	Unread      int64 `json:"unread,omitempty"`
	MoreFollows bool  `json:"moreFollows,omitempty"`
}

// notifications takes ?did=, and ?seen= with the firstSeen of the newest that the user has read.
func (p pages) notifications(r *http.Request) (any, error) {
	rg, err := rangeOf(r, key(inbox, r.FormValue("did")), true)
	if err != nil {
		return nil, err
	}
	var seen time.Time
	if text := r.FormValue("seen"); text != "" && seen.UnmarshalText([]byte(text)) != nil {
		return nil, httpjson.BadRequest("seen must be a time like 2025-01-31T12:00:00Z")
	}
	unread, err := p.reader.Count(r.Context(), atmirror.Range{Prefix: rg.Prefix, From: stamp(seen.Add(time.Microsecond)), Limit: 100})
	if err != nil {
		return nil, err
	}
	entries, next, err := p.reader.ScanPage(r.Context(), rg)
	if err != nil {
		return nil, err
	}
	found, err := p.show(r.Context(), nil, entries, next)
	found.Unread = min(unread[0].Entries, 100)
	return found, err
}

// thread gives the post ?uri=, and then the replies under it, oldest first.
func (p pages) thread(r *http.Request) (any, error) {
	uri := r.FormValue("uri")
	rg, err := rangeOf(r, key(repliesIn, uri), false)
	if err != nil {
		return nil, err
	}
	var root []atmirror.RecordRef
	if did, path, _ := strings.Cut(strings.TrimPrefix(uri, "at://"), "/"); len(rg.After) == 0 {
		root = append(root, atmirror.RecordRef{DID: did, Path: path})
	}
	entries, next, err := p.reader.ScanPage(r.Context(), rg)
	if err != nil {
		return nil, err
	}
	return p.show(r.Context(), root, entries, next)
}

// timeline gives the posts of the accounts that ?did= follows, newest first.
func (p pages) timeline(r *http.Request) (any, error) {
	rg, err := rangeOf(r, nil, true)
	if err != nil {
		return nil, err
	}
	lists, err := p.reader.RecordLists(r.Context(), []atmirror.RecordList{{DID: r.FormValue("did"), Collection: follows, Limit: maxFollows}})
	if err != nil {
		return nil, err
	} else if lists[0].Err != nil {
		return nil, lists[0].Err
	}
	var authors []atmirror.Key
	for _, follow := range lists[0].Value.Entries {
		if did, _ := follow.Record.Text("subject"); did != "" && len(did) <= 2048 {
			authors = append(authors, atmirror.Key{DID: did, Key: key(postsBy, did)})
		}
	}
	entries, next, err := p.reader.ScanMany(r.Context(), authors, rg)
	if err != nil {
		return nil, err
	}
	found, err := p.show(r.Context(), nil, entries, next)
	found.MoreFollows = lists[0].Value.More
	return found, err
}

func rangeOf(r *http.Request, prefix []byte, newestFirst bool) (atmirror.Range, error) {
	after, err := base64.RawURLEncoding.DecodeString(r.FormValue("cursor"))
	if err != nil {
		err = httpjson.BadRequest("the cursor is not one of ours")
	}
	return atmirror.Range{Prefix: prefix, After: after, Reverse: newestFirst, Limit: pageSize}, err
}

// show gives records their texts, likes and authors, in three calls however many they are.
func (p pages) show(ctx context.Context, refs []atmirror.RecordRef, entries []atmirror.IndexEntry, next []byte) (page, error) {
	for _, e := range entries {
		refs = append(refs, refOf(e))
	}
	var dids, uris []string
	var counters [][]byte
	for _, ref := range refs { // The profiles follow the records.
		uri := "at://" + ref.DID + "/" + ref.Path
		dids, uris, counters = append(dids, ref.DID), append(uris, uri), append(counters, key(likesOf, uri))
		refs = append(refs, atmirror.RecordRef{DID: ref.DID, Path: "app.bsky.actor.profile/self"})
	}
	records, err := p.reader.GetRecords(ctx, refs)
	if err != nil {
		return page{}, err
	}
	sums, err := p.reader.Sum(ctx, counters)
	if err != nil {
		return page{}, err
	}
	handles, err := p.engine.Handles(ctx, dids)
	if err != nil {
		return page{}, err
	}
	found := page{Items: []item{}, Cursor: base64.RawURLEncoding.EncodeToString(next)}
	for i, uri := range uris {
		// An item with an error has the zero value. So a hidden account's record is left out, and a profile that cannot be read is blank.
		record, profile, handle := records[i].Value, records[len(uris)+i].Value, handles[i].Value
		if record.CID.IsZero() {
			continue
		}
		it := item{URI: uri, Likes: sums[i], FirstSeen: record.FirstSeen}
		it.Text, _ = record.Record.Text("text")
		it.Name, _ = profile.Record.Text("displayName")
		if handle.Check == atmirror.HandleVerified {
			it.Handle = handle.Name
		}
		found.Items = append(found.Items, it)
	}
	return found, nil
}
