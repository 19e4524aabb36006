package hoststream

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Frame is an event from a host's own stream.
type Frame struct {
	Host string `cbor:"1,keyasint"`
	Data []byte `cbor:"2,keyasint"`
	// Replayed says that a later event may have overtaken it.
	Replayed bool `cbor:"3,keyasint,omitempty"`
	// SinceGap is how long before it the stream last lost events, if it has.
	SinceGap time.Duration `cbor:"5,keyasint,omitempty"`
}

// Use is what a shard has made of a frame.
type Use struct {
	// Rev is set for a commit that a relay should have brought too, and New if none had.
	Rev atp.Rev `cbor:"1,keyasint,omitempty"`
	New bool    `cbor:"2,keyasint,omitempty"`
	// Costly says that it was no sound commit of one of the host's accounts, and may have prompted a request.
	Costly bool `cbor:"3,keyasint,omitempty"`
}

// A relay limits what a host may send, and without one we must. A host that sends more is only read more slowly.
const (
	// A frame counts once, and once more for each weightBytes.
	weightBytes = 8 << 10
	// A second allows leastFrames, one for each repo, and usualTimes what the relays used to bring.
	leastFrames, usualTimes = 500, 10
	// Of those, leastCostly may be costly, and one for each reposPerCostly. A host can list any
	// number of repos, so they count for no more than unprovenCostly beyond what the relays used to bring.
	leastCostly, reposPerCostly, unprovenCostly, costlyBurst = 10, 1000, 50, 200
	// A quarter of a second's frames may be on their way to the shards, but no more than maxWindow.
	maxWindow = 4096

	// A shard is sent at most callBytes at a time, and calls begin callSpacing apart, since each closes a log entry.
	callBytes, callSpacing = 16 << 20, 50 * time.Millisecond
)

func weightOf(bytes int) int64 { return 1 + int64(bytes/weightBytes) }

// allowance is one host's.
type allowance struct {
	frames, costly *rate.Limiter
	window         *semaphore.Weighted
	windowSize     int64
}

func newAllowance(s size) *allowance {
	frames := leastFrames + float64(s.repos) + usualTimes*s.usual
	window := int64(min(frames/4, maxWindow))
	return &allowance{
		frames: rate.NewLimiter(rate.Limit(frames), int(2*frames)),
		costly: rate.NewLimiter(rate.Limit(leastCostly+min(float64(s.repos/reposPerCostly), unprovenCostly+s.usual)), costlyBurst),
		window: semaphore.NewWeighted(window), windowSize: window,
	}
}

// skip charges a frame that goes to no shard.
func (a *allowance) skip(ctx context.Context, bytes int) error {
	return a.frames.WaitN(ctx, int(weightOf(bytes)))
}

// admit waits until the host and the node have room for a frame.
func (st *stream) admit(ctx context.Context, p *parcel, bytes int) error {
	a := st.allowance
	if debt := -a.costly.Tokens(); debt > 0 {
		syncx.Sleep(ctx, time.Duration(debt/float64(a.costly.Limit())*float64(time.Second)))
	}
	if err := a.skip(ctx, bytes); err != nil {
		return err
	}
	p.weight = min(weightOf(bytes), a.windowSize)
	if err := a.window.Acquire(ctx, p.weight); err != nil {
		return err
	}
	err := st.room.Acquire(ctx, weightOf(bytes))
	if err != nil {
		a.window.Release(p.weight)
	}
	return err
}

// parcel is a frame on its way.
type parcel struct {
	Frame
	stream  *stream
	place   firehose.Place
	weight  int64 // in its host's window
	settled bool
}

// outbox has all hosts' frames for one shard. One call is made at a time, which keeps each repo's in order.
type outbox struct {
	mu      sync.Mutex
	parcels []*parcel
	filled  syncx.Signal
}

func (s *Service) post(shard int, p *parcel) {
	o := &s.outboxes[shard]
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parcels = append(o.parcels, p)
	o.filled.Raise()
}

func (o *outbox) take() (parcels []*parcel, frames []Frame) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for bytes := 0; len(frames) < len(o.parcels) && bytes < callBytes; {
		f := o.parcels[len(frames)].Frame
		frames, bytes = append(frames, f), bytes+len(f.Data)
	}
	if parcels, o.parcels = o.parcels[:len(frames)], o.parcels[len(frames):]; len(o.parcels) > 0 {
		o.filled.Raise()
	}
	return parcels, frames
}

// deliver empties a shard's outbox. The frames of a shard without a leader count as taken, so that its hosts' other
// repos go on. Its share of them is kept for its return, and the sweep which follows that finds the rest.
func (s *Service) deliver(ctx context.Context, shard int) {
	var kept []Frame
	for o := &s.outboxes[shard]; len(kept) > 0 || o.filled.Wait(ctx); {
		parcels, frames := o.take()
		if frames = append(kept, frames...); len(frames) == 0 {
			continue
		}
		began := time.Now()
		uses, err := s.Deliver(ctx, shard, frames)
		if kept = nil; ctx.Err() != nil {
			return
		} else if len(uses) != len(frames) {
			s.Logger.Debug("a shard has missed hosts' frames", "shard", shard, "err", err)
			kept, uses = keep(frames, s.Bytes/int64(s.Shards)), make([]Use, len(frames))
		}
		for i, use := range uses[len(uses)-len(parcels):] {
			parcels[i].stream.settle(parcels[i], use)
		}
		syncx.Sleep(ctx, callSpacing-time.Since(began))
	}
}

// keep returns the first frames that fit in so many bytes.
func keep(frames []Frame, bytes int64) []Frame {
	for i := range frames {
		if bytes -= int64(len(frames[i].Data)); bytes < 0 {
			return slices.Delete(frames, i, len(frames))
		}
		frames[i].Replayed = true
	}
	return frames
}
