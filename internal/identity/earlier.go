package identity

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"golang.org/x/sync/errgroup"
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
	// Up to maxBlocks are read at once, while that takes under promptBlocks, or little longer than one alone. So distance
	// costs no allowance, and at a directory whose limit sets the pace the log's end is never left unpolled for long.
	maxBlocks, promptBlocks = 4, 750 * time.Millisecond
)

// earlier is the state of the reading backwards.
type earlier struct {
	span       int64         // of the next block, in sequence numbers
	pageLength int           // of the directory's full pages
	blocks     int           // to read at once
	alone      time.Duration // that the last single one took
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
	if rd.Split == 0 || rd.EndOnly {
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

// block is the entries after from, up to and with to, newest first.
type block struct {
	from, to   int64
	entries    []Entry
	pageLength int
	tooDense   bool // it has far more entries than its span was meant for, and was given up
}

// readEarlier reads the blocks that end at Below.
func (rd *reader) readEarlier(ctx context.Context) (page rawPage, err error) {
	began := time.Now()
	rd.began = cmp.Or(rd.began, began)
	rd.span = cmp.Or(rd.span, int64(blockPages*cmp.Or(rd.pageLength, pageLines)))
	var blocks []*block
	g, ctx := errgroup.WithContext(ctx)
	for to := rd.Below; to >= rd.Oldest && len(blocks) < max(rd.blocks, 1); to -= rd.span {
		b := &block{from: max(to-rd.span, rd.Oldest-1), to: to}
		blocks = append(blocks, b)
		g.Go(func() error { return rd.readBlock(ctx, b) })
	}
	if err, rd.blocks = g.Wait(), 1; err != nil {
		return page, err
	}
	rd.blocks = rd.nextBlocks(len(blocks), time.Since(began))
	page.CaughtUp = true
	span := rd.span
	for _, b := range blocks {
		if rd.pageLength = max(rd.pageLength, b.pageLength); b.tooDense {
			rd.span = span / 4
			break
		}
		page.Entries, rd.covered = append(page.Entries, b.entries...), rd.covered+b.to-b.from
		if rd.Below = b.from; b.from < rd.Oldest {
			rd.Below = 0
		}
		rd.span = nextSpan(span, int64(len(b.entries)), int64(blockPages*cmp.Or(rd.pageLength, pageLines)))
	}
	return rd.mark(page), nil
}

// nextBlocks takes how long the last blocks took, and returns how many to read next.
func (e *earlier) nextBlocks(read int, took time.Duration) int {
	if read == 1 {
		e.alone = took
	}
	if took < max(promptBlocks, e.alone*3/2) {
		return min(read+1, maxBlocks)
	}
	return read - 1
}

func (rd *reader) readBlock(ctx context.Context, b *block) error {
	for at := b.from; at < b.to; {
		lines, cut, err := rd.fetchPage(ctx, strconv.FormatInt(at, 10))
		if err != nil {
			return err
		} else if len(lines) == 0 || !ascendsFrom(at, lines) {
			return errors.New("a page of older entries is empty or out of order")
		} else if b.tooDense = len(b.entries) > 4*blockPages*pageLines; b.tooDense {
			return nil
		}
		if at = lines[len(lines)-1].Seq; !cut {
			b.pageLength = max(b.pageLength, len(lines))
		}
		var part rawPage // It is decoded now, so that a block does not keep its text.
		for _, l := range lines {
			if l.Seq <= b.to && !l.other {
				part.Entries = append(part.Entries, Entry{DID: l.DID, Seq: rd.Base + l.Seq, Earlier: true, Made: l.made()})
				part.operations = append(part.operations, l.operation)
			}
		}
		b.entries = append(b.entries, part.decode().Entries...)
	}
	slices.Reverse(b.entries)
	return nil
}

// nextSpan sizes a block to hold want entries. Where numbers are left out it aims a
// little low, since one entry too many costs a request.
func nextSpan(span, held, want int64) int64 {
	if held == span {
		return want
	}
	return max(want, int64(min(0.97*float64(span)*float64(want)/float64(held), 4*float64(span), 1<<53)))
}
