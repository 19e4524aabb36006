package identity

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	pageLines    = 1000
	pageBytes    = 8 << 20 // A page is cut at the end of the line that reaches this.
	maxLineBytes = 64 << 20

	// After this many replies in a row without our last entry or any later one,
	// the directory is not merely lagging: it has another numbering.
	maxEmptyPolls = 60
)

// Entry is a DID's state after one operation.
type Entry struct {
	DID string
	// Seq rises with the log, also across a saved cursor and a change of
	// directory. The highest for a DID is its state.
	Seq int64
	// Repeated says that the export is being read again from its start, so the
	// entry may be older than those before it.
	Repeated bool
	// Earlier says that the log is being read backwards, so every later entry has been delivered.
	Earlier bool
	// Made is the directory's date for the operation, or zero.
	Made time.Time
	Doc
}

// Page is a run of the export.
type Page struct {
	Entries []Entry
	// Cursor resumes Follow after these entries.
	Cursor string
	// Partial says that the log's older entries are still to come.
	Partial bool
	// Jump names the last place to which the reading skipped ahead, or is 0.
	Jump int64
	// CaughtUp says that, those aside, every operation that the directory had a moment
	// ago has now been delivered. Without it, an entry may be long out of date. It
	// is never set for an export that is empty, or in the old format without
	// seq, which can skip operations. It can go back to false.
	CaughtUp bool
	// AskedAt is when a request began that came to the export's end, in any format. It is zero for entries
	// from the stream, which may have lain in a buffer for any time.
	AskedAt time.Time
	// Newest is the date of the last entry in that request's reply, if that was CaughtUp.
	Newest time.Time
	// Hurried says that the request answers a call of Hurry.
	Hurried bool
}

// position is a cursor's content.
type position struct {
	Seq int64  `json:"seq,omitempty"` // the directory's number for the last entry
	DID string `json:"did,omitempty"` // that entry's DID
	// Time takes Seq's place in the old format.
	Time time.Time `json:"time,omitzero"`
	// Count numbers the entries delivered.
	Count int64 `json:"count,omitempty"`
	// Repeated holds from a fresh start until the export's end.
	Repeated bool `json:"repeated,omitempty"`

	// Split is the entry from which a long log is read in both directions. Entries are
	// then numbered Base plus their seq, so that readers who split it elsewhere agree.
	Split int64 `json:"split,omitempty"`
	Base  int64 `json:"base,omitempty"`
	// Until Below is 0, the entries from Oldest up to it are still to come.
	Oldest int64 `json:"oldest,omitempty"`
	Below  int64 `json:"below,omitempty"`

	// EndOnly says that older entries are left out. Whole is then the cursor of the whole log's reading.
	EndOnly bool   `json:"end_only,omitempty"`
	Whole   string `json:"whole,omitempty"`
}

// undecided reports whether the log may yet be split.
func (p *position) undecided() bool {
	return p.Seq == 0 && p.Time.IsZero() && (p.Count == 0 || p.Below > 0 || p.EndOnly)
}

// follower decides what to ask for and what a reply proves. It does no I/O.
//
// It asks for its last entry again. A reply that lacks it and has nothing newer
// comes from a directory that lags, has been wiped, or exports nothing, and so
// is not taken for the end of the export.
type follower struct {
	position
	longest    int // the most lines in a page so far; a directory may cap count
	emptyPolls int
}

func (f *follower) after() string {
	if !f.Time.IsZero() {
		return f.Time.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return strconv.FormatInt(max(f.Seq-1, 0), 10)
}

// advance takes a reply, and reports whether to ask for more at once.
func (f *follower) advance(lines []exportLine, cut bool) (page rawPage, more bool, err error) {
	at := f.position
	echoed := false
	for _, l := range lines {
		switch {
		case l.Seq == 0 && f.Seq == 0:
			if !l.made().After(f.Time) {
				continue
			}
			at.Time = l.made()
		case l.Seq == 0, l.Seq == f.Seq && l.DID != f.DID:
			return f.startOver(), false, nil
		case l.Seq <= f.Seq:
			echoed = echoed || l.Seq == f.Seq
			continue
		case l.Seq <= at.Seq:
			return rawPage{}, false, errors.New("the page is out of order")
		default:
			at.Seq, at.DID, at.Time = l.Seq, l.DID, time.Time{}
		}
		// A nullified operation counts too. It was once the state, and what voided it follows.
		if at.Count++; at.Split > 0 {
			at.Count = at.Base + at.Seq
		}
		if !l.other {
			page.Entries = append(page.Entries, Entry{DID: l.DID, Seq: at.Count, Repeated: at.Repeated, Made: l.made()})
			page.operations = append(page.operations, l.operation)
		}
	}
	moved := at != f.position
	if f.emptyPolls++; moved || echoed || f.Seq == 0 {
		f.emptyPolls = 0
	} else if f.emptyPolls >= maxEmptyPolls {
		return f.startOver(), false, nil
	}
	short := !cut && len(lines) < min(f.longest, pageLines)
	page.CaughtUp = at.Seq > 0 && (moved && short || echoed && !moved && !cut)
	at.Repeated = at.Repeated && !page.CaughtUp
	f.position, f.longest = at, max(f.longest, len(lines))
	return f.mark(page), moved && !short, nil
}

func (f *follower) startOver() rawPage {
	at := position{Count: f.Count, Repeated: true, Below: f.Below, EndOnly: f.EndOnly}
	if f.EndOnly {
		at.Whole = position{Count: f.Count, Repeated: true, Below: 1}.cursor() // It must number the entries alike.
	}
	*f = follower{position: at}
	return f.mark(rawPage{})
}

// mark notes on a page where the reading stands after it.
func (f *follower) mark(page rawPage) rawPage {
	page.Cursor, page.Partial, page.Jump = f.cursor(), f.Below > 0, f.Base+f.Split
	return page
}

// Follow passes the directory's export to sink, from cursor ("" is the start)
// until ctx ends or sink fails, and returns that error. It rides out outages,
// and fetches the next page while sink works. At the end of the export it follows
// the stream or polls, and passes on each reply, empty or not.
func (r *Resolver) Follow(ctx context.Context, cursor string, sink func(context.Context, Page) error) error {
	at, err := r.resume(cursor)
	if err != nil {
		return fmt.Errorf("the saved export cursor %.100q is damaged: %w", cursor, err)
	}
	f := reader{Resolver: r, follower: follower{position: at}}
	pages := make(chan rawPage, 1)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(pages)
		return f.run(ctx, pages)
	})
	g.Go(func() error {
		for page := range pages {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := sink(ctx, page.decode()); err != nil {
				return err
			}
		}
		return nil
	})
	return g.Wait()
}
