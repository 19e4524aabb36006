package larkfeed

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
)

// A cursor begins with one of these, or with the number of a word of version 4.
const (
	authorsPosts = 0x20
	presentLists = 0x40
)

// span is the TIDs that are at least from, and less than to.
type span struct{ from, to uint64 }

var allKeys = span{0, math.MaxUint64}

func (s span) has(tid uint64) bool    { return s.from <= tid && tid < s.to }
func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }

// bounding returns r for the keys in the span, and whether it has any.
func (s span) bounding(r atmirror.Range) (_ atmirror.Range, ok bool) {
	if s.from > 0 {
		r.From = binary.BigEndian.AppendUint64(nil, s.from)
	}
	if s.to < allKeys.to {
		r.To = binary.BigEndian.AppendUint64(nil, s.to)
	}
	return r, s.from < s.to
}

func spanOf(r atmirror.Range) span {
	s := allKeys
	if r.From != nil {
		s.from = binary.BigEndian.Uint64(r.From)
	}
	if r.To != nil {
		s.to = binary.BigEndian.Uint64(r.To)
	}
	return s
}

// source proposes posts for a query, and misses none that match.
type source struct {
	list  byte
	scan  scanner
	span  span
	keyAt int // where an entry's key has the record's
	// exact says that all of them match, and sifts that a short page has cost as much as a request may.
	exact, sifts bool
	// lists is set if the engine can count and rank them.
	lists *atmirror.Range
}

func (src source) tidOf(e atmirror.IndexEntry) uint64 {
	return binary.BigEndian.Uint64(e.Key[src.keyAt:])
}

func (src source) uriOf(e atmirror.IndexEntry) string {
	return postURI(e.DID, unpackRKey(e.Key[src.keyAt:]))
}

// reached returns the TID at which a read has stopped.
func (src source) reached(cursor []byte) uint64 {
	at := src.keyAt
	if src.list == authorsPosts {
		return parseTID(string(cursor))
	} else if src.list&inAllSpellings != 0 { // The cursor lacks the prefix, and has a list's number.
		at, cursor = 0, cursor[:max(len(cursor)-2, 0)]
	}
	return binary.BigEndian.Uint64(append(atmirror.CursorKey(cursor), make([]byte, at+tidBytes)...)[at:])
}

// extentAt is that of a walk which has stopped at a place. It has no time once only posts without a true one are left.
func (src source) extentAt(place []byte) extent {
	if tid := src.reached(place[placeHead:]); tid != 0 && place[0] != futurePart {
		return stoppedAt(tid)
	}
	return extent{CutShort: true}
}

func (src source) newestFirst(now time.Time) datedList {
	l := datedList{now: now, tidOf: src.tidOf, scan: func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
		if r, ok := spanOf(r).within(src.span).bounding(r); ok {
			return src.scan(r)
		}
		return nil, nil, nil
	}}
	if src.list == authorsPosts { // There a key that is no TID is in the order of its text, and may be above the present.
		l.tidOf = func(e atmirror.IndexEntry) uint64 { return src.tidOf(e) - 1 }
	}
	return l
}

// sourceOf also returns where a cursor stands in it.
func (s service) sourceOf(ctx context.Context, q query, isVersion4 bool, cursor string) (src source, after []byte, err error) {
	list, after, err := decodeCursor(cursor, 1)
	switch {
	case err != nil || list != nil && (list[0] == authorsPosts) != (q.author() != ""):
		return src, nil, errBadCursor
	case q.author() != "":
		return source{list: authorsPosts, scan: s.scanAuthor(ctx, q), span: q.span(), exact: true}, after, nil
	case isVersion4:
		src, err = s.sourceIn4(ctx, q, list)
		return src, after, err
	}
	lists, exact := q.lists()
	if list != nil && list[0] != presentLists {
		after, err = q.placeFrom4(list[0], after, lists.Prefix)
	}
	return source{
		list: presentLists, scan: s.scanLists(ctx, lists), span: q.span(), keyAt: hashBytes,
		exact: exact, sifts: len(lists.With)+len(lists.Without) > 0, lists: &lists,
	}, after, err
}

// lists returns those of a query that names no author, and whether they say all.
func (q query) lists() (r atmirror.Range, exact bool) {
	var with []string
	exact = true
	for _, c := range q.all {
		terms, whole := c.terms()
		with, exact = append(with, terms...), exact && whole
	}
	for _, c := range q.none {
		terms, whole := c.terms()
		if exact = exact && whole; whole {
			r.Without = append(r.Without, wordPrefix(nil, wordHash(terms[0])))
		}
	}
	with = distinct(slices.Values(with))
	for _, term := range first(with, maxQueryWords) {
		r.With = append(r.With, wordPrefix(nil, wordHash(term)))
	}
	r.Prefix, r.With = r.With[0], r.With[1:]
	return r, exact && len(with) <= maxQueryWords
}

// terms returns those of every post that meets the condition. If whole is set there is one, which no other post has.
func (c condition) terms() (terms []string, whole bool) {
	switch {
	case c.tag != "":
		return []string{tagMark + c.tag}, true
	case c.lang != "":
		return []string{languageMark + c.lang}, true
	}
	whole = len(c.words) == 1 && (!isUnspaced(firstRune(c.words[0])) || len(pieces(c.words[0], 2)) <= 1)
	return soughtTerms(c.words), whole
}

func (s service) scanLists(ctx context.Context, lists atmirror.Range) scanner {
	return func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
		r.Prefix, r.With, r.Without = lists.Prefix, lists.With, lists.Without
		return s.reader.ScanPage(ctx, r)
	}
}

// scanAuthor reads one account's posts from the mirror, where they lie side by side. That needs no rows. A cursor is a record key.
func (s service) scanAuthor(ctx context.Context, q query) scanner {
	return func(r atmirror.Range) (entries []atmirror.IndexEntry, next []byte, _ error) {
		within, did := spanOf(r), q.author()
		after := string(r.After)
		if end := atmirror.Rev(within.to).String(); within.to < 1<<63 && (after == "" || after > end) {
			after = end
		}
		records, err := s.reader.ListRecords(ctx, did, posts, after, r.Limit, true)
		if errors.Is(err, atmirror.ErrInactive) {
			return nil, nil, nil
		}
		size := 0
		for _, record := range records {
			rkey := strings.TrimPrefix(record.Path, posts+"/")
			if rkey < atmirror.Rev(within.from).String() {
				return entries, nil, nil
			}
			if next, size = []byte(rkey), size+len(record.Record); q.matches(newPost(did, record)) {
				entries = append(entries, atmirror.IndexEntry{DID: did, Key: appendRKey(nil, rkey), Cursor: next})
			}
		}
		if len(records) < r.Limit && size < pageBytes/2 { // Only large records end a page early.
			next = nil
		}
		return entries, next, err
	}
}
