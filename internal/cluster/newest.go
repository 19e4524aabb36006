package cluster

// A node that was down knows only the members of its time, and without a controller nobody briefs it. The later
// members know it, though, and greet it. So it greets back whoever has a newer layout, and a recovery, which
// decides from the layout who is asked for copies, waits for that. See journal/recover-from-the-newest.md.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// calledWithin is how soon a member is called by every other that lacks a controller, or else by the controller.
const calledWithin = lonelyAfter + helloTimeout + surveyTimeout + 2*greetEvery

// lineage is what a node knows of the layouts that it does not have.
type lineage struct {
	newer    atomic.Pointer[newerLayout]
	fetching atomic.Bool
	// apart is the layout of a recovery that was planned without knowledge of this node.
	apart atomic.Pointer[layout]
}

type newerLayout struct {
	version uint64
	addr    string
	heard   time.Time
}

// noteVersion fetches the layout of a member that has a newer one.
func (c *Cluster) noteVersion(cluster, addr string, version uint64) {
	if v := c.view.Load(); v == nil || cluster != v.Cluster || version <= v.Version || !c.running() || c.isApart(addr) {
		return
	}
	c.lineage.newer.Store(&newerLayout{version, addr, time.Now()})
	if c.lineage.fetching.CompareAndSwap(false, true) {
		c.busy.Go(func() {
			defer c.lineage.fetching.Store(false)
			c.adopt(c.greet(c.ctx, []string{addr})[0].Layout)
		})
	}
}

// surveyNewest surveys the members of the newest layout that any node within reach has.
func (c *Cluster) surveyNewest(ctx context.Context) (*picture, error) {
	syncx.Sleep(ctx, calledWithin-time.Since(c.startedAt))
	for began := time.Now(); ; syncx.Sleep(ctx, greetEvery) {
		_ = c.greetAgain(false) // It fails only for a stranger's answer.
		p := c.survey(ctx, c.view.Load().layout, noBriefing)
		for id, r := range p.reports {
			c.noteVersion(p.Cluster, p.member(id).Addr, r.Version)
		}
		newer := cmp.Or(c.lineage.newer.Load(), &newerLayout{})
		lacks := newer.version > p.Version && time.Since(newer.heard) < 2*calledWithin
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case !lacks && p.Version == c.view.Load().Version:
			return p, nil
		case lacks && time.Since(began) > 2*calledWithin:
			return nil, fmt.Errorf("%w: %s knows of a later change of the members, and %s cannot reach it: mend that, or switch it off", ErrRefused, newer.addr, c.Name())
		}
	}
}

func (l *layout) knows(id NodeID) bool { return l.member(id) != nil || slices.Contains(l.Removed, id) }

// overlooks reports whether a later layout comes from a recovery that neither asked this node for its copies nor
// removed it. They may be newer than what that went on from, and would be replaced if the node followed. So it stays
// with the others that were overlooked, or stops if there are none.
func (c *Cluster) overlooks(later, own *layout) bool {
	forked := false
	for shard, r := range later.Recovered {
		forked = forked || r.At > own.Version && r.At != own.Recovered[shard].At
	}
	if !forked || later.knows(c.id) || own.member(c.id) == nil {
		return false
	}
	var names []string
	for _, m := range later.Nodes {
		if m.Addr != "" {
			names = append(names, m.Addr)
		}
	}
	why := fmt.Errorf("`cluster recover` was run at %s without knowledge of this node, whose data may be newer: "+
		"keep one side, and empty the data directories of the other", strings.Join(names, ", "))
	if !slices.ContainsFunc(own.Nodes, func(m member) bool { return m.ID != c.id && !m.Dead && !later.knows(m.ID) }) {
		c.fail(why)
	} else if c.lineage.apart.Swap(later) == nil {
		c.log.Error("this node no longer talks to some members", "because", why)
	}
	return true
}

// isApart reports whether the node at an address has followed a recovery that overlooked this one.
func (c *Cluster) isApart(addr string) bool {
	l := c.lineage.apart.Load()
	return l != nil && slices.ContainsFunc(l.Nodes, func(m member) bool { return m.Addr == addr })
}

// checkLineage refuses calls to and from such a node. Its terms are so high that it would depose every leader.
func (c *Cluster) checkLineage(id NodeID) error {
	if l := c.lineage.apart.Load(); l != nil && l.member(id) != nil && !slices.Contains(l.Removed, id) {
		return fmt.Errorf("node %v has followed a recovery that did not know of %s", id, c.Name())
	}
	return nil
}
