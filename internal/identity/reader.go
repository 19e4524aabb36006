package identity

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/dustin/go-humanize"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// While the stream is open or older entries need the allowance, the end of the export is
// polled after quietPolls intervals without news, and after busyPolls in any case.
const quietPolls, busyPolls = 10, 60

// The values of Progress.State.
const (
	Starting  = "starting"
	Reading   = "reading"
	Following = "following"
	OldFormat = "old format" // whose entries never count
)

// Progress is how the reading of the export stands.
type Progress struct {
	State   string `json:"state"`
	Summary string `json:"summary"` // all this in words
	// Entries and Unread measure, in sequence numbers, a log that is read newest first.
	Entries int64 `json:"entries,omitempty"`
	Unread  int64 `json:"unread,omitempty"`
	// FinishSeconds is how long those take, at the mean rate so far.
	FinishSeconds float64 `json:"finish_s,omitempty"`
	Streaming     bool    `json:"streaming"`
	// Error is why the last request failed.
	Error string `json:"error,omitempty"`
	// FailingSeconds is how long ago the requests began to fail.
	FailingSeconds float64 `json:"failing_s,omitempty"`
}

func (p *Progress) describe() string {
	text := map[string]string{
		Starting: "finding the end of the export", Reading: "reading the export", Following: "polling the export",
		OldFormat: "the export has the old format, so each key takes a lookup",
	}[p.State]
	if p.Unread > 0 {
		text += fmt.Sprintf(", newest first: %d%% of %s entries", 100*(p.Entries-p.Unread)/p.Entries, humanize.Comma(p.Entries))
	} else if p.State == Following && p.Streaming {
		text = "following the export's stream"
	}
	if p.Error != "" {
		text += "; " + p.Error
	}
	return text
}

// Progress returns nil unless Follow is running.
func (r *Resolver) Progress() *Progress { return r.progress.Load() }

// Hurry has Follow ask for the export's end ahead of its time.
func (r *Resolver) Hurry() { r.hurried.Store(true) }

func (r *Resolver) exportURL() string {
	return cmp.Or(strings.TrimRight(r.Export, "/"), r.directory) + "/export"
}

// reader makes the requests of one call of Follow.
type reader struct {
	*Resolver
	follower
	stream stream
	earlier

	more, atEnd, pastEnd bool // as the last poll showed
	polledAt, heardAt    time.Time
	workedAt             time.Time
}

func (rd *reader) run(ctx context.Context, pages chan<- rawPage) error {
	defer rd.progress.Store(nil)
	defer rd.stream.close()
	retry := backoff.NewExponentialBackOff()
	retry.InitialInterval, retry.MaxInterval = rd.poll, 15*rd.poll
	rd.report(nil)
	for ctx.Err() == nil {
		page, err := rd.next(ctx)
		if rd.report(err); err == nil {
			retry.Reset()
			select {
			case pages <- page:
			case <-ctx.Done():
			}
			continue
		}
		delay := retry.NextBackOff()
		if rd.Logger != nil && ctx.Err() == nil {
			rd.Logger.Warn("reading the directory's export failed; retrying", "err", err, "in", delay.Round(time.Millisecond))
		}
		syncx.Sleep(ctx, delay)
	}
	return ctx.Err()
}

// next waits for a page. New entries come first, since older ones count only once the end has been seen.
func (rd *reader) next(ctx context.Context) (rawPage, error) {
	for {
		if rd.atEnd || rd.pastEnd {
			rd.openStream(ctx)
			if page, ok := rd.streamed(); ok {
				return page, nil
			}
		}
		wait := time.Until(rd.pollAt())
		switch {
		case wait <= 0:
			return rd.pollEnd(ctx)
		case rd.atEnd && rd.Below > 0 && (rd.Held == nil || !rd.Held()):
			return rd.readEarlier(ctx)
		case !syncx.Sleep(ctx, min(wait, rd.poll/5)):
			return rawPage{}, ctx.Err()
		}
	}
}

func (rd *reader) pollAt() time.Time {
	switch {
	case rd.EndOnly && !rd.Time.IsZero(): // The old format vouches for nothing.
		return rd.polledAt.Add(absentPolls * rd.poll)
	case rd.more:
		return time.Time{}
	case rd.atEnd && rd.hurried.Load():
		return rd.polledAt.Add(rd.poll / 4)
	case !rd.atEnd || rd.Below == 0 && !rd.stream.isOpen() || rd.stream.leftToPolls > rd.Seq:
		return rd.polledAt.Add(rd.poll)
	}
	return rd.polledAt.Add(min(rd.heardAt.Sub(rd.polledAt)+quietPolls*rd.poll, busyPolls*rd.poll))
}

func (rd *reader) pollEnd(ctx context.Context) (page rawPage, err error) {
	askedAt := time.Now()
	lines, cut, err := rd.fetchPage(ctx, rd.after())
	if err != nil {
		return page, err
	}
	if rd.undecided() && len(lines) > 0 && rd.split(ctx, lines) {
		rd.more = true
		return rd.mark(page), ctx.Err()
	}
	if page, rd.more, err = rd.advance(lines, cut); err != nil {
		return page, err
	}
	rd.atEnd, rd.polledAt, rd.heardAt = page.CaughtUp, time.Now(), time.Now()
	rd.pastEnd = rd.emptyPolls > 0
	rd.checkNumbering()
	if page.CaughtUp {
		page.Newest = lines[len(lines)-1].made()
	}
	if page.CaughtUp || rd.Seq == 0 && !rd.Repeated && !rd.more {
		page.AskedAt, page.Hurried = askedAt, rd.hurried.Swap(false)
	}
	if rd.Seq == 0 {
		rd.stream.close() // It has the old numbering.
	}
	return page, nil
}

func (rd *reader) fetchPage(ctx context.Context, after string) (lines []exportLine, cut bool, err error) {
	if rd.GetPage == nil {
		return rd.fetchLines(ctx, rd.get, after)
	}
	return rd.fetchLines(ctx, rd.GetPage, after)
}

func (r *Resolver) fetchLines(ctx context.Context, get Get, after string) (lines []exportLine, cut bool, err error) {
	query := url.Values{"after": {after}, "count": {strconv.Itoa(pageLines)}}
	err = fetch(ctx, get, r.exportURL()+"?"+query.Encode(), false, func(status int, body io.Reader) (err error) {
		if status == http.StatusNotFound || status == http.StatusNotImplemented {
			return fmt.Errorf("the directory has no export (HTTP %d), as a replica has none: name one that has with --plc-export", status)
		} else if status != http.StatusOK {
			return fmt.Errorf("/export answered HTTP %d", status)
		}
		lines, cut, err = readExport(body)
		return err
	})
	return lines, cut, err
}

func (rd *reader) report(err error) {
	p := Progress{State: Reading, Streaming: rd.stream.isOpen()}
	switch {
	case rd.undecided():
		p.State = Starting
	case !rd.Time.IsZero():
		p.State = OldFormat
	case rd.Below > 0:
		p.Entries, p.Unread = rd.Split-rd.Oldest+1, rd.Below-rd.Oldest+1
		if rd.covered > 0 && err == nil {
			p.FinishSeconds = time.Since(rd.began).Seconds() * float64(p.Unread) / float64(rd.covered)
		}
	case !rd.more:
		p.State = Following
	}
	if err != nil {
		p.Error, p.FailingSeconds = err.Error(), time.Since(rd.workedAt).Seconds()
	} else {
		rd.workedAt = time.Now()
	}
	p.Summary = p.describe()
	rd.progress.Store(&p)
}
