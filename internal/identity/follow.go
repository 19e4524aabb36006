package identity

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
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
	// Seq rises from entry to entry, also across a saved cursor and a change of
	// directory. The highest for a DID is its state.
	Seq int64
	// First says that the operation made the DID.
	First bool
	// Repeated says that the export is being read again from its start, so the
	// entry may be older than those before it.
	Repeated bool
	Doc
}

// Page is a run of the export.
type Page struct {
	Entries []Entry
	// Cursor resumes Follow after these entries.
	Cursor string
	// CaughtUp says that every operation that the directory had a moment ago
	// has now been delivered. Without it, an entry may be long out of date. It
	// is never set for an export that is empty, or in the old format without
	// seq, which can skip operations. It can go back to false.
	CaughtUp bool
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

func (f *follower) query() string {
	after := strconv.FormatInt(max(f.Seq-1, 0), 10)
	if !f.Time.IsZero() {
		after = f.Time.UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return url.Values{"after": {after}, "count": {strconv.Itoa(pageLines)}}.Encode()
}

// advance takes a reply, and reports whether to ask for more at once.
func (f *follower) advance(lines []exportLine, cut bool) (page rawPage, more bool, err error) {
	at := f.position
	echoed := false
	for _, l := range lines {
		switch {
		case l.Seq == 0 && f.Seq == 0:
			if !l.createdAt.After(f.Time) {
				continue
			}
			at.Time = l.createdAt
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
		at.Count++
		page.Entries = append(page.Entries, Entry{DID: l.DID, Seq: at.Count, Repeated: at.Repeated})
		page.operations = append(page.operations, l.operation)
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
	page.Cursor = f.cursor()
	return page, moved && !short, nil
}

func (f *follower) startOver() rawPage {
	*f = follower{position: position{Count: f.Count, Repeated: true}}
	return rawPage{Page: Page{Cursor: f.cursor()}}
}

func (f *follower) cursor() string {
	text, _ := json.Marshal(f.position) // Times that were parsed as RFC 3339 always marshal.
	return string(text)
}

// Follow passes the directory's export to sink, from cursor ("" is the start)
// until ctx ends or sink fails, and returns that error. It rides out outages,
// and fetches the next page while sink works. At the end of the export it polls
// once a second, and passes on each reply, empty or not.
func (r *Resolver) Follow(ctx context.Context, cursor string, sink func(context.Context, Page) error) error {
	var f follower
	if cursor != "" {
		if err := json.Unmarshal([]byte(cursor), &f.position); err != nil {
			return fmt.Errorf("the saved export cursor %.100q is damaged: %w", cursor, err)
		}
	}
	pages := make(chan rawPage, 1)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error {
		defer close(pages)
		return r.fetchPages(ctx, &f, pages)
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

func (r *Resolver) fetchPages(ctx context.Context, f *follower, pages chan<- rawPage) error {
	retry := backoff.NewExponentialBackOff()
	retry.InitialInterval, retry.MaxInterval = r.poll, 15*r.poll
	for {
		var delay time.Duration
		page, more, err := r.fetchPage(ctx, f)
		if err == nil {
			retry.Reset()
			if !more {
				delay = r.poll
			}
			select {
			case pages <- page:
			case <-ctx.Done():
			}
		} else if delay = retry.NextBackOff(); r.Logger != nil && ctx.Err() == nil {
			r.Logger.Warn("reading the directory's export failed; retrying", "err", err, "in", delay.Round(time.Millisecond))
		}
		if !syncx.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

func (r *Resolver) fetchPage(ctx context.Context, f *follower) (page rawPage, more bool, err error) {
	var lines []exportLine
	var cut bool
	err = r.fetch(ctx, r.directory+"/export?"+f.query(), false, func(status int, body io.Reader) (err error) {
		if status != http.StatusOK {
			return fmt.Errorf("/export answered HTTP %d; is --plc a PLC directory?", status)
		}
		lines, cut, err = readExport(body)
		return err
	})
	if err != nil {
		return rawPage{}, false, err
	}
	return f.advance(lines, cut)
}
