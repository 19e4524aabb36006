package hoststream

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

const (
	// Connections that fail are tried again after a wait that grows between these. One that lasts steadyAfter resets it.
	firstRetry, maxRetry, steadyAfter = 500 * time.Millisecond, 2 * time.Minute, 10 * time.Second
	// echoWait is how long the frame at the cursor may take to come again.
	echoWait = 3 * time.Second
	// gapLasts is longer than any key is used without new evidence.
	gapLasts = time.Hour
	// maxReplay is for how long a replay can hold the host's repairs back.
	maxReplay = 2 * time.Minute
	// A search that has ended misplacedBy too early is repeated with more patience, up to maxPatience.
	misplacedBy, maxPatience = time.Minute, 8 * time.Second
)

var (
	errMisplaced = errors.New("the stream does not go on from the cursor")
	errStuck     = errors.New("the connection has not brought a commit that the host lists")
	errBanned    = errors.New("a relay bans the host")
)

// stream reads one host.
type stream struct {
	*Service
	host          string
	owner         *owner
	size          size
	began, lostAt time.Time
	mayBeBanned   bool
	stop          func()
	allowance     *allowance
	// sure is as in candidate. missed says that the host has listed a commit that no stream has brought.
	sure, missed, dropped atomic.Bool

	// These belong to the decider: when the stream was last called for, and when the relays last had all that it has.
	neededAt, evenAt time.Time
	hasLed           bool        // them, for leastLead
	ledAt            time.Time   // when it last did
	comparison       *comparison // nil unless it was opened for one

	// These belong to run.
	endpoint *firehose.Endpoint
	read     firehose.Place // the last frame, or only the date to seek
	owed     atp.Seq        // the cursor whose next frames are due: the last frame's, or else the last search's
	patience time.Duration
	sweeps   rate.Sometimes

	mu          sync.Mutex
	state       state
	replayBegan time.Time
	gapAt       time.Time
	heardAt     time.Time // zero while a frame waits for room
	pending     []*parcel // in the order of the stream
}

// state is what a stream shows of itself.
type state struct {
	Saved
	// listening says that it is waiting for a sign that the host is not merely quiet.
	listening, connected, replaying bool
	failure                         string
	// newsAt is when Newest last rose, and liveAt when a commit last came live that its shard lacked. fresh says that any has.
	newsAt, liveAt time.Time
	fresh          bool
	commits        int // that a relay should have brought too
}

func newStream(s *Service, c candidate, from Saved) *stream {
	now, date := time.Now(), time.UnixMilli(from.Date)
	st := &stream{
		Service: s, host: c.name, owner: c.owner, size: c.size, began: now, lostAt: date, neededAt: now, evenAt: now,
		allowance: newAllowance(c.size), endpoint: firehose.HostEndpoint(c.name, s.Hosts.OpenStream, s.large),
		read: firehose.Place{Seq: from.Seq, Time: date}, owed: from.Seq, patience: firehose.Patience, sweeps: rate.Sometimes{Interval: steadyAfter},
		state: state{Saved: from, listening: !c.sure, replaying: c.sure, newsAt: now}, replayBegan: now,
	}
	if st.sure.Store(c.sure); from.HadGap {
		st.gapAt = now
	}
	return st
}

func (st *stream) look() state {
	st.mu.Lock()
	defer st.mu.Unlock()
	s := st.state
	s.HadGap = time.Since(st.gapAt) < gapLasts
	s.replaying = (s.replaying || len(st.pending) > 0 && st.pending[0].Replayed) && time.Since(st.replayBegan) < maxReplay
	return s
}

func (st *stream) update(fn func(*state)) {
	st.mu.Lock()
	defer st.mu.Unlock()
	fn(&st.state)
}

func (st *stream) start(ctx context.Context) {
	ctx, st.stop = syncx.Within(ctx, st.owner.ctx)
	st.tasks.Go(func() { st.run(ctx) })
}

func (st *stream) run(ctx context.Context) {
	retries := backoff.NewExponentialBackOff()
	retries.InitialInterval, retries.MaxInterval, retries.Multiplier = firstRetry, maxRetry, 3
	for hadStream := st.read.Seq != 0; ; {
		began := time.Now()
		err := st.connect(ctx)
		hadStream = hadStream || st.look().connected
		steady := time.Since(began) >= steadyAfter && st.look().connected
		if steady {
			retries.Reset()
		}
		st.update(func(s *state) {
			if s.connected, s.failure = false, err.Error(); steady && !s.replaying {
				st.replayBegan = time.Now()
			}
			if s.replaying = !s.listening && (steady || errors.Is(err, errMisplaced)); errors.Is(err, errBanned) {
				s.failure = ""
			}
		})
		st.Logger.Debug("a host's stream has ended", "host", st.host, "err", err)
		if !syncx.Sleep(ctx, max(retries.NextBackOff(), firehose.RetryAfter(err, hadStream))) {
			return
		}
	}
}

// connect finds its place if it has none, and reads until the connection fails.
func (st *stream) connect(ctx context.Context) (err error) {
	if st.mayBeBanned && st.Hosts.JustBanned(ctx, st.host) {
		return errBanned
	}
	st.mayBeBanned = false
	resuming, after := st.read.Seq != 0, st.read.Seq-1
	if !resuming {
		if after, err = st.seek(ctx); err != nil {
			return err
		}
	}
	var placed atomic.Bool
	err = st.endpoint.Read(ctx, after, firehose.Handler{
		Opened: st.opened,
		Frame: func(ctx context.Context, h *verify.Header, data []byte) error {
			if h.Seq == 0 || placed.Load() {
				return st.frame(ctx, h, data)
			} else if h.Seq <= after {
				return st.allowance.skip(ctx, len(data))
			}
			if err := st.checkFirst(h, resuming); err != nil {
				return err
			} else if placed.Store(true); resuming {
				return nil
			}
			return st.frame(ctx, h, data)
		},
		Tick: func() error { return st.tick(resuming && !placed.Load()) },
	})
	if resuming && !placed.Load() && firehose.RefusesCursor(err) {
		st.read.Seq = 0 // It has expired, or the numbering has changed. The search will tell whether anything is lost.
	}
	return err
}

func (st *stream) seek(ctx context.Context) (after atp.Seq, err error) {
	var head firehose.Place
	if !st.sure.Load() || st.size.usual >= 1/firehose.Patience.Seconds() {
		if head, err = st.endpoint.Head(ctx, st.opened, st.sure.Load); err != nil {
			return 0, err
		}
	}
	st.update(func(s *state) { s.listening, s.replaying = false, s.replaying || s.listening })
	after, whole, err := st.endpoint.Seek(ctx, st.read.Time, head, st.patience)
	if err != nil {
		return 0, err
	}
	// A host's dates can go back, so they do not excuse a step over frames that are known to be due.
	if !whole || st.owed != 0 && after > st.owed {
		st.sweep(ctx)
	}
	st.owed = after
	return after, nil
}

// checkFirst judges a connection by its first frame after the cursor.
func (st *stream) checkFirst(h *verify.Header, resuming bool) error {
	switch date := h.Time(); {
	case resuming && (h.Seq != st.read.Seq || date.UnixMilli() != st.read.Time.UnixMilli()):
		return errMisplaced
	case !resuming && !date.IsZero() && st.read.Time.Sub(date) > misplacedBy && st.patience < maxPatience:
		st.patience, st.owed = 4*st.patience, 0
		return errMisplaced
	}
	return nil
}

// sweep makes up for a gap. If the order is lost, the host's next regular sweep does.
func (st *stream) sweep(ctx context.Context) {
	st.update(func(*state) { st.gapAt = time.Now() })
	ctx, cancel := context.WithTimeout(ctx, closeBehind) // A deputy has no leader to take the order.
	defer cancel()
	st.sweeps.Do(func() { _ = st.Hosts.Sweep(ctx, st.host) })
}

func (st *stream) opened() {
	st.update(func(s *state) { s.connected, s.failure, s.replaying, st.heardAt = true, "", !s.listening, time.Now() })
}

func (st *stream) tick(awaitsEcho bool) error {
	st.mu.Lock()
	defer st.mu.Unlock()
	switch silence, missed := time.Since(st.heardAt), st.missed.Swap(false); {
	case st.heardAt.IsZero():
	case missed && silence >= quietAfter:
		return errStuck
	case awaitsEcho && silence >= echoWait:
		return errMisplaced
	case !awaitsEcho && silence >= firehose.Patience:
		st.state.replaying = false
	}
	return nil
}

func (st *stream) frame(ctx context.Context, h *verify.Header, data []byte) error {
	if h.Seq == 0 {
		if h.Kind != verify.KindInfo {
			st.sweep(ctx)
		}
		return st.allowance.skip(ctx, len(data))
	}
	p := &parcel{Frame: Frame{Host: st.host}, stream: st, place: firehose.Place{Seq: h.Seq, Time: h.Time()}}
	current := st.Date().Sub(p.place.Time) < closeBehind
	st.update(func(*state) { st.heardAt = time.Time{} })
	if err := st.admit(ctx, p, len(data)); err != nil {
		return err
	}
	p.Data, st.read, st.owed = bytes.Clone(data), p.place, h.Seq
	st.update(func(s *state) {
		p.Replayed, s.replaying = s.replaying, s.replaying && !current
		if time.Since(st.gapAt) < gapLasts {
			p.SinceGap = max(time.Since(st.gapAt), 1)
		}
		st.pending, st.heardAt = append(st.pending, p), time.Now()
	})
	st.post(st.ShardOf(string(h.DID)), p)
	return nil
}

// settle takes what a shard has made of a frame.
func (st *stream) settle(p *parcel, use Use) {
	st.allowance.window.Release(p.weight)
	st.room.Release(weightOf(len(p.Data)))
	if use.Costly {
		st.allowance.costly.ReserveN(time.Now(), int(min(p.weight, costlyBurst)))
	}
	st.update(func(s *state) {
		now := time.Now()
		if use.Rev != 0 && !p.Replayed {
			s.commits++
		}
		if use.Rev > s.Newest {
			s.Newest, s.newsAt = use.Rev, now
		}
		if s.fresh = s.fresh || use.New; use.New && !p.Replayed {
			s.liveAt = now
		}
		for p.settled, p.Data = true, nil; len(st.pending) > 0 && st.pending[0].settled; st.pending = st.pending[1:] {
			s.Seq, s.Date = st.pending[0].place.Seq, st.pending[0].place.Time.UnixMilli()
		}
	})
}
