package tap

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/feed"
)

const (
	// hubShard is the shard whose leader runs the hub.
	hubShard   = 0
	pageBytes  = 64 << 10
	pollWait   = 2 * time.Second
	sweepEvery = 100 * time.Millisecond
	// A batch of frames is led by its length.
	batchHeaderBytes = 4
)

// hub keeps the queue filled from the logs, and saves its acks.
type hub struct {
	queue *queue
	ctx   context.Context
	stop  context.CancelCauseFunc
	done  sync.WaitGroup
	// leases has a timer for each attachment, by its ID.
	leases sync.Map
}

// ownHub returns this node's hub, and starts it if need be. It outlives its
// clients, so that one which reconnects is sent only what it has not acked.
func (s *Service) ownHub(ctx context.Context) (*hub, error) {
	s.starting.Lock()
	defer s.starting.Unlock()
	if h := s.hub.Load(); h != nil && h.ctx.Err() == nil {
		return h, nil
	} else if h != nil {
		h.done.Wait()
	}
	lead := s.node.Cluster().Replicas().Lead(hubShard)
	if lead == nil || s.closed {
		return nil, cluster.ErrRetry
	}
	if err := s.node.AddConsumer(ctx, Consumer, feed.Spec{Detail: feed.New}.Encode()); err != nil {
		return nil, err
	}
	from, err := feed.Resolve(ctx, s.node, Consumer, nil)
	if err != nil {
		return nil, err
	}
	h := &hub{queue: newQueue(from)}
	h.ctx, h.stop = context.WithCancelCause(lead.Context())
	for shard, position := range from {
		r := &renderer{shard: shard, shards: len(from), filter: s.cfg.Collections, handles: s.handles, position: position}
		h.done.Go(func() { h.stop(s.fill(h, r)) })
	}
	h.done.Go(func() { s.tend(h) })
	s.hub.Store(h)
	return h, nil
}

// fill reads one shard until it fails or the hub stops.
func (s *Service) fill(h *hub, r *renderer) error {
	for h.ctx.Err() == nil {
		h.queue.awaitRoom(h.ctx, r.shard)
		log, err := s.node.ReadLog(h.ctx, Consumer, r.shard, r.position, pageBytes, pollWait)
		if err != nil {
			return fmt.Errorf("shard %d: %w", r.shard, err)
		}
		p, err := r.render(log.Items)
		if err != nil {
			return fmt.Errorf("shard %d: %w", r.shard, err)
		}
		h.queue.add(r.shard, p)
		for _, c := range p.claims {
			h.done.Go(func() {
				if verified := s.handles.check(h.ctx, c.did, c.handle); h.ctx.Err() == nil {
					h.queue.decide(c, verified)
				}
			})
		}
	}
	return h.ctx.Err()
}

func (s *Service) tend(h *hub) {
	acker := feed.NewAcker(s.node, Consumer)
	defer acker.Close()
	tick := time.NewTicker(sweepEvery)
	defer tick.Stop()
	var warned time.Time
	for h.ctx.Err() == nil {
		select {
		case <-tick.C:
		case <-h.ctx.Done():
		}
		acked, late := h.queue.sweep(time.Now().Add(-s.cfg.AckTimeout))
		acker.Ack(acked)
		if late != "" && time.Since(warned) > time.Minute {
			s.cfg.Logger.Warn("an event on /channel got no ack, so it is sent again and its repo waits", "did", late, "timeout", s.cfg.AckTimeout)
			warned = time.Now()
		}
	}
}

// serveEvents writes one client's share of the queue as batches of frames.
func (s *Service) serveEvents(ctx context.Context, _ int, id uint64, w io.Writer) error {
	h, err := s.ownHub(ctx)
	if err != nil {
		return err
	}
	c := new(client)
	leave := func() { h.queue.leave(c) }
	defer leave()
	defer context.AfterFunc(ctx, leave)()
	defer context.AfterFunc(h.ctx, leave)()
	lease := time.AfterFunc(leaseFor, func() { h.leases.Delete(id); leave() })
	h.leases.Store(id, lease)
	defer lease.Reset(0)
	_, err = w.Write(nil)
	for batch := make([]byte, batchHeaderBytes); err == nil && h.queue.await(c); {
		batch = h.queue.take(c, batch[:batchHeaderBytes], time.Now())
		binary.BigEndian.PutUint32(batch, uint32(len(batch)-batchHeaderBytes))
		_, err = w.Write(batch)
	}
	return context.Cause(h.ctx)
}

type ackRequest struct {
	Attachment uint64 // whose lease to renew
	IDs        []uint64
}

type ackReply struct {
	Renewed bool
	Unacked int // events in the whole queue
}

func (s *Service) serveAcks(_ context.Context, _ int, req ackRequest) (reply ackReply, _ error) {
	if h := s.hub.Load(); h != nil && h.ctx.Err() == nil {
		reply.Unacked = h.queue.ack(req.IDs)
		lease, ok := h.leases.Load(req.Attachment)
		reply.Renewed = ok && lease.(*time.Timer).Reset(leaseFor)
	}
	return reply, nil
}
