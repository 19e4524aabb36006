package backlinks

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const (
	usualLimit, maxLimit = 16, 1000
	// maxDIDs bounds the accounts that one request can name.
	maxDIDs = 1000
)

// Routes adds the methods under /xrpc/blue.microcosm.links.
func Routes(mux *http.ServeMux, engine *atmirror.Engine) {
	s := service{engine, engine.Reader(Config.Name)}
	mux.Handle("GET /xrpc/blue.microcosm.links.getBacklinks", s.handler(s.backlinks))
	mux.Handle("GET /xrpc/blue.microcosm.links.getBacklinksCount", s.handler(s.count))
	mux.Handle("GET /xrpc/blue.microcosm.links.getBacklinkDids", s.handler(s.dids))
}

type service struct {
	engine *atmirror.Engine
	reader *atmirror.Reader
}

// request is one about a list, whose links are in a collection.
type request struct {
	*http.Request
	list       list
	collection string
	now        time.Time // not the machine's, which may be slow
}

func (s service) handler(method func(request) (any, error)) httpjson.Handler {
	return httpjson.WithPartial(func(r *http.Request) (any, error) {
		collection, path, hasPath := strings.Cut(r.FormValue("source"), ":")
		path = cmp.Or(path, keyPath)
		subject, source := []byte(r.FormValue("subject")), []byte(collection+":"+path)
		switch {
		case !isLink(subject):
			return nil, httpjson.BadRequest("subject must be an AT-URI, a DID or another URI, of at most %d bytes", maxSubjectBytes)
		case !hasPath || collection == "" || !isSearched(source) || path != keyPath && path[0] == '.':
			return nil, httpjson.BadRequest("source must be a collection and a path like app.bsky.feed.like:subject.uri, of at most %d bytes and %d dots and arrays", maxSourceBytes, maxSourceMarks)
		case !s.engine.Collections(r.Context()).Has(collection):
			return nil, fmt.Errorf("%w: %s", atmirror.ErrNotKept, collection)
		}
		return method(request{r, listOf(new([]byte), subject, source), collection, s.reader.Now()})
	})
}

// totals counts a list's links, and the accounts that they are from.
func (s service) totals(ctx context.Context, l list) (links, accounts int64, err error) {
	sums, err := s.reader.Sum(ctx, [][]byte{l[:], repeatsKey(nil, l)})
	if err != nil {
		return 0, 0, err
	}
	return sums[0], sums[0] - sums[1], nil
}

type countReply struct {
	Total int64 `json:"total"`
}

func (s service) count(r request) (any, error) {
	links, _, err := s.totals(r.Context(), r.list)
	return countReply{links}, err
}

type didsReply struct {
	Total  int64    `json:"total"`
	DIDs   []string `json:"linking_dids"`
	Cursor *string  `json:"cursor"` // null at the end, as Constellation has it
}

func (s service) dids(r request) (any, error) {
	at, limit, err := r.paging(accountOrder)
	if err != nil {
		return nil, err
	}
	reply := didsReply{DIDs: []string{}}
	if _, reply.Total, err = s.totals(r.Context(), r.list); err != nil || reply.Total == 0 {
		return reply, err
	}
	entries, stopped, err := s.scan(r.Context(), atmirror.Range{Prefix: r.list[:], To: []byte{textKey}, After: at.after, Limit: limit + 1})
	if len(entries) > limit {
		entries, stopped = entries[:limit], entries[limit-1].Cursor
	}
	if at.after = stopped; stopped != nil {
		reply.Cursor = at.cursor()
	}
	for _, e := range entries {
		reply.DIDs = append(reply.DIDs, e.DID)
	}
	return reply, err
}

type recordID struct {
	DID        string `json:"did"`
	Collection string `json:"collection"`
	RKey       string `json:"rkey"`
}

type backlinksReply struct {
	Total   int64      `json:"total"`
	Records []recordID `json:"records"`
	Cursor  *string    `json:"cursor"`
}

// accountsOf returns the sorted DIDs of those that a request names.
func (s service) accountsOf(r request) (dids []string, err error) {
	dids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(r.Form["did"]))), func(did string) bool { return did == "" })
	if len(dids) > maxDIDs {
		return nil, httpjson.BadRequest("did can be given %d times", maxDIDs)
	}
	for i, name := range dids {
		if dids[i], err = s.engine.Resolve(r.Context(), name); err != nil {
			return nil, err
		}
	}
	slices.Sort(dids)
	return slices.Compact(dids), nil
}

func (s service) backlinks(r request) (any, error) {
	oldestFirst, err := strconv.ParseBool(cmp.Or(r.FormValue("reverse"), "false"))
	if err != nil {
		return nil, httpjson.BadRequest("reverse must be true or false")
	}
	dids, err := s.accountsOf(r)
	if err != nil {
		return nil, err
	}
	at, limit, err := r.paging(fmt.Sprint(oldestFirst, dids))
	if err != nil {
		return nil, err
	}
	var links linkSet
	if len(dids) > 0 {
		links, err = s.linksFrom(r.Context(), r.list, dids)
	} else {
		links, err = s.allLinks(r.Context(), r.list)
	}
	reply := backlinksReply{Total: links.total, Records: []recordID{}}
	if err != nil || links.total == 0 {
		return reply, err
	}
	page, next, err := links.page(at, oldestFirst, limit)
	for _, l := range page {
		reply.Records = append(reply.Records, recordID{l.did, r.collection, unpackKey(l.key)})
	}
	reply.Cursor = next
	return reply, err
}
