package tap

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A hub holds events that it read long ago, and reads no further while nobody takes them. So it looks
// at the shards by itself, and stops once what it holds may no longer be sent. The next one
// goes on from the last ack, in the log as it is then.

const (
	auditEvery = time.Second
	// erasurePatience is how long clients get to ack all that was logged before an erasure.
	erasurePatience = 2 * time.Second
	// firstLookPatience keeps a shard without a leader from holding a new hub up.
	firstLookPatience = 500 * time.Millisecond
)

var (
	errDropped = errors.New("the consumer has been dropped")
	errErased  = errors.New("the queue may hold events of an account that has been erased")
)

// shardState is what a hub must know of a shard.
type shardState struct {
	Consumer uint32 // 0 if there is none, or it is being dropped
	Erasures uint32
	Head     uint64
}

func readShardState(v store.View, _ struct{}) (shardState, error) {
	header, err := v.Header()
	if err != nil {
		return shardState{}, err
	}
	state := shardState{Erasures: header.Erasures, Head: header.Changes.Head}
	if v.Shard != hubShard {
		return state, nil
	}
	consumers, err := v.Consumers()
	for _, c := range consumers {
		if c.Name == Consumer && c.Dropped == 0 {
			state.Consumer = c.ID
		}
	}
	return state, err
}

// auditedShard is how far a hub is with one shard.
type auditedShard struct {
	acked atomic.Uint64 // a position of the log
	rid   atomic.Uint32 // The hub holds nothing of the erasures up to this number.
}

// beginAudit is for a hub that has read nothing yet.
func (s *Service) beginAudit(h *hub) {
	h.shards = make([]auditedShard, len(h.places))
	for shard, state := range s.look.CallWithin(h.ctx, struct{}{}, firstLookPatience) { // Without an answer, every erasure counts as new.
		h.shards[shard].rid.Store(state.Erasures)
	}
	s.recent.Store(h, nil)
	context.AfterFunc(h.ctx, func() { time.AfterFunc(leaseFor, func() { s.recent.Delete(h) }) })
}

// checkConsumer stops a hub whose consumer is gone. A drop reaches every shard, so one will do.
func (s *Service) checkConsumer(ctx context.Context, h *hub) error {
	if h.ctx.Err() != nil {
		return nil //nolint:nilerr // It has stopped already.
	}
	state, err := s.look.Call(ctx, hubShard, struct{}{})
	if err != nil {
		return err
	}
	if h.consumer.CompareAndSwap(0, state.Consumer); state.Consumer == 0 || state.Consumer != h.consumer.Load() {
		h.stop(errDropped)
	}
	return nil
}

// audit watches one shard until the hub stops.
func (s *Service) audit(h *hub, shard int) {
	own := &h.shards[shard]
	for syncx.Sleep(h.ctx, auditEvery) {
		state, err := s.look.Call(h.ctx, shard, struct{}{})
		switch {
		case err != nil: // The shard is asked again.
		case shard == hubShard && state.Consumer != h.consumer.Load():
			h.stop(errDropped)
		case state.Erasures <= own.rid.Load():
		case syncx.Sleep(h.ctx, erasurePatience) && own.acked.Load() >= state.Head:
			own.rid.Store(state.Erasures)
		default:
			h.stop(errErased)
		}
	}
}

// holdsErased is an [erasure.Cache].
func (s *Service) holdsErased(shard int, count uint32) string {
	for h := range s.recent.Range {
		if h.(*hub).shards[shard].rid.Load() < count {
			return "the queue of Tap's channel"
		}
	}
	return ""
}
