package identity

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// Read in order, no entry can be relied on before the last, which on the real
// network comes after 18 hours. So a long log is split near its end. The part after the
// split is followed as usual, and the part before it is read backwards. The first entry
// that comes for a DID is then its current state.

const (
	// A log is long if it goes on past this many sequence numbers, and past searchStep times its first page.
	longLog    = 8000
	searchStep = 8
	// A search that cannot get an answer in so many tries splits the log earlier, which only costs time.
	searchTries = 5
	// Pages can only be asked for forwards, so the log is read in blocks of about this many, and each is reversed.
	blockPages = 4
)

// earlier is the state of the reading backwards.
type earlier struct {
	span       int64 // of the next block, in sequence numbers
	pageLength int   // of the directory's full pages
	began      time.Time
	covered    int64 // since then
}

// split looks for the end of the log whose first page it is given, and reports whether to go on from there.
func (rd *reader) split(ctx context.Context, first []exportLine) bool {
	oldest, last := first[0].Seq, first[len(first)-1]
	width := last.Seq - oldest + 1
	var beyond int64 // no entry was found after this
	for after := oldest + max(longLog, searchStep*width); oldest > 0 && (beyond == 0 || beyond-last.Seq > blockPages*width); {
		if lines := rd.search(ctx, after); len(lines) > 0 {
			last = lines[len(lines)-1]
			rd.Seq, rd.DID, rd.Split, rd.Oldest, rd.Below = last.Seq, last.DID, last.Seq, oldest, last.Seq
		} else if beyond = after; rd.Split == 0 {
			break
		}
		if after = last.Seq + (beyond-last.Seq)/2; beyond == 0 {
			after = oldest + searchStep*(last.Seq-oldest)
		}
	}
	if rd.Split == 0 || rd.Resolver.EndOnly {
		rd.Below = 0
	}
	if rd.Split == 0 {
		return false
	}
	rd.Base, rd.Count, rd.longest, rd.pageLength = rd.Count, rd.Count+rd.Split, len(first), len(first)
	return true
}

// search returns the page after a sequence number, or nothing.
func (rd *reader) search(ctx context.Context, after int64) []exportLine {
	for tries := 1; ; tries++ {
		lines, _, err := rd.fetchPage(ctx, strconv.FormatInt(after, 10))
		if err == nil && ascendsFrom(after, lines) {
			return lines
		}
		if err == nil || tries == searchTries || !syncx.Sleep(ctx, rd.poll) {
			return nil
		}
	}
}

func ascendsFrom(after int64, lines []exportLine) bool {
	for _, l := range lines {
		if l.Seq <= after {
			return false
		}
		after = l.Seq
	}
	return true
}

// readEarlier reads the block that ends at Below.
func (rd *reader) readEarlier(ctx context.Context) (page rawPage, err error) {
	if rd.began.IsZero() {
		rd.began = time.Now()
	}
	want := int64(blockPages * cmp.Or(rd.pageLength, pageLines))
	rd.span = cmp.Or(rd.span, want)
	from := max(rd.Below-rd.span, rd.Oldest-1)
	var entries []Entry
	for at := from; at < rd.Below; {
		lines, cut, err := rd.fetchPage(ctx, strconv.FormatInt(at, 10))
		if err != nil {
			return page, err
		} else if len(lines) == 0 || !ascendsFrom(at, lines) {
			return page, errors.New("a page of older entries is empty or out of order")
		} else if len(entries) > 4*blockPages*pageLines {
			rd.span /= 4 // The numbers lie much closer here.
			return rd.mark(rawPage{Page: Page{CaughtUp: true}}), nil
		}
		if at = lines[len(lines)-1].Seq; !cut {
			rd.pageLength = max(rd.pageLength, len(lines))
		}
		var part rawPage // It is decoded now, so that a block does not keep its text.
		for _, l := range lines {
			if l.Seq <= rd.Below {
				part.Entries = append(part.Entries, Entry{DID: l.DID, Seq: rd.Base + l.Seq, Earlier: true, Made: l.made()})
				part.operations = append(part.operations, l.operation)
			}
		}
		entries = append(entries, part.decode().Entries...)
	}
	slices.Reverse(entries)
	rd.covered += rd.Below - from
	if rd.Below = from; from < rd.Oldest {
		rd.Below = 0
	}
	rd.span = nextSpan(rd.span, int64(len(entries)), int64(blockPages*cmp.Or(rd.pageLength, pageLines)))
	return rd.mark(rawPage{Page: Page{Entries: entries, CaughtUp: true}}), nil
}

// nextSpan sizes a block to hold want entries. Where numbers are left out it aims a
// little low, since one entry too many costs a request.
func nextSpan(span, held, want int64) int64 {
	if held == span {
		return want
	}
	return max(want, int64(min(0.97*float64(span)*float64(want)/float64(held), 4*float64(span), 1<<53)))
}
