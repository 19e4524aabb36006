package cluster

// Package fitness says when a node is unfit, and its replicas then hand over their leads by themselves.
// Here it also gives up its duties and its clients, is given no leads back, and is named in the status.

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/fitness"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrUnfit means that a node is half broken, and that others would serve its clients better.
var ErrUnfit = errors.New("this node is unfit")

// Fitness is this node's verdict on itself. It is cheap.
func (c *Cluster) Fitness() fitness.Verdict {
	if c.unreached.Load() && !within(&c.briefed, lonelyAfter) {
		return fitness.Verdict{Unfit: "the other nodes cannot reach its peer port", Failing: true}
	}
	if c.mute.Load() {
		return fitness.Verdict{Unfit: "it cannot reach the other nodes, although they reach it", Failing: true}
	}
	return c.host.Fitness()
}

// muteAfter leaves time to find a detour.
const muteAfter = 3 * time.Second

// watchOwnCalls finds out whether this node can call the controller or most of the members, which the controller's calls to it do not show.
func (c *Cluster) watchOwnCalls() {
	answers := func(addrs ...string) int {
		return len(slices.DeleteFunc(c.greet(c.ctx, addrs), func(g greeting) bool { return g.err != nil }))
	}
	var failing time.Time // since when
	for c.pool != nil && syncx.Sleep(c.ctx, 2*greetEvery) {
		controller := c.Locate(c.view.Load().metaSlot()).Leader
		addr, _, err := directory{c}.Reach(controller)
		if controller == c.id || !within(&c.briefed, muteAfter) || err == nil && answers(addr) > 0 || 2*(1+answers(c.otherAddrs()...)) > c.Size() {
			failing = time.Time{}
		} else if failing.IsZero() {
			failing = time.Now()
		}
		c.mute.Store(!failing.IsZero() && c.briefed.Load().Sub(failing) > muteAfter)
	}
}

// noteUnreached takes a survey that this node has made because the controller does not call. A node
// that hears no peer has none to compare itself with, but here it sees that the others work without it.
func (c *Cluster) noteUnreached(p *picture) {
	led, heard := false, false
	for _, g := range p.groups {
		if g != nil && g.Leader != c.id && g.has(c.id) {
			led, heard = true, heard || c.host.Live(uint64(g.Leader))
		}
	}
	c.unreached.Store(led && !heard)
}

func (c *Cluster) work() (waits fitness.Waits, coresFull bool) {
	if c.cfg.Waits != nil {
		waits = c.cfg.Waits()
	}
	return waits, c.coresInUse(0) >= fullBusy
}

// reluctance ranks nodes for leads and duties, which go to the lowest.
type reluctance int

const (
	eager reluctance = iota
	distant
	unfit
	absent // only in a roll call
)

func reluctanceOf(v fitness.Verdict) reluctance {
	switch {
	case v.Unfit != "":
		return unfit
	case v.Distant:
		return distant
	}
	return eager
}

// reluctance is that of a node that has answered.
func (p *picture) reluctance(id NodeID) reluctance { return reluctanceOf(p.reports[id].Fitness) }
