package firehose

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Role is a node's part in reading a relay.
type Role uint8

// The roles.
const (
	Alone    Role = iota // reads the relay for its own shards
	Reader               // reads it for every node
	Follower             // gets its shards' frames from the reader
)

// RouterConfig describes a stream and the cluster that shares it.
type RouterConfig struct {
	Config
	// Role is polled. Nodes need not agree: no reader, or two, costs only time.
	Role func() Role
	// Open returns what the reader's [Router.Serve] writes for the request.
	Open func(context.Context, Request) (io.ReadCloser, error)
}

// Router gives shards their frames from a [Source], either this node's own or
// that of the cluster's one reader.
//
// What crosses between nodes is a subscription and its batches, so the reader
// keeps no state that matters. Whenever the way to the relay changes or breaks,
// a shard subscribes again at its last Through, as a new leader would. A
// follower that hears nothing good of the reader for a few seconds reads the
// relay itself until it does.
type Router struct {
	cfg       RouterConfig
	time      timing
	wg        sync.WaitGroup
	pause     pause
	searches  singleflight.Group
	searching syncx.LongMutex

	mu     sync.Mutex
	ctx    context.Context
	era    *era
	role   Role
	reader Status // as it last reported
	// skew is how far this node's clock is ahead of the reader's.
	skew time.Duration
	// servedAt is when the reader last had the relay, or this node became a follower.
	servedAt time.Time
	// heads are the reader's last two reports of its head, older first.
	heads [2]atp.Seq
	// lastFrame is that of the eras before this one.
	lastFrame time.Time
	progress  progress
}

// era is a time during which frames come the same way.
type era struct {
	ctx    context.Context
	cancel func()
	src    *Source // nil if they come from the reader
}

// StartRouter reads the stream until ctx ends.
func StartRouter(ctx context.Context, cfg RouterConfig) *Router {
	return startRouter(ctx, cfg, defaultTiming)
}

func startRouter(ctx context.Context, cfg RouterConfig, t timing) *Router {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	r := &Router{cfg: cfg, time: t, ctx: ctx}
	r.adjust()
	r.wg.Go(func() {
		for syncx.Sleep(ctx, t.tick) {
			r.adjust()
		}
	})
	r.wg.Go(r.watchReader)
	return r
}

// Wait returns once the router has stopped.
func (r *Router) Wait() {
	<-r.ctx.Done()
	r.adjust() // None that began earlier is still starting a source.
	r.wg.Wait()
}

// adjust starts or stops this node's own source as its role requires, and returns the era.
func (r *Router) adjust() *era {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.era != nil && r.ctx.Err() != nil {
		return r.era
	}
	role := r.cfg.Role()
	if role == Follower && r.role != Follower {
		r.servedAt, r.heads = time.Now(), [2]atp.Seq{}
	}
	r.role = role
	direct := role != Follower || time.Since(r.servedAt) > r.time.unserved
	if r.era == nil || direct != (r.era.src != nil) {
		r.beginEraLocked(direct)
	}
	if direct {
		r.era.src.keepAll(role == Reader)
	}
	r.progress.note(r.statusLocked(), time.Now(), r.time.outage/steadyShare)
	return r.era
}

func (r *Router) beginEraLocked(direct bool) {
	if r.era != nil {
		r.lastFrame = r.lastFrameLocked(r.statusLocked())
		r.era.cancel()
	}
	e := &era{}
	e.ctx, e.cancel = context.WithCancel(r.ctx)
	r.era = e
	if !direct {
		return
	}
	if r.role == Follower {
		r.cfg.Logger.Warn("no node is reading the relay for the cluster, so this one reads it too", "stream", redacted(r.cfg.URL))
	}
	// Starting where the last reader left off spares the shards a catch-up
	// connection, which would have to share the network with the live one.
	cfg := r.cfg.Config
	if time.Since(r.servedAt) < 2*r.time.unserved {
		cfg.After = r.heads[0]
	}
	e.src = New(cfg)
	e.src.time, e.src.pause = r.time, &r.pause
	r.wg.Go(func() { e.src.Run(e.ctx) })
}

func (r *Router) current() (*era, Role) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.era, r.role
}

// Release is [Source.Release].
func (r *Router) Release(shard int, seq atp.Seq) {
	if e, _ := r.current(); e.src != nil {
		e.src.Release(shard, seq)
	}
}

// Trails is [Source.Trails].
func (r *Router) Trails() bool {
	e, _ := r.current()
	return e.src != nil && e.src.Trails()
}

// Status returns the state of this node's source, or else of the reader's.
func (r *Router) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.statusLocked()
}

func (r *Router) statusLocked() Status {
	if r.era.src != nil {
		return r.era.src.Status()
	}
	st := r.reader
	st.URL, st.Routed, st.Served, st.RingBytes = redacted(r.cfg.URL), true, 0, 0
	if !st.LastFrame.IsZero() {
		st.LastFrame = st.LastFrame.Add(r.skew)
	}
	return st
}

func (r *Router) lastFrameLocked(st Status) time.Time {
	if st.LastFrame.After(r.lastFrame) {
		return st.LastFrame
	}
	return r.lastFrame
}

// interrupted reports whether the stream has lately broken off. A stream that is only quiet returns the frame at the cursor.
func (r *Router) interrupted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	st := r.statusLocked()
	return (!st.Connected || st.Resuming) && max(time.Since(r.lastFrameLocked(st)), time.Since(r.progress.at)) < r.time.outage
}

// Tail is one shard's subscription, carried on across changes of reader. Only
// Behind, Current and Works may be called concurrently.
type Tail struct {
	router  *Router
	shard   int
	through atomic.Int64 // an atp.Seq
	mark    Mark

	mu   sync.Mutex
	from batches // nil between two
	era  *era
}

// batches is a [Subscription] here or on the reader.
type batches interface {
	Next(context.Context) (Batch, error)
	Behind() bool
	Close()
}

// Subscribe is like [Source.Subscribe], but with no cursor it covers only the
// frames sent after its first batch.
func (r *Router) Subscribe(shard int, after atp.Seq, mark Mark) *Tail {
	t := &Tail{router: r, shard: shard, mark: mark}
	t.through.Store(int64(after))
	return t
}

// Next is [Subscription.Next]. It fails only once ctx ends or the router stops.
func (t *Tail) Next(ctx context.Context) (Batch, error) {
	r := t.router
	for ctx.Err() == nil {
		b, err := t.next(ctx)
		if err == nil {
			t.through.Store(int64(b.Through))
			t.mark = b.Mark
			return b, nil
		}
		t.Close()
		r.cfg.Logger.Debug("a shard subscribes again", "shard", t.shard, "err", err)
		if !syncx.Sleep(ctx, r.time.retry) || r.ctx.Err() != nil {
			break
		}
	}
	return Batch{}, cmp.Or(ctx.Err(), ErrClosed)
}

func (t *Tail) next(ctx context.Context) (Batch, error) {
	if t.from == nil {
		t.attach()
	}
	ctx, cancel := syncx.Within(ctx, t.era.ctx)
	defer cancel()
	b, err := t.from.Next(ctx)
	if own, isOwn := t.from.(*Subscription); err != nil && isOwn && t.era.ctx.Err() != nil && t.router.ctx.Err() == nil {
		// What the stopped source has read need not be fetched again.
		if b, ok := own.take(); ok {
			return b, nil
		}
	}
	return b, err
}

func (t *Tail) attach() {
	var from batches
	e, _ := t.router.current()
	if after := atp.Seq(t.through.Load()); e.src != nil {
		from = e.src.Subscribe(t.shard, after, t.mark)
	} else {
		from = newRemote(e.ctx, t.router, Request{Shard: t.shard, After: after, Mark: t.mark})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.from, t.era = from, e
}

// Behind is [Subscription.Behind]. It is also true while the shard has no way to the relay's
// frames, and for the first minute of an outage, after which the relay is likely to replay what it holds.
func (t *Tail) Behind() bool {
	if t.router.interrupted() {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.from == nil || t.from.Behind()
}

// Current reports whether the stream is known to have brought the shard all its frames up to a moment ago.
func (t *Tail) Current() bool {
	st := t.router.Status()
	through := atp.Seq(t.through.Load())
	return st.Works() && !st.Resuming && (through == origin || st.Seq >= max(through, origin)) && !t.Behind()
}

// Works is [Status.Works] of the stream.
func (t *Tail) Works() bool { return t.router.Status().Works() }

// Close ends the subscription.
func (t *Tail) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.from != nil {
		t.from.Close()
		t.from = nil
	}
}
