package tap

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	idleEvery  = 500 * time.Millisecond
	sweepEvery = 100 * time.Millisecond
	// A batch of frames is led by its length.
	batchHeaderBytes = 4
)

// hub keeps the queue filled from the logs, and saves its acks.
type hub struct {
	queue  *queue
	sub    *feed.Subscription
	places []places // by shard
	ctx    context.Context
	stop   context.CancelCauseFunc
	done   sync.WaitGroup
	// leases has a lease for each attachment, by its ID.
	leases sync.Map

	// home is the shard whose leader runs it: the first that answers.
	home      int
	shards    []auditedShard
	inherited []legacy // by shard
}

type lease struct {
	*time.Timer
	flow *flow
	// until decides, since a node that wakes from a pause runs its timers late.
	until atomic.Pointer[time.Time]
}

func (l *lease) renew() bool {
	now := time.Now()
	if now.After(*l.until.Load()) {
		return false
	}
	l.until.Store(new(now.Add(leaseFor)))
	return l.Reset(leaseFor)
}

// ownHub returns this node's hub, and starts it if need be. It outlives its
// clients, so that one which reconnects is sent only what it has not acked.
func (s *Service) ownHub(ctx context.Context, home int) (*hub, error) {
	s.starting.Lock()
	defer s.starting.Unlock()
	last := s.hub.Load()
	if last != nil {
		if err := s.checkHeld(ctx, last); err != nil || last.ctx.Err() == nil {
			return last, err
		}
		last.done.Wait()
	}
	lead := s.node.Cluster().Replicas().Lead(uint16(home))
	if lead == nil || s.closed {
		return nil, rpc.ErrRetry
	}
	h := &hub{home: home, queue: newQueue(s.node.Shards(), &s.ledger), places: make([]places, s.node.Shards())}
	h.ctx, h.stop = context.WithCancelCause(lead.Context())
	abort := context.AfterFunc(ctx, func() { h.stop(ctx.Err()) })
	if answers := s.beginAudit(h); firstOf(answers, home) < home {
		abort()
		h.stop(errEarlierHome)
		return nil, rpc.ErrRetry
	}
	// A channel that exists goes on, since it is owed the deletes of what is no longer kept.
	sub, err := s.feed.Open(h.ctx, feed.Options{Name: Consumer, Spec: feed.Spec{Detail: changelog.New}, Numbered: true, NoDeletes: true, Existing: s.checkKept(ctx) != nil})
	if abort(); err != nil {
		h.stop(err)
		return nil, err
	}
	h.sub = sub
	age := s.node.LogAge() // The queue's own waits must not make the consumer fall out of the log.
	h.queue.doubtFor, h.queue.checkPatience = doubtTime(s.cfg.AckTimeout), min(checkPatience, cmp.Or(age/4, checkPatience))
	if h.queue.asideAfter = asideTime(age); !s.ledger.stores() {
		h.queue.doubtFor = min(h.queue.doubtFor, cmp.Or(age/4, h.queue.doubtFor))
	}
	for shard := range h.places {
		h.inherited = append(h.inherited, last.legacy(shard))
	}
	if last != nil && rereads(context.Cause(last.ctx)) {
		h.queue.inheritDoubts(last.queue)
		h.queue.inheritChecks(last.queue)
	}
	h.done.Go(func() { s.checkHandles(h) })
	var filling sync.WaitGroup
	for shard := range h.places {
		reader := feed.Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil }, shard)
		r := &renderer{shard: shard, shards: len(h.places), filter: s.cfg.Collections, handles: s.handles, shift: s.node.SlotShift()}
		second := *r
		filling.Go(func() { h.queue.keepOwed(h.ctx, second, shardChecks{s, h, shard}) })
		filling.Go(func() { h.stop(s.fill(h, reader, r, h.inherited[shard])) })
		filling.Go(func() { s.audit(h, shard) })
	}
	h.done.Go(func() {
		s.tend(h)
		filling.Wait()
		sub.Close()
	})
	s.hub.Store(h)
	return h, nil
}

// legacy is what a hub leaves of one shard to the next. It is void if another came between them, which may have repeated some of those events.
type legacy struct {
	of      store.Connection
	handled *handled
}

// rereads reports whether a hub has stopped only so that the logs are read again.
func rereads(cause error) bool {
	return errors.Is(cause, errShedEventsDue) || errors.Is(cause, errErased) || errors.Is(cause, changelog.ErrInterrupted)
}

func (h *hub) legacy(shard int) legacy {
	if h == nil || !rereads(context.Cause(h.ctx)) {
		return legacy{}
	}
	own, former := h.sub.Connection(shard)
	inherited := h.inherited[shard]
	if own.Opened == 0 {
		return inherited
	} else if former != inherited.of {
		inherited = legacy{}
		h.queue.follow(shard, own) // in case it read nothing
	}
	return legacy{own, h.queue.handled(shard).after(inherited.handled)}
}

// checkKept refuses a filter that asks for what the mirror does not keep now.
func (s *Service) checkKept(ctx context.Context) error {
	if len(s.cfg.Collections) == 0 {
		return nil
	}
	return s.node.Collections(ctx).CheckOverlap(s.cfg.Collections)
}

// fill reads one shard until it fails or the hub stops.
func (s *Service) fill(h *hub, reader *feed.Reader[[]changelog.Item], r *renderer, left legacy) error {
	idle := time.NewTicker(idleEvery)
	defer idle.Stop()
	for permitted, acked := uint64(0), uint64(0); h.ctx.Err() == nil; {
		h.queue.awaitRoom(h.ctx, r.shard)
		chunk, ok, err := reader.Next(idle.C)
		if err != nil {
			return err
		}
		cursor := reader.Cursor()
		if !ok && cursor == nil {
			continue
		} else if !ok {
			chunk.Next = cursor[r.shard] // It moves past entries that give no event.
		}
		p, err := r.render(chunk.Value)
		if err != nil {
			return fmt.Errorf("shard %d: %w", r.shard, err)
		}
		p.end = chunk.Next.NextSlot()
		own, former := h.sub.Connection(r.shard)
		if former == left.of {
			p.handled = left.handled
		} else if own.Opened != 0 {
			h.queue.follow(r.shard, own)
		}
		if acked == 0 && len(chunk.Value) > 0 {
			acked = chunk.Value[0].Slot // The reader began at the saved ack.
		}
		if p.beyond() > permitted {
			wish := changelog.Wish{Name: Consumer, Connection: own, Shift: chunk.Value[0].Shift, Acked: acked}
			if permitted, err = s.node.AwaitSlots(h.ctx, r.shard, wish, p.beyond()); err != nil {
				return err
			}
		}
		h.queue.add(r.shard, p)
		if !chunk.More {
			h.places[r.shard].add(chunk.Next)
		}
	}
	return h.ctx.Err()
}

func (s *Service) tend(h *hub) {
	tick := time.NewTicker(sweepEvery)
	defer tick.Stop()
	var warned time.Time
	for going := true; going; {
		select {
		case <-tick.C:
		case <-h.ctx.Done():
			going = false
		}
		acked, late := h.queue.sweep(time.Now().Add(-s.cfg.AckTimeout))
		if h.save(acked); h.queue.owes() {
			h.stop(errShedEventsDue)
		}
		if late != "" && time.Since(warned) > time.Minute {
			s.cfg.Logger.Warn("an event on /channel got no ack, so it is sent again and its repo waits", "did", late, "timeout", s.cfg.AckTimeout)
			warned = time.Now()
		}
	}
}

// save passes on the slots that the saved position may reach.
func (h *hub) save(slots []uint64) {
	cursor := make(feed.Cursor, len(slots))
	for shard, slot := range slots {
		cursor[shard] = h.places[shard].before(slot, h.queue.doubtedFrom(shard))
	}
	h.sub.Ack(cursor)
	for shard, p := range cursor {
		if p.Log != 0 {
			h.shards[shard].acked.Store(p.Log)
		}
	}
}

// serveEvents writes one client's share of the queue as batches of frames.
func (s *Service) serveEvents(ctx context.Context, home int, id uint64, w io.Writer) error {
	h, err := s.ownHub(ctx, home)
	if err != nil {
		return err
	}
	c := &client{reports: true}
	f, left := &flow{client: c, reported: syncx.NewSignal()}, make(chan struct{})
	leave := sync.OnceFunc(func() { h.queue.leave(c); close(left) })
	defer leave()
	defer context.AfterFunc(ctx, leave)()
	defer context.AfterFunc(h.ctx, leave)()
	held := &lease{Timer: time.AfterFunc(leaseFor, func() { h.leases.Delete(id); leave() }), flow: f}
	held.until.Store(new(time.Now().Add(leaseFor)))
	h.leases.Store(id, held)
	defer held.Reset(0)
	_, err = w.Write(nil)
	for batch := make([]byte, batchHeaderBytes); err == nil && f.await(left) && h.queue.await(c); {
		batch = h.queue.take(c, batch[:batchHeaderBytes], time.Now())
		binary.BigEndian.PutUint32(batch, uint32(len(batch)-batchHeaderBytes))
		_, err = w.Write(batch)
	}
	return context.Cause(h.ctx)
}

type ackRequest struct {
	Attachment uint64 // whose lease to renew
	IDs        []uint64
	Written    uint64 // bytes of its frames
}

type ackReply struct {
	Renewed bool
	Unacked int // events in the whole queue
}

func (s *Service) serveAcks(_ context.Context, _ int, req ackRequest) (reply ackReply, _ error) {
	if h := s.hub.Load(); h != nil && h.ctx.Err() == nil {
		if held, ok := h.leases.Load(req.Attachment); ok {
			f := held.(*lease).flow
			f.client.written.Store(req.Written)
			f.reported.Raise()
			reply.Renewed = held.(*lease).renew()
		}
		reply.Unacked = h.queue.ack(req.IDs)
	}
	return reply, nil
}
