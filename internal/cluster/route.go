package cluster

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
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

func (l *layout) slotName(slot int) string {
	if slot == l.metaSlot() {
		return "the membership group"
	}
	return fmt.Sprintf("shard %d", slot)
}

// checkSlot vets a slot that a caller or a peer named.
func (v *view) checkSlot(slot int, target rpc.Target) error {
	if target == rpc.MetaLeader && slot == v.metaSlot() || target != rpc.MetaLeader && slot >= 0 && slot < v.Shards {
		return nil
	}
	return fmt.Errorf("there is no shard %d in a cluster of %d shards", slot, v.Shards)
}

// HasReady reports whether this node may answer for a shard. It keeps calls from waiting on a
// replica that is still being built or catching up.
func (c *Cluster) HasReady(shard int) bool {
	return c.host.Ready(uint16(shard)) && c.Holds(shard) && !c.view.Load().Restoring && !c.Closed(shard)
}

// Locate says where a shard is.
func (c *Cluster) Locate(shard int) rpc.Location { return directory{c}.Locate(shard) }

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

// directory is the cluster as its calls see it.
type directory struct{ *Cluster }

func (d directory) Await(ctx context.Context) error { return d.await(ctx) }
func (d directory) Usable() error                   { return d.usable() }
func (d directory) SlotName(slot int) string        { return d.view.Load().slotName(slot) }

func (d directory) CheckSlot(slot int, target rpc.Target) error {
	return d.view.Load().checkSlot(slot, target)
}

func (d directory) Members() (ids []NodeID, names []string) {
	ids, names = []NodeID{d.id}, []string{d.Name()}
	for _, node := range d.view.Load().Nodes {
		if !node.Dead && node.ID != d.id {
			ids, names = append(ids, node.ID), append(names, node.name())
		}
	}
	return ids, names
}

func (d directory) Leader(slot int) NodeID { return NodeID(d.host.Leader(d.view.Load().group(slot))) }

func (d directory) Locate(slot int) rpc.Location {
	v, known := d.view.Load(), d.Leader(slot)
	return rpc.Location{Replicas: v.Place[slot], Held: v.held[slot], Leading: known == d.id, Leader: cmp.Or(known, NodeID(d.leaders[slot].id.Load()))}
}

func (d directory) NoteLeader(slot int, node NodeID) {
	if hint := &d.leaders[slot].id; NodeID(hint.Load()) != node {
		hint.Store(uint64(node))
	}
}

func (d directory) Paused(target rpc.Target) error {
	if d.view.Load().Restoring && target != rpc.MetaLeader {
		return errRestoring
	}
	return nil
}

func (d directory) Fit(slot int, target rpc.Target) error {
	switch {
	case target == rpc.AnyReplica && !d.HasReady(slot):
		return replica.ErrNotReady
	case (target == rpc.Leader || target == rpc.MetaLeader) && d.host.Lead(d.view.Load().group(slot)) == nil:
		return replica.ErrNotLeader
	}
	return nil
}
