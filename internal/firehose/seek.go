package firehose

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A cursor is good only on the server that gave it, and no server takes a date. So the place of a date is
// found by reading a few frames here and there. Each guess follows from the rate at which seq has risen,
// and every second one halves the range, so an uneven rate costs at most twice what bisection would.

const (
	sampleFrames, sampleBytes = 64, 2 << 20
	// maxSamples bounds a search. One that ends there gives the latest place that it knows to be early enough.
	maxSamples = 40
	// nearEnough is how long before the date a place may be.
	nearEnough = time.Second
	// Patience is how long a sample usually waits for frames.
	Patience = 500 * time.Millisecond
)

var errSampled = errors.New("the sample is complete")

// Place is a frame's seq, and the date that it claims.
type Place struct {
	Seq  atp.Seq
	Time time.Time
}

// Head waits for the next live frame. It returns the zero Place if giveUp says so first.
func (e *Endpoint) Head(ctx context.Context, opened func(), giveUp func() bool) (head Place, err error) {
	err = e.stream(ctx, noCursor, Handler{
		Opened: opened,
		Frame: func(_ context.Context, h *verify.Header, _ []byte) error {
			if h.Kind == verify.KindInfo {
				return nil
			}
			head = Place{h.Seq, h.Time()}
			return errSampled
		},
		Tick: func() error {
			if giveUp() {
				return errSampled
			}
			return nil
		},
	})
	if errors.Is(err, errSampled) {
		err = nil
	}
	return head, err
}

// sample is the frames that follow a cursor. It is short if the stream has no more for now.
type sample struct {
	frames []Place
	short  bool
}

func (e *Endpoint) sample(ctx context.Context, cursor atp.Seq, patience time.Duration) (s sample, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	bytes, full := 0, false
	err = e.stream(ctx, cursor, Handler{
		Opened: func() { time.AfterFunc(patience, func() { cancel(errSampled) }) },
		Frame: func(_ context.Context, h *verify.Header, data []byte) error {
			if h.Seq > cursor {
				s.frames = append(s.frames, Place{h.Seq, h.Time()})
			}
			bytes += len(data)
			if full = len(s.frames) == sampleFrames || bytes >= sampleBytes; full {
				return errSampled
			}
			return nil
		},
	})
	if s.short = !full; errors.Is(err, errSampled) || errors.Is(err, errRenumbered) {
		err = nil
	}
	return s, err
}

// middle is a place that a few wrong clocks do not move.
func (s sample) middle() Place {
	byTime := slices.SortedFunc(slices.Values(s.frames), func(a, b Place) int { return a.Time.Compare(b.Time) })
	return Place{s.frames[len(s.frames)/2].Seq, byTime[len(byTime)/2].Time}
}

// before counts the frames that are older than a date: all of them, and those at the start.
func (s sample) before(date time.Time) (all, leading int) {
	for i, f := range s.frames {
		if f.Time.Before(date) {
			if all++; leading == i {
				leading++
			}
		}
	}
	return all, leading
}

// Seek returns the cursor that the frames from a date on follow. whole is false if the server may have
// forgotten some of those. head is a recent frame, or zero if none is known.
func (e *Endpoint) Seek(ctx context.Context, date time.Time, head Place, patience time.Duration) (after atp.Seq, whole bool, err error) {
	return seek(date, head, func(cursor atp.Seq) (sample, error) { return e.sample(ctx, cursor, patience) })
}

// search is the range that a date's place is in. A bound that no frame has shown has no Time, and high has no Seq until there is one.
type search struct {
	date      time.Time
	low, high Place
	rate      float64 // of seq a second, between the last two places seen
	seen      Place
	refused   bool    // low follows a cursor from before the server's window
	step      atp.Seq // the last one taken beyond a bound
}

func seek(date time.Time, head Place, take func(cursor atp.Seq) (sample, error)) (after atp.Seq, whole bool, err error) {
	if head.Seq != 0 && head.Time.Before(date) {
		return head.Seq - 1, false, nil // The server's clock is behind, so its dates tell nothing.
	}
	s := search{date: date, high: head, seen: head}
	for round := range maxSamples {
		cursor, last := s.guess(round)
		if s.refused && s.low.Seq >= s.high.Seq {
			if _, err := take(s.high.Seq); err != nil { // The window moves on, and the reader needs a start on it.
				return min(s.high.Seq+sampleFrames, max(head.Seq, s.high.Seq)), false, nil //nolint:nilerr // The refusal is the answer.
			}
			break
		}
		got, err := take(cursor)
		old, leading := got.before(date)
		switch count := len(got.frames); {
		case err != nil && RefusesCursor(err) && s.high.Seq != 0 && s.low.Time.IsZero():
			s.low.Seq, s.refused = cursor+1, true
		case err != nil:
			return 0, false, err
		case !got.short && 4*old > 3*count && !last:
			if s.low, s.refused = s.see(got), false; date.Sub(s.low.Time) <= nearEnough {
				return s.low.Seq, true, nil
			}
		case leading > 0 && (got.short || last || leading > 2 || 4*old > count):
			return got.frames[leading-1].Seq, true, nil
		case last || cursor == 0:
			return cursor, !s.low.Time.IsZero(), nil
		case count == 0:
			s.high = Place{Seq: cursor}
		default:
			s.high = Place{cursor, s.see(got).Time}
		}
	}
	if s.refused {
		return s.high.Seq, false, nil
	}
	return s.low.Seq, !s.low.Time.IsZero(), nil
}

// see returns a sample's middle, and learns the rate from it.
func (s *search) see(got sample) Place {
	middle := got.middle()
	if s.seen.Seq == 0 {
		s.seen = got.frames[0]
	}
	if s.rate = 0; !middle.Time.Equal(s.seen.Time) {
		s.rate = max(0, float64(middle.Seq-s.seen.Seq)/middle.Time.Sub(s.seen.Time).Seconds())
	}
	s.seen = middle
	return middle
}

// guess returns the next cursor to try, and whether its sample covers all of the range.
func (s *search) guess(round int) (cursor atp.Seq, last bool) {
	low, high := s.low, s.high
	width := high.Seq - low.Seq
	switch {
	case low.Seq == 0 && high.Seq == 0:
		return 0, false
	case high.Seq == 0:
		return min(low.Seq+s.stride(s.date.Sub(low.Time)), verify.MaxSeq), false
	case width <= sampleFrames && !s.refused: // A refusal shows no frames, so the window's start takes halving to the end.
		return low.Seq, true
	case low.Seq == 0:
		return max(high.Seq-s.stride(s.seen.Time.Sub(s.date)), 0), false
	case round%2 == 0 && !low.Time.IsZero() && high.Time.After(s.date):
		share := (s.date.Sub(low.Time) - nearEnough/2).Seconds() / high.Time.Sub(low.Time).Seconds()
		return low.Seq + max(atp.Seq(share*float64(width))-sampleFrames/2, 0), false
	}
	return low.Seq + width/2, false
}

// stride is how far to go to cover a time. It grows with each step, in case the rate misleads.
func (s *search) stride(distance time.Duration) atp.Seq {
	const overshoot, growth = 1.1, 4
	s.step = atp.Seq(min(max(overshoot*s.rate*distance.Seconds(), growth*float64(s.step), sampleFrames), verify.MaxSeq/2))
	return s.step
}

// A search of a relay takes at most seekLimit. Dates are rounded down to a multiple of seekGrain, so that a node's shards share one.
const seekLimit, seekGrain = 15 * time.Second, 5 * time.Second

// Found is a cursor for Subscribe. Unless it is Whole, frames of the date that was sought may lie before it.
type Found struct {
	After atp.Seq
	Whole bool
}

// Seek finds the relay's frames from a date on, as far as it has them.
func (r *Router) Seek(ctx context.Context, date time.Time) (Found, error) {
	date = date.Add(-nearEnough).Truncate(seekGrain)
	select {
	case found := <-r.searches.DoChan(date.String(), func() (any, error) { return r.seek(date) }):
		return found.Val.(Found), found.Err
	case <-ctx.Done():
		return Found{}, ctx.Err()
	}
}

func (r *Router) seek(date time.Time) (found Found, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, seekLimit)
	defer cancel()
	r.searching.Lock() // A relay may limit each client's connections.
	defer r.searching.Unlock()
	var openedAt time.Time
	e := r.endpoint()
	head, err := e.Head(ctx, func() { openedAt = time.Now() }, func() bool { return time.Since(openedAt) >= Patience })
	if err != nil {
		return found, err
	}
	if head.Seq != 0 && head.Time.Before(date) {
		head.Time = date // A relay's frames bear many hosts' dates, so one old frame says nothing of those before it.
	}
	found.After, found.Whole, err = e.Seek(ctx, date, head, 2*Patience)
	found.After = max(found.After, origin)
	return found, err
}
