package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const trustPoll = 20 * time.Millisecond

// ErrLeaderless means that a node serves all that any node could: some shards have stopped for the whole cluster.
var ErrLeaderless = errors.New("shards have no leader")

// Ready returns nil if this node knows a leader for every shard, and each replica that it started
// with has caught up and votes again, or has been replaced. Otherwise
// it says what is missing. It overlooks a failover of the usual length, as calls do, and replicas that arrive later.
func (c *Cluster) Ready() error {
	if err := c.usable(); err != nil {
		return err
	}
	l := c.view.Load()
	if l.Restoring {
		return errRestoring
	} else if c.stopping.Load() {
		return errors.New("this node is stopping")
	}
	if err := c.whyNotAlone(); err != nil {
		return err
	} else if c.outOfTouch() {
		return errors.New("this node is out of touch with most of its cluster")
	} else if v := c.Fitness(); v.Failing {
		return fmt.Errorf("%w: %s", ErrUnfit, v.Unfit)
	}
	missing := 0
	for shard := range l.Shards {
		if !c.Led(shard) {
			missing++
		}
	}
	// Others could do no better for a group that has stopped, so it is no reason to turn clients away.
	stopped := missing < l.Shards && time.Since(c.startedAt) > hintLife && within(&c.inTouch, hintLife)
	behind := slices.DeleteFunc(slices.Clone(*c.untrusted.Load()), func(slot int) bool { return stopped && !c.Led(slot) })
	switch {
	case len(behind) > 0:
		return c.whyBehind(behind)
	case missing == 0:
		return nil
	case stopped:
		return fmt.Errorf("%d of %d %w", missing, l.Shards, ErrLeaderless)
	}
	return fmt.Errorf("%d of %d shards have no leader that this node knows of", missing, l.Shards)
}

func (c *Cluster) whyBehind(slots []int) error {
	l := c.view.Load()
	var awaited []string
	for _, slot := range slots {
		s, _ := c.host.Status(l.group(slot))
		awaited = append(awaited, l.names(nodeIDs(s.WaitingFor)...)...)
	}
	if slices.Sort(awaited); len(awaited) > 0 {
		return fmt.Errorf("%d of this node's replicas do not vote until they hear from %s", len(slots), strings.Join(slices.Compact(awaited), ", "))
	}
	return fmt.Errorf("%d of this node's replicas are still catching up, or being rebuilt elsewhere", len(slots))
}

// CanServe is Ready, but passes while some shards have stopped for the whole cluster.
func (c *Cluster) CanServe() error {
	if err := c.Ready(); !errors.Is(err, ErrLeaderless) {
		return err
	}
	return nil
}

// Led reports whether this node has heard of a shard's leader lately. The shard may have one even if not.
func (c *Cluster) Led(shard int) bool {
	return c.host.Leader(c.view.Load().group(shard)) != 0 || within(&c.leaders[shard].seen, hintLife)
}

// startedWith lists the slots whose groups may count on this node.
func (c *Cluster) startedWith() (slots []int) {
	for slot, held := range c.view.Load().held {
		if _, here := c.host.Status(c.view.Load().group(slot)); held || here {
			slots = append(slots, slot)
		}
	}
	return slots
}

// outOfTouch reports whether the node has been cut off for so long that it is far behind, or may have lost its votes.
func (c *Cluster) outOfTouch() bool {
	away := replica.AwayTicks * cmp.Or(c.cfg.Tick, replica.DefaultTick) * 9 / 10
	return c.inTouch.Load() != nil && c.Size() > 1 && !within(&c.inTouch, min(away, c.cfg.DeadAfter))
}

func (c *Cluster) noteContact() {
	if c.outOfTouch() {
		c.distrust()
	}
	c.inTouch.Store(new(time.Now()))
}

// distrust keeps the node from being ready until it has seen that its votes are still there, or back.
func (c *Cluster) distrust() {
	c.untrusted.Store(new(c.startedWith()))
	c.distrusted.Raise()
}

// awaitTrust strikes slots off c.untrusted, which is filled at the start and whenever the node is taken for dead.
func (c *Cluster) awaitTrust() {
	for {
		slots := c.untrusted.Load()
		if len(*slots) == 0 && !c.distrusted.Wait(c.ctx) || !syncx.Sleep(c.ctx, trustPoll) {
			return
		}
		var left []int
		for i, restored := range syncx.Together(*slots, c.restored) {
			if !restored {
				left = append(left, (*slots)[i])
			}
		}
		c.untrusted.CompareAndSwap(slots, &left)
	}
}

// restored reports whether this node votes in a slot's group again, or another does in its place: only then is its
// replica dropped. A missing membership replica is not waited for: only a controller can send it, and shards serve without one.
func (c *Cluster) restored(slot int) bool {
	v := c.view.Load()
	votes := func() bool {
		s, _ := c.host.Status(v.group(slot))
		return s.Trusted && !s.Changing && slices.Contains(s.Voters, uint64(c.id))
	}
	if _, here := c.host.Status(v.group(slot)); !here {
		return !v.held[slot] || slot == v.metaSlot()
	}
	// A replica that was cut off does not know that it has lost its vote.
	ctx, cancel := context.WithTimeout(c.ctx, surveyTimeout)
	defer cancel()
	return !v.dead(c.id) && votes() && c.host.Confirm(ctx, v.group(slot)) == nil && votes()
}
