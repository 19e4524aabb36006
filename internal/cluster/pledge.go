package cluster

// A cluster that has shrunk to one node can grow again at its old addresses, and no copy of the disk from before shows that.
// So the last node pledges, in a file, to let nobody else vote until its machine has been up for a few seconds more.
// A start on the same boot of that machine before then knows that the cluster has not grown, whichever copy of the file it reads.
// The pledge is kept and read by one clock, which never goes back, so that clock's rate does not matter.

import (
	"context"
	"encoding/json"
	"io"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	pledgeName = "alone.json"
	pledgeLife = 15 * time.Second
)

// Uptime is a moment in one boot of one machine. Boot is empty if the system does not name its boots.
type Uptime struct {
	Boot string        `json:"boot"`
	For  time.Duration `json:"for"`
}

func (u Uptime) before(other Uptime) bool {
	return u.Boot != "" && u.Boot == other.Boot && u.For < other.For
}

// simulatedUptime is that of a machine on a simulated network, whose time may be virtual.
func simulatedUptime() Uptime { return Uptime{"simulated", time.Since(time.Unix(0, 0))} }

type pledge struct {
	mu    syncx.LongMutex
	until time.Duration // of this machine's uptime
	// heldAtStart is set if the disk had a pledge that was still in force.
	heldAtStart bool
}

// readPledge takes over the pledge of an earlier run, which may be later than the one on this disk.
func (c *Cluster) readPledge() {
	f, err := c.cfg.FS.Open(c.cfg.FS.PathJoin(c.cfg.Dir, raftDir, pledgeName))
	if err != nil {
		return
	}
	defer f.Close()
	var end Uptime
	err = json.NewDecoder(io.LimitReader(f, 1024)).Decode(&end)
	now := c.cfg.Uptime()
	c.pledge.until = now.For + pledgeLife
	c.pledge.heldAtStart = err == nil && now.before(end) && end.For <= c.pledge.until && !c.copied()
}

// keepPledge renews the pledge while a restart would wait without one.
func (c *Cluster) keepPledge() {
	for warned := false; c.pool != nil; {
		v := c.view.Load()
		gone := c.renewPledge()
		if gone != nil && !warned {
			c.log.Warn("this is the last node: take the others out of its --join, or it will wait for them after a reboot or a long stop", "others", gone)
		}
		warned = gone != nil
		select {
		case <-time.After(pledgeLife / 10):
		case <-v.replaced:
		case <-c.ctx.Done():
			return
		}
	}
}

// renewPledge returns the addresses that make one necessary.
func (c *Cluster) renewPledge() (gone []string) {
	c.pledge.mu.Lock()
	defer c.pledge.mu.Unlock()
	fsys, dir, now := c.cfg.FS, c.cfg.FS.PathJoin(c.cfg.Dir, raftDir), c.cfg.Uptime()
	if gone = c.formerPeers(); gone != nil && now.Boot != "" && !c.mayHaveGrown() {
		c.pledge.until = now.For + pledgeLife
		if err := replica.WriteJSON(fsys, dir, pledgeName, Uptime{now.Boot, c.pledge.until}); err != nil {
			c.log.Debug("cannot note that this node is alone", "err", err)
		}
	} else if c.pledge.until != 0 && now.For >= c.pledge.until && fsys.RemoveAll(fsys.PathJoin(dir, pledgeName)) == nil {
		c.pledge.until = 0
	}
	return gone
}

// formerPeers lists the addresses in --join whose members are dead, leaving or removed, if that is true of all other members.
func (c *Cluster) formerPeers() (addrs []string) {
	l := c.view.Load()
	if slices.ContainsFunc(l.Nodes, func(m member) bool { return m.ID != c.id && !m.Dead && !m.Leaving }) {
		return nil
	}
	for _, addr := range c.cfg.Join {
		if addr != c.addr && l.hasMet(addr) {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// awaitPledge returns once this node may give another a vote.
func (c *Cluster) awaitPledge(ctx context.Context) error {
	for {
		c.pledge.mu.Lock()
		inForce := c.pledge.until != 0 && c.cfg.Uptime().For < c.pledge.until
		c.pledge.mu.Unlock()
		if !inForce || !syncx.Sleep(ctx, greetEvery) {
			return ctx.Err()
		}
	}
}
