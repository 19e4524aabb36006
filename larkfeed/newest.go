package larkfeed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

// An author chooses a record's key, and so its place in a list. One from the future would stay at the top, so those
// come last until their time. The reader sees to that, since Apply must give a record the same rows whenever it runs.

// clockSlack is how far ahead of ours an honest host's clock may be.
const clockSlack = time.Minute

// firstFutureTID is the lowest record key that is from the future.
func firstFutureTID(now time.Time) uint64 { return firstTID(now.Add(clockSlack)) }

// firstTID is the lowest record key of a time.
func firstTID(t time.Time) uint64 {
	const clockBits = 10
	return uint64(max(t.UnixMicro(), 0)) << clockBits
}

// A place in a list is one of these parts, the firstFutureTID of its first page, and the engine's cursor.
const (
	wholeList = iota // it has no key from the future
	pastPart
	futurePart

	placeHead = 1 + tidBytes
)

var errBadCursor = httpjson.BadRequest("the cursor does not belong to this query")

// encodeCursor gives a client a place, with some bytes before it. Nearly every list is whole, and then the head is left out.
func encodeCursor(before, place []byte) string {
	if len(place) == 0 {
		return ""
	}
	text := base64.RawURLEncoding.EncodeToString(slices.Concat(before, place[placeHead:]))
	if place[0] != wholeList {
		text += "." + base64.RawURLEncoding.EncodeToString(place[:placeHead])
	}
	return text
}

// decodeCursor reads one that has n bytes before its place. No cursor gives neither.
func decodeCursor(cursor string, n int) (before, place []byte, _ error) {
	if cursor == "" {
		return nil, nil, nil
	}
	text, headText, isPart := strings.Cut(cursor, ".")
	body, bodyErr := base64.RawURLEncoding.DecodeString(text)
	head, headErr := base64.RawURLEncoding.DecodeString(headText)
	if !isPart {
		head = make([]byte, placeHead)
	}
	if bodyErr != nil || headErr != nil || len(body) < n || len(head) != placeHead || head[0] > futurePart {
		return nil, nil, errBadCursor
	}
	return body[:n], append(head, body[n:]...), nil
}

type scanner func(atmirror.Range) (entries []atmirror.IndexEntry, next []byte, err error)

// datedList is index entries whose keys go on with a TID after their prefix.
type datedList struct {
	scan  scanner
	tidOf func(atmirror.IndexEntry) uint64
	now   time.Time // not the machine's, which may be slow
}

// page reads the list newest first. after, next and the entries' cursors are places.
func (l datedList) page(after []byte, limit int) (entries []atmirror.IndexEntry, next []byte, err error) {
	if len(after) == 0 {
		future := firstFutureTID(l.now)
		after = binary.BigEndian.AppendUint64([]byte{wholeList}, future)
		entries, next, err = l.pageOfPart(after, limit)
		if err != nil || len(entries) == 0 && next == nil || len(entries) > 0 && l.tidOf(entries[0]) < future {
			return entries, next, err
		}
		after[0] = pastPart
	}
	if entries, next, err = l.pageOfPart(after, limit); err != nil || next != nil || after[0] != pastPart {
		return entries, next, err
	} else if next = slices.Concat([]byte{futurePart}, after[1:placeHead]); len(entries) == limit {
		return entries, next, nil
	}
	last, next, err := l.pageOfPart(next, limit-len(entries))
	return append(entries, last...), next, err
}

func (l datedList) pageOfPart(after []byte, limit int) (entries []atmirror.IndexEntry, next []byte, err error) {
	head, r := after[:placeHead], atmirror.Range{After: after[placeHead:], Reverse: true, Limit: limit}
	switch head[0] {
	case pastPart:
		r.To = head[1:]
	case futurePart:
		r.From = head[1:]
	}
	if entries, next, err = l.scan(r); next != nil {
		next = slices.Concat(head, next)
	}
	for i := range entries {
		entries[i].Cursor = slices.Concat(head, entries[i].Cursor)
	}
	return entries, next, err
}
