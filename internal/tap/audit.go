package tap

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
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
	// lookPatience is how long a shard may be silent before it counts as having no leader.
	lookPatience = 2 * time.Second
)

var (
	errNotHeld     = errors.New("the consumer has been dropped, or another hub has taken it over")
	errEarlierHome = errors.New("an earlier shard answers, so its leader is to run the hub")
	errErased      = errors.New("the queue may hold events of an account that has been erased")
)

// shardState is what a hub must know of a shard.
type shardState struct {
	Holder         store.Connection // of the consumer; zero if there is none, or it is being dropped
	Erasures       uint32
	Head, SetAside uint64
	Lapsed         bool `cbor:",omitempty"` // the saved ack
	DoubtsDue      bool `cbor:",omitempty"` // from version.Eighth
}

func readShardState(v store.View, _ struct{}) (shardState, error) {
	header, err := v.Header()
	if err != nil {
		return shardState{}, err
	}
	state := shardState{Erasures: header.Erasures, Head: header.Changes.Head, SetAside: header.Changes.SetAside}
	consumers, err := v.Consumers()
	for _, c := range consumers {
		if c.Name == Consumer && c.Dropped == 0 && err == nil {
			state.Holder = c.Holder
			state.Lapsed, err = changelog.AckHasLapsed(v, header.Changes, c)
			if err == nil {
				state.DoubtsDue, err = changelog.HasDueDoubts(v, c, time.Now())
			}
		}
	}
	return state, err
}

// auditedShard is how far a hub is with one shard.
type auditedShard struct {
	acked atomic.Uint64 // a position of the log
	rid   atomic.Uint32 // The hub holds nothing of the erasures up to this number.
	// setAside is a position. The hub holds nothing that was set aside up to there.
	setAside uint64
}

func (a *auditedShard) ridOf(state shardState) {
	a.rid.Store(state.Erasures)
	a.setAside = state.SetAside
}

// beginAudit is for a hub that has read nothing yet. It returns the answers of the shards that gave one.
func (s *Service) beginAudit(h *hub) map[int]shardState {
	h.shards = make([]auditedShard, len(h.places))
	answers := s.look.CallWithin(h.ctx, struct{}{}, firstLookPatience)
	for shard, state := range answers { // Without an answer, every erasure counts as new.
		h.shards[shard].ridOf(state)
	}
	s.recent.Store(h, nil)
	context.AfterFunc(h.ctx, func() { time.AfterFunc(leaseFor, func() { s.recent.Delete(h) }) })
	return answers
}

// firstOf returns the first shard that has answered, or else none.
func firstOf(answers map[int]shardState, none int) int {
	if len(answers) == 0 {
		return none
	}
	return slices.Min(slices.Collect(maps.Keys(answers)))
}

// checkHeld stops a hub unless each shard that it has opened says that the consumer is still its own.
// The client that asks may have been at another hub meanwhile, and must not be sent older events now.
func (s *Service) checkHeld(ctx context.Context, h *hub) error {
	if h.ctx.Err() != nil {
		return nil // It has stopped already.
	}
	opened := map[int]struct{}{}
	for shard := range h.shards {
		if own, _ := h.sub.Connection(shard); own.Opened != 0 {
			opened[shard] = struct{}{}
		}
	}
	asking, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	states, _ := s.look.CallEach(asking, opened)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for shard := range opened {
		if own, _ := h.sub.Connection(shard); states[shard].Holder != own {
			h.stop(errNotHeld)
		}
	}
	return nil
}

// audit watches one shard until the hub stops.
func (s *Service) audit(h *hub, shard int) {
	own := &h.shards[shard]
	for syncx.Sleep(h.ctx, auditEvery) {
		held, _ := h.sub.Connection(shard)
		state, err := s.look.Call(h.ctx, shard, struct{}{})
		if state.DoubtsDue {
			s.ledger.add(shard)
		}
		switch {
		case err != nil: // The shard is asked again.
		case shard < h.home:
			h.stop(errEarlierHome)
		case held.Opened != 0 && state.Holder != held:
			h.stop(errNotHeld)
		case held.Opened != 0 && state.Lapsed: // An operator who sees that empties the app, which must then get nothing until the drop.
			h.stop(changelog.ErrLapsed)
		case state.Erasures <= own.rid.Load() && state.SetAside <= own.setAside:
		case syncx.Sleep(h.ctx, erasurePatience) && own.acked.Load() >= state.Head:
			own.ridOf(state)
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
