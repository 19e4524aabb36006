package firehose

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// The spec has a relay answer an old cursor with a notice and its whole window. Some send an error
// frame instead, or an HTTP error, or hang up, and a relay that is down can look the same. So no
// wording is relied on: a cursor counts as refused if connections keep failing with it, and work without.
// If the relay has turned it down but accepts cursor 0, the shards then replay its window.

// errWorks ends a probe.
var errWorks = errors.New("the stream works without a cursor")

// handshakeError is a failure before the relay had accepted the connection.
type handshakeError struct{ error }

func (e handshakeError) Unwrap() error { return e.error }

// patience is how long connections with a cursor may fail as err did, before the cursor is in question.
// A relay that turns it down will do so again. One that is in trouble or silent gets time to recover.
func (t *timing) patience(err error) time.Duration {
	if turnedDown(err) {
		return t.refused
	}
	return t.giveUp
}

// turnedDown reports whether a connection failed by the relay's own choice.
func turnedDown(err error) bool {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.status < http.StatusInternalServerError && r.status != http.StatusTooManyRequests && r.status != http.StatusRequestTimeout
	}
	_, unanswered := errors.AsType[handshakeError](err)
	return !unanswered && !errors.Is(err, errAgain)
}

// refusals follows the live connections that have failed in a row before their echo.
type refusals struct {
	since  time.Time // zero if the last did not
	probed bool      // a connection without a cursor has worked since
}

// note takes the end of a connection. It says whether to probe before the next, or to drop the cursor.
func (r *refusals) note(failed bool, patience time.Duration, now time.Time) (probe, drop bool) {
	switch {
	case !failed || r.probed:
		*r = refusals{}
		return false, failed
	case r.since.IsZero():
		r.since = now
	case now.Sub(r.since) >= patience:
		r.since = now
		return true, false
	}
	return false, false
}

// probe is a connection whose frames are thrown away.
type probe struct {
	limit      time.Duration // for which it must stay open, if no frame comes
	needsFrame bool
	least      atp.Seq // a frame before it does not count
	openedAt   time.Time
}

// worksWithoutCursor probes the relay. If the cursor was met with silence, only a frame shows a difference.
func (s *Source) worksWithoutCursor(ctx context.Context, silent bool) bool {
	p := &probe{limit: s.time.refused, needsFrame: silent}
	return errors.Is(s.stream(ctx, noCursor, p), errWorks)
}

// servesWindow probes whether the relay accepts cursor 0.
func (s *Source) servesWindow(ctx context.Context) bool {
	return errors.Is(s.stream(ctx, 0, &probe{limit: s.time.refused}), errWorks)
}

func (p *probe) opened(now time.Time) { p.openedAt = now }

func (p *probe) frame(_ context.Context, h *verify.Header, _ []byte, _ time.Time) error {
	if h.Seq < p.least {
		return nil
	}
	return errWorks
}

func (p *probe) tick(now time.Time) error {
	switch {
	case now.Sub(p.openedAt) < p.limit:
		return nil
	case p.needsFrame:
		return errAgain
	}
	return errWorks
}
