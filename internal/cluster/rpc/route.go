package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Target says which of a shard's replicas may run a handler.
type Target uint8

const (
	// Leader runs it on the node that holds the shard's Lead. A deposed leader
	// may not know yet, so a read that must be current confirms the Lead.
	Leader Target = iota
	// AnyReplica prefers the local replica, and then the leader.
	AnyReplica
	// NamedNode is whichever node the caller picks, ready or not.
	NamedNode

	// MetaLeader is the leader of the membership group.
	MetaLeader
)

const (
	firstBackoff = time.Millisecond
	maxBackoff   = 50 * time.Millisecond
)

// route is the search for a node that will run one slot's handler.
type route struct {
	slot  int
	lot   uint64 // the same for all slots of a call
	tries int
	node  NodeID // the latest choice
	hint  NodeID // the leader, according to that node
	err   error  // why it did not work

	refusedAt time.Time // when a try first failed
}

// next chooses a node: the one that the last named, else the leader as known
// here, else each replica in turn. So it needs no controller.
func (r *route) next(c *Endpoint, target Target) NodeID {
	at := c.cluster.Locate(r.slot)
	known, leading := at.Leader, at.Leading
	switch place := at.Replicas; {
	case target == AnyReplica && r.tries == 0 && at.Held:
		r.node = c.cluster.Node()
	case target == AnyReplica && r.tries > 1 && r.tries%2 == 1:
		r.node = r.draw(place)
	case r.hint != 0:
		r.node = r.hint
	case known != 0 && (known != r.node || leading):
		r.node = known
	default:
		r.node = r.draw(place)
	}
	r.tries++
	return r.node
}

// draw picks a replica at random, and the same for all of a call's slots that have it.
// Otherwise a call that must wait falls apart into a message for each slot and try.
func (r *route) draw(place []NodeID) NodeID {
	ticket := func(node NodeID) uint64 { return rand.NewPCG(r.lot+uint64(r.tries), uint64(node)).Uint64() }
	return slices.MaxFunc(place, func(a, b NodeID) int { return cmp.Compare(ticket(a), ticket(b)) })
}

// retry takes the outcome of a try, and reports whether to make another.
func (r *route) retry(c *Endpoint, target Target, err error) bool {
	r.hint, r.err = 0, err
	if err != nil && r.refusedAt.IsZero() {
		r.refusedAt = time.Now()
	}
	if f, ok := errors.AsType[*failure](err); ok && f.Retry {
		r.hint = f.Leader
		return true
	}
	if errors.Is(err, peer.ErrUnreachable) {
		return true
	}
	if err == nil && target != AnyReplica {
		c.cluster.NoteLeader(r.slot, r.node)
	}
	return false
}

// wait pauses before the next try, and fails if there must be none.
func (r *route) wait(ctx context.Context, c *Endpoint, name string) error {
	pause := min(firstBackoff<<min(r.tries-1, 10), maxBackoff)
	if r.tries == 1 && r.hint != 0 && r.hint != r.node {
		pause = 0
	}
	if !syncx.Sleep(ctx, pause) {
		return fmt.Errorf("%s: %s did not answer (%s): %w", name, c.cluster.SlotName(r.slot), r.err.Error(), ctx.Err())
	}
	return c.cluster.Usable()
}

// runHere runs a handler if this node is fit to, and marks the errors that
// mean "ask again".
func (c *Endpoint) runHere(ctx context.Context, slot int, target Target, handler func() error) (err error) {
	if err := c.cluster.CheckSlot(slot, target); err != nil {
		return err
	} else if err := c.cluster.Paused(target); err != nil {
		return &failure{Text: err.Error(), Retry: true}
	}
	if err = c.cluster.Fit(slot, target); err == nil {
		err = handler()
	}
	return c.outcome(ctx, slot, err)
}

func (c *Endpoint) outcome(ctx context.Context, slot int, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, ErrRetry) || errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrNotReady) ||
		errors.Is(err, context.Canceled) && ctx.Err() == nil || // the Lead's context
		c.ctx.Err() != nil {
		return &failure{Text: err.Error(), Retry: true, Leader: c.cluster.Leader(slot)}
	}
	return err
}
