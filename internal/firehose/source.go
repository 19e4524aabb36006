// Package firehose reads one subscribeRepos stream and deals its frames out to
// the shards that this node leads.
//
// A relay drops a reader that falls a second behind, yet a shard's leader may
// be slow, or start from a cursor that is hours old. So there are two
// connections:
//
//   - The live one keeps the frames of held shards in a ring (ring.go) until
//     Release or the byte cap passes them. It waits only if most are behind (hold.go).
//   - The catch-up one (catchup.go) exists only while some subscription is
//     behind the ring. They all share it, and it waits for them.
//
// A subscription has one position: every frame of its shard up to there has
// been handed out or queued for it. It moves between ring and catch-up only at
// that position, under the Source's lock, so the seam has no gap and no repeat.
//
// The hard part is knowing when frames were lost, as relays report neither an
// expired nor a future cursor, and gaps in seq are routine. Notices are
// therefore not relied on. Every connection asks for one frame that it has seen
// already, and only getting that frame back proves continuity (tracker.go).
//
// In a large cluster one node reads for all, and the others subscribe through it (router.go).
package firehose

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// DefaultRingBytes holds 10 s of a 15,000 frames/s stream for a node with a
// third of the shards, and 3 s for one with all of them.
const DefaultRingBytes = 256 << 20

// Config describes a stream and this node's share of it.
type Config struct {
	// URL is the relay's or host's origin, with scheme http, https, ws or wss.
	URL       string
	UserAgent string
	Shards    int
	ShardOf   func(did []byte) int
	// Holds reports whether this node may come to lead the shard. It is polled
	// ten times a second. Nil holds all. A subscribed shard is always held.
	Holds func(shard int) bool
	// Saturated, if set, reports whether most of this node's shards are working through late events. It is polled likewise.
	// Leaving a slow shard behind would then gain the others nothing, and have the stream read twice.
	Saturated func() bool
	// RingBytes caps the frames kept for all shards together.
	RingBytes int
	// Rings, if set, makes the sources that have it share that cap.
	Rings *Rings
	// Sources is how many streams the cluster reads. See [Source.round].
	Sources int
	// After, if not 0, is a recent seq for the live connection to begin after.
	After atp.Seq
	// Net is the real network if nil.
	Net    machine.Network
	Logger *slog.Logger
}

// timing holds every delay, so that tests can shorten them.
type timing struct {
	tick     time.Duration // housekeeping
	gather   time.Duration // pause after a short read, so that one read brings many frames
	round    time.Duration // the longest that a frame which has been read waits for its subscription to be woken
	beat     time.Duration // between reads of a busy stream; a multiple of the time between entries
	ahead    time.Duration // how long before the entries close, which leaves time for the checks
	progress time.Duration // between empty batches; also how long a cursor may be ahead of the ring
	settle   time.Duration // for the echo to come, or for a falling seq to recover
	quiet    time.Duration // without frames before the first checking reconnect
	maxQuiet time.Duration // the same, once it has doubled on a quiet stream
	ping     time.Duration
	dead     time.Duration // without any byte, pongs included
	retry    time.Duration // the first reconnect delay
	maxRetry time.Duration
	slice    time.Duration // the least turn on the catch-up connection
	giveUp   time.Duration // of fruitless catch-up, beside a working live connection
	refused  time.Duration // the same, if the relay turns the cursor down
	junk     time.Duration // between losses reported for unreadable frames
	report   time.Duration // between the reader's heartbeats
	unserved time.Duration // without a working reader, before a follower reads the relay itself
	outage   time.Duration // of a stream, for which its frames are taken to be on their way
}

var defaultTiming = timing{
	tick: 100 * time.Millisecond, gather: 2 * time.Millisecond, round: 10 * time.Millisecond, progress: time.Second,
	beat: 20 * time.Millisecond, ahead: 7 * time.Millisecond,
	settle: 3 * time.Second, quiet: 3 * time.Second, maxQuiet: time.Minute,
	ping: 5 * time.Second, dead: 15 * time.Second,
	retry: 50 * time.Millisecond, maxRetry: 3 * time.Second,
	slice: 500 * time.Millisecond, giveUp: 30 * time.Second, refused: time.Second, junk: time.Minute,
	report: 250 * time.Millisecond, unserved: 3 * time.Second, outage: time.Minute,
}

// Status is a source's state, for operators.
type Status struct {
	URL       string    `json:"url"`
	Connected bool      `json:"connected"`
	Seq       atp.Seq   `json:"seq"`                 // the newest seen
	LastFrame time.Time `json:"last_frame,omitzero"` // when it arrived
	// Frames, Bytes and Unreadable count what the live connection has read.
	Frames     int64 `json:"frames"`
	Bytes      int64 `json:"bytes"`
	Unreadable int64 `json:"unreadable"`
	Connects   int64 `json:"connects"`
	// Replays counts catch-up connections; Behind, the shards that are catching up now.
	Replays   int64  `json:"replays"`
	Behind    int    `json:"behind"`
	RingBytes int    `json:"ring_bytes"`
	Losses    int64  `json:"losses"`
	LastLoss  string `json:"last_loss,omitempty"`
	Error     string `json:"error,omitempty"` // why it is not connected
	// Fruitless counts the connections in a row that the relay has ended before any frame. One that lasts ends the row.
	Fruitless int `json:"fruitless,omitempty"`
	// Garbled counts the frames in a row that were unreadable.
	Garbled int `json:"garbled,omitempty"`
	// Resuming says that the connection has yet to show that it goes on from the cursor.
	Resuming bool `json:"-" cbor:"resuming,omitempty"`
	// Slow says that the live connection is falling behind, though it waits for no shard.
	Slow bool `json:"slow,omitempty"`
	// Routed says that another node reads the relay for this one; the rest describes that node's connection.
	Routed bool `json:"routed,omitempty"`
	// Served counts the shards whose frames this node passes to others.
	Served int `json:"served,omitempty"`
}

// Works reports whether there is a connection, and no reason to think that it will bring nothing.
func (s Status) Works() bool { return s.Connected && s.Fruitless < 2 && s.Garbled < 8 }

// Source is one stream.
type Source struct {
	cfg   Config
	time  timing
	pause *pause
	// dialed is closed once the first connection has succeeded or failed.
	dialed   chan struct{}
	dialOnce sync.Once
	// keep says, for each shard, whether the live reader should copy its frames.
	keep []atomic.Bool
	// wanted wakes the catch-up connection, and arrived wakes wakeOverdue.
	wanted, arrived syncx.Signal
	// served counts the subscriptions of other nodes.
	served atomic.Int32

	mu     sync.Mutex
	ring   ring
	hold   hold
	subs   []*Subscription // by shard; nil where there is none
	unread []*Subscription // have new frames and have not been woken yet
	// numbering counts the times that the live connection saw seq start over.
	numbering int
	// drained is where a catch-up connection ran out of frames. It places the
	// ring on a stream too quiet to do so itself.
	drained atp.Seq
	// highestCursor is the highest that a subscription has come with.
	highestCursor atp.Seq
	// emptyAt is when a replay last found the relay's window empty.
	emptyAt time.Time
	// trailedAt is when a replicated cursor had last stayed ahead of the live connection.
	trailedAt time.Time
	status    Status
	// all overrides Holds.
	all bool
	// saturated is never set while other nodes read from this one, since they may have room.
	saturated bool
}

// New returns a source. Nothing is read until Run.
func New(cfg Config) *Source {
	if cfg.RingBytes <= 0 {
		cfg.RingBytes = DefaultRingBytes
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Source{
		cfg:     cfg,
		time:    defaultTiming,
		pause:   new(pause),
		dialed:  make(chan struct{}),
		keep:    make([]atomic.Bool, cfg.Shards),
		wanted:  syncx.NewSignal(),
		arrived: syncx.NewSignal(),
		ring:    ring{sections: make([]section, cfg.Shards), maxBytes: cfg.RingBytes},
		subs:    make([]*Subscription, cfg.Shards),
		status:  Status{URL: redacted(cfg.URL)},
	}
	s.cfg.Logger = cfg.Logger.With("stream", s.status.URL)
	if cfg.After > origin {
		s.ring.place(cfg.After)
	}
	return s
}

// Run reads the stream, reconnecting as needed, until ctx ends.
func (s *Source) Run(ctx context.Context) {
	defer s.cfg.Rings.forget(s)
	s.tend(time.Now())
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { (&live{src: s}).run(ctx) })
	wg.Go(func() { (&catchUp{src: s}).run(ctx) })
	wg.Go(func() { s.wakeOverdue(ctx) })
	for syncx.Sleep(ctx, s.time.tick) {
		s.tend(time.Now())
	}
}

// tend does what depends on time passing rather than on frames.
func (s *Source) tend(now time.Time) {
	held := make([]bool, s.cfg.Shards)
	for shard := range held {
		held[shard] = s.cfg.Holds == nil || s.cfg.Holds(shard)
	}
	saturated := s.cfg.Saturated != nil && s.cfg.Saturated() && s.served.Load() == 0
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.saturated = saturated; s.cfg.Rings != nil {
		s.capRingLocked()
	}
	for shard, sub := range s.subs {
		s.keep[shard].Store(s.all || held[shard] || sub != nil)
		if sub != nil {
			sub.tendLocked(now)
		}
	}
}

// keepAll widens the ring to every shard, or narrows it again.
func (s *Source) keepAll(all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = all
	if s.capRingLocked(); all {
		for shard := range s.keep {
			s.keep[shard].Store(true)
		}
	}
}

// capRingLocked doubles the cap for a ring of all shards, and takes off what other sources use.
func (s *Source) capRingLocked() {
	limit := s.cfg.RingBytes
	if s.all {
		limit *= 2
	}
	s.ring.maxBytes = s.cfg.Rings.share(s, s.ring.bytes, limit)
}

// Release says that the shard's replicated cursor has reached seq, so that no
// leader will ask for the frames up to it. Call it on every replica.
func (s *Source) Release(shard int, seq atp.Seq) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.ring.sections[shard]
	if seq < l.released {
		l.outdated = false // Some leader has moved the cursor to the new numbering.
	}
	if s.ring.placed && !l.outdated && min(l.released, seq) > s.ring.head {
		s.trailedAt = time.Now()
	}
	l.released = seq
	switch sub := s.subs[shard]; {
	case sub != nil && sub.pos > s.ring.head:
		// The cursor may be from another numbering, and then the shard has had none of these frames.
	case sub != nil && sub.mode == onRing:
		s.ring.evict(l, seq, sub.next)
	default:
		s.ring.evict(l, seq, l.end())
	}
}

// Trails reports whether the live connection is still reading frames that other nodes' shards have done with.
func (s *Source) Trails() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(time.Since(s.trailedAt), time.Since(s.status.LastFrame)) < s.time.slice
}

// Status returns the current state.
func (s *Source) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.status
	st.Seq, st.RingBytes, st.Served = s.ring.head, s.ring.bytes, int(s.served.Load())
	now := time.Now()
	for _, sub := range s.subs {
		if sub != nil && (sub.mode == replaying || s.hold.on(now)) && sub.behindLocked(now) {
			st.Behind++
		}
	}
	return st
}

// each yields the subscriptions in the given mode. The lock must be held.
func (s *Source) each(m mode) func(func(*Subscription) bool) {
	return func(yield func(*Subscription) bool) {
		for _, sub := range s.subs {
			if sub != nil && sub.mode == m && !yield(sub) {
				return
			}
		}
	}
}

func (s *Source) noteLossLocked(reason string) {
	s.status.Losses++
	s.status.LastLoss, s.hold.lostAt = reason, time.Now()
	go s.cfg.Logger.Warn("stream events may have been lost", "reason", reason) // A slow log must not block the reader.
}

// markUnreadLocked queues a wake-up for wakeReaders.
func (s *Source) markUnreadLocked(sub *Subscription) {
	if !sub.unread {
		sub.unread = true
		s.unread = append(s.unread, sub)
		if len(s.unread) == 1 {
			s.arrived.Raise()
		}
	}
}

// wakeOverdue is for a connection that does not catch up. A wake-up costs more than reading a frame, so it is for many at a time.
func (s *Source) wakeOverdue(ctx context.Context) {
	for s.arrived.Wait(ctx) {
		time.Sleep(s.round())
		s.wakeReaders()
	}
}

func (s *Source) wakeReaders() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeReadersLocked()
}

// round grows with the number of sources, up to four times. Each source wakes
// each shard, so many short rounds would send the frames nearly one by one.
func (s *Source) round() time.Duration {
	return s.time.round * time.Duration(min(1+s.cfg.Sources/4, 4))
}

func (s *Source) wakeReadersLocked() {
	for _, sub := range s.unread {
		sub.unread = false
		sub.wake.Raise()
	}
	s.unread = s.unread[:0]
}
