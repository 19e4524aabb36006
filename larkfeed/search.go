package larkfeed

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const (
	maxResults = 1000
	// maxCandidates bounds the posts read for one answer. A query that would need more, or for
	// common words that seldom meet, gets a short page with a cursor to go on from.
	maxCandidates = 10_000
	// A page also ends once it holds pageBytes of text, or maxReadBytes have been read for it.
	pageBytes    = 4 << 20
	maxReadBytes = 32 << 20
)

type results struct {
	Posts  []*post `json:"posts"`
	Cursor string  `json:"cursor,omitempty"`
	// Start, if asked for, is a cursor that gives this page again, without the posts that have come since.
	Start string `json:"start,omitempty"`
	extent
}

// extent says how far a count or a ranking got, if it stopped at a bound.
type extent struct {
	CutShort bool `json:"cutShort,omitempty"`
	// Reached, if set, is the time of the last post that was looked at. So were all from then up to the present.
	Reached time.Time `json:"reached,omitzero"`
}

func stoppedAt(tid uint64) extent {
	return extent{true, atmirror.Rev(tid).Time().UTC()}
}

// queryOf reads a request's q, and resolves its handles.
func (s service) queryOf(r *http.Request) (query, error) {
	q, err := parseQuery(r.URL.Query().Get("q"))
	if err != nil {
		return q, err
	} else if !s.engine.Collections(r.Context()).Has(posts) {
		return q, fmt.Errorf("%w: %s", atmirror.ErrNotKept, posts)
	}
	for _, conditions := range [][]condition{q.all, q.none} {
		for i, c := range conditions {
			if c.author == "" {
				continue
			} else if conditions[i].author, err = s.engine.Resolve(r.Context(), c.author); err != nil {
				return q, fmt.Errorf("from:%.80s: %w", c.author, err)
			}
		}
	}
	return q, nil
}

func (s service) search(r *http.Request) (any, error) {
	ctx, params := r.Context(), r.URL.Query()
	sort, cursor := params.Get("sort"), params.Get("cursor")
	if !slices.Contains([]string{"", "latest", "top"}, sort) {
		return nil, httpjson.BadRequest("sort must be latest or top")
	} else if sort == "top" && cursor != "" {
		return nil, httpjson.BadRequest("sort=top takes no cursor; raise the limit for more")
	}
	limit, err := httpjson.Limit(r, 25, maxResults)
	if err != nil {
		return nil, err
	}
	q, err := s.queryOf(r)
	if err != nil {
		return nil, err
	} else if sort == "top" && !s.engine.Collections(ctx).Has(likes) {
		return nil, fmt.Errorf("%w: %s", atmirror.ErrNotKept, likes)
	}
	return inOneVersion(ctx, s.reader, func(isVersion4 bool) (results, error) {
		src, after, err := s.sourceOf(ctx, q, isVersion4, cursor)
		if err != nil {
			return results{}, err
		} else if sort == "top" {
			return s.mostLiked(ctx, q, src, limit)
		}
		found, err := s.latest(ctx, q, src, after, limit)
		if !params.Has("start") {
			found.Start = ""
		}
		return found, err
	})
}

// latest walks the source, newest first, and keeps the posts that match.
func (s service) latest(ctx context.Context, q query, src source, after []byte, limit int) (results, error) {
	found, list := results{Posts: []*post{}}, src.newestFirst(s.reader.Now())
	held, read, full := 0, 0, false // the first two are bytes of text
	// Start with what one word needs, and widen if too many posts are discarded.
	for step, tried := limit, 0; !full && tried < maxCandidates; step, tried = min(4*step, maxResults), tried+step {
		entries, next, err := list.page(after, step)
		if err != nil {
			return results{}, err
		}
		err = s.each(ctx, src.urisOf(entries), func(i int, p *post) bool {
			if read += len(p.Text); q.matches(p) {
				if found.Start == "" {
					found.Start = encodeCursor([]byte{src.list}, justAbove(entries[i].Cursor))
				}
				found.Posts, held = append(found.Posts, p), held+len(p.Text)
			}
			if full = len(found.Posts) == limit || held >= pageBytes || read >= maxReadBytes; full && i < len(entries)-1 {
				next = entries[i].Cursor
			}
			return !full
		})
		if after = next; err != nil || next == nil {
			return found, err
		}
		full = full || src.sifts && len(entries) < step
	}
	found.Cursor = encodeCursor([]byte{src.list}, after)
	return found, nil
}

func (src source) urisOf(entries []atmirror.IndexEntry) []string {
	uris := make([]string, len(entries))
	for i, e := range entries {
		uris[i] = src.uriOf(e)
	}
	return uris
}

// newestMatches returns the posts that match among the newest maxCandidates, labelled or not. It is for what the engine cannot count or rank.
func (s service) newestMatches(ctx context.Context, q query, src source) (matches []datedPost, _ extent, _ error) {
	list, read := src.newestFirst(s.reader.Now()), 0
	var after []byte
	for tried := 0; tried < maxCandidates; tried += maxResults {
		entries, next, err := list.page(after, maxResults)
		if err != nil {
			return nil, extent{}, err
		}
		uris := src.urisOf(entries)
		if src.exact {
			for i, uri := range uris {
				matches = append(matches, datedPost{src.tidOf(entries[i]), uri})
			}
			uris = nil
		}
		i := 0
		for record, err := range s.fetchedRecords(ctx, refsOf(uris)) {
			if err != nil {
				return nil, extent{}, err
			} else if !record.CID.IsZero() && q.matches(newPost(entries[i].DID, record)) {
				matches = append(matches, datedPost{src.tidOf(entries[i]), uris[i]})
			}
			if read += len(record.Record); read >= maxReadBytes {
				return matches, src.extentAt(entries[i].Cursor), nil
			}
			i++
		}
		if after = next; next == nil {
			return matches, extent{}, nil
		}
	}
	return matches, src.extentAt(after), nil
}
