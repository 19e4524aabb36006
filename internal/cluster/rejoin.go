package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// lonelyAfter is how long a member goes unsurveyed before it greets the others itself.
	lonelyAfter = time.Second
	greetEvery  = 250 * time.Millisecond
	// answerWait is how long a restarted node gives silent addresses that matter.
	answerWait = 8 * time.Second
)

// rejoin checks a member's disk against the nodes that are up, without needing
// any. It returns those that answered.
func (c *Cluster) rejoin(ctx context.Context) (witnesses []uint64, err error) {
	if c.pool == nil {
		return nil, nil
	}
	c.readPledge()
	if me := c.view.Load().member(c.id); me != nil && me.Addr != c.addr {
		c.host.NoteMoved()
	}
	if len(c.view.Load().Nodes) == 1 {
		syncx.Sleep(ctx, claimWait)
	}
	greetings := c.greet(ctx, c.contacts())
	for began := time.Now(); c.awaitsAnswer(greetings) && time.Since(began) < answerWait && syncx.Sleep(ctx, greetEvery); {
		greetings = c.greet(ctx, c.contacts())
	}
	if err := c.vet(greetings); err != nil {
		return nil, err
	}
	var foreign *greeting
	for _, g := range greetings {
		switch {
		case g.Cluster == "" || g.ID == c.id:
		case g.Cluster != c.ID():
			foreign = &g
		default:
			c.adopt(g.Layout)
			witnesses = append(witnesses, uint64(g.ID))
		}
	}
	if foreign != nil && len(witnesses) == 0 {
		return nil, fmt.Errorf("%s holds data of cluster %s, but %s is in cluster %s: correct --data or --join, or join that cluster with another, empty directory",
			c.cfg.Dir, c.ID(), foreign.at, foreign.Cluster)
	}
	c.noteStrangers(greetings)
	return witnesses, ctx.Err()
}

// awaitsAnswer reports whether an address that neither answers nor refuses may only be slow,
// and could expose a mistake: it is where this node was before, and its original may still
// run there, or no other node has answered, so that there is nothing to serve with anyway.
func (c *Cluster) awaitsAnswer(greetings []greeting) bool {
	me := c.view.Load().member(c.id)
	answered := slices.ContainsFunc(greetings, func(g greeting) bool { return g.err == nil && g.Boot != c.boot })
	return slices.ContainsFunc(greetings, func(g greeting) bool {
		return errors.Is(g.err, peer.ErrSilent) && g.at != c.addr && (!answered || me != nil && g.at == me.Addr)
	})
}

// stayInTouch acts when the controller does not call: it may be gone, or know
// this node by another address, or not at all. The greetings fetch a newer
// layout and tell a wiped member that its cluster exists, and a survey of its
// own keeps this node ready.
func (c *Cluster) stayInTouch() {
	var logged time.Time
	for c.pool != nil {
		v := c.view.Load()
		me := v.member(c.id)
		misplaced := me == nil || me.Addr != c.addr
		if misplaced || c.mayHaveGrown() || !within(&c.briefed, lonelyAfter) {
			if err := c.greetAgain(misplaced); err != nil && time.Since(logged) > time.Minute && c.Err() == nil {
				logged = time.Now()
				c.log.Warn("out of touch with the cluster", "err", err)
			}
			p := c.survey(c.ctx, v.layout, noBriefing)
			c.learnLeaders(p.leaders())
			c.noteUnreached(p)
			if 2*len(p.reports) >= len(p.Nodes) {
				c.noteContact()
			}
		}
		if !syncx.Sleep(c.ctx, greetEvery+time.Duration(len(v.Nodes))*10*time.Millisecond) {
			return
		}
	}
}

func (c *Cluster) greetAgain(misplaced bool) (err error) {
	var ours []string
	greetings := c.greet(c.ctx, c.contacts())
	for _, g := range greetings {
		if g.Cluster == c.ID() {
			c.adopt(g.Layout)
			ours = append(ours, g.at)
		} else if g.Cluster != "" {
			err = fmt.Errorf("%s is in cluster %s, and this node in %s", g.at, g.Cluster, c.ID())
		}
	}
	if c.meetStrangers(greetings); !misplaced {
		return err
	}
	for _, addr := range append(ours, c.addr) {
		var l *layout
		if l, err = c.askToJoin(c.ctx, addr); err == nil {
			c.adopt(l)
			break
		}
	}
	return err
}
