package cluster

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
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

	metaLeader // the controller
)

const (
	firstBackoff = time.Millisecond
	maxBackoff   = 50 * time.Millisecond
)

// hintLife is how long a survey's word counts towards readiness.
const hintLife = 5 * time.Second

// leaderHint is who leads a group, for when no replica here can say.
type leaderHint struct {
	id   atomic.Uint64
	seen atomic.Pointer[time.Time] // when a survey last found a leader
}

func (c *Cluster) learnLeaders(leaders []NodeID) {
	now := time.Now()
	for slot, id := range leaders {
		if id != 0 {
			c.leaders[slot].id.Store(uint64(id))
			c.leaders[slot].seen.Store(&now)
		}
	}
}

func within(t *atomic.Pointer[time.Time], d time.Duration) bool {
	at := t.Load()
	return at != nil && time.Since(*at) < d
}

// route is the search for a node that will run one slot's handler.
type route struct {
	slot  int
	tries int
	node  NodeID // the latest choice
	hint  NodeID // the leader, according to that node
	err   error  // why it did not work

	refusedAt time.Time // when a try first failed
}

// next chooses a node: the one that the last named, else the leader as known
// here, else each replica in turn. So it needs no controller.
func (r *route) next(c *Cluster, v *view, target Target) NodeID {
	known := NodeID(c.host.Leader(v.group(r.slot)))
	leading := known == c.id
	if known == 0 {
		known = NodeID(c.leaders[r.slot].id.Load())
	}
	switch place := v.Place[r.slot]; {
	case target == AnyReplica && r.tries == 0 && v.held[r.slot]:
		r.node = c.id
	case target == AnyReplica && r.tries > 1 && r.tries%2 == 1:
		r.node = place[rand.N(len(place))]
	case r.hint != 0:
		r.node = r.hint
	case known != 0 && (known != r.node || leading):
		r.node = known
	default:
		r.node = place[rand.N(len(place))]
	}
	r.tries++
	return r.node
}

// retry takes the outcome of a try, and reports whether to make another.
func (r *route) retry(c *Cluster, target Target, err error) bool {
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
	if err == nil && target != AnyReplica && NodeID(c.leaders[r.slot].id.Load()) != r.node {
		c.leaders[r.slot].id.Store(uint64(r.node))
	}
	return false
}

// wait pauses before the next try, and fails if there must be none.
func (r *route) wait(ctx context.Context, c *Cluster, name string) error {
	pause := min(firstBackoff<<min(r.tries-1, 10), maxBackoff)
	if r.tries == 1 && r.hint != 0 && r.hint != r.node {
		pause = 0
	}
	if !syncx.Sleep(ctx, pause) {
		return fmt.Errorf("%s: %s did not answer (%s): %w", name, c.view.Load().slotName(r.slot), r.err.Error(), ctx.Err())
	}
	return c.usable()
}

func (l *layout) slotName(slot int) string {
	if slot == l.metaSlot() {
		return "the membership group"
	}
	return fmt.Sprintf("shard %d", slot)
}

// checkSlot vets a slot that a caller or a peer named.
func (v *view) checkSlot(slot int, target Target) error {
	if target == metaLeader && slot == v.metaSlot() || target != metaLeader && slot >= 0 && slot < v.Shards {
		return nil
	}
	return fmt.Errorf("there is no shard %d in a cluster of %d shards", slot, v.Shards)
}

// runHere runs a handler if this node is fit to, and marks the errors that
// mean "ask again".
func (c *Cluster) runHere(ctx context.Context, slot int, target Target, handler func() error) (err error) {
	v := c.view.Load()
	if err := v.checkSlot(slot, target); err != nil {
		return err
	}
	group := v.group(slot)
	switch {
	case v.Restoring && target != metaLeader:
		return &failure{Text: errRestoring.Error(), Retry: true}
	case target == AnyReplica && !c.HasReady(slot):
		err = replica.ErrNotReady
	case (target == Leader || target == metaLeader) && c.host.Lead(group) == nil:
		err = replica.ErrNotLeader
	default:
		if err = handler(); err == nil {
			return nil
		}
	}
	if errors.Is(err, ErrRetry) || errors.Is(err, replica.ErrNotLeader) || errors.Is(err, replica.ErrNotReady) ||
		errors.Is(err, context.Canceled) && ctx.Err() == nil || // the Lead's context
		c.ctx.Err() != nil {
		return &failure{Text: err.Error(), Retry: true, Leader: NodeID(c.host.Leader(group))}
	}
	return err
}

// HasReady reports whether this node may answer for a shard. It keeps calls from waiting on a
// replica that is still being built or catching up.
func (c *Cluster) HasReady(shard int) bool {
	return c.host.Ready(uint16(shard)) && c.Holds(shard) && !c.view.Load().Restoring
}

// await lets a call made from an early OnLead wait for Start to finish.
func (c *Cluster) await(ctx context.Context) error {
	if !c.running() {
		select {
		case <-c.started:
		case <-c.ctx.Done():
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", errStarting, ctx.Err())
		}
	}
	return c.usable()
}
