package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	helloMethod  = "cluster.hello"
	helloTimeout = time.Second
)

// hello is how a node describes itself to any holder of the secret. It is both
// the request and the answer.
type hello struct {
	// Format and Newest are the ends of [Cluster.Versions].
	Format, Newest int

	ID      NodeID
	Addr    string
	Boot    string
	Cluster string // empty for an empty node
	Version uint64
	Apps    []string
	Running bool // past the checks of Start
	// Run is the sender's own, and Yours, in an answer, the highest that it knows of the caller.
	Run, Yours replica.Incarnation
	// Layout comes in an answer to a node that lacks it.
	Layout *layout `cbor:",omitempty"`

	// What an empty node would found.
	Join             []string `cbor:",omitempty"`
	Zone             string   `cbor:",omitempty"`
	Shards, Replicas int      `cbor:",omitempty"`
	Restore          string   `cbor:",omitempty"` // the cluster whose backup it has
	RestoreVersion   int      `cbor:",omitempty"` // and the version of that
}

func (h hello) versions() version.Range {
	return version.Range{Oldest: h.Format, Newest: max(h.Format, h.Newest)}
}

func (c *Cluster) hello() hello {
	mine := c.Versions()
	h := hello{Format: mine.Oldest, Newest: mine.Newest, ID: c.Node(), Addr: c.addr, Boot: c.boot, Running: c.running(), Apps: c.appsAt(mine.Oldest), Run: c.host.Incarnation(uint64(c.Node()))}
	if v := c.view.Load(); v != nil {
		h.Cluster, h.Version = v.Cluster, v.Version
	} else {
		h.Join, h.Zone, h.Shards, h.Replicas = c.cfg.Join, c.cfg.Zone, c.cfg.Shards, c.cfg.Replicas
		if c.cfg.Restore != nil {
			h.Restore, h.RestoreVersion = c.cfg.Restore.Cluster, c.cfg.Restore.Version
		}
	}
	return h
}

func (c *Cluster) serveHello(_ context.Context, from peer.Header, caller hello) (hello, error) {
	c.noteClaim(from)
	c.notePeer(caller)
	c.noteVersion(caller.Cluster, caller.Addr, caller.Version)
	h := c.hello()
	if caller.ID != h.ID {
		h.Yours = c.host.Incarnation(uint64(caller.ID))
	}
	if h.Cluster != "" && (caller.Cluster == "" || caller.Cluster == h.Cluster && caller.Version < h.Version) {
		h.Layout = c.view.Load().layout
	}
	return h, nil
}

// foreignCall is the latest call from a cluster that this node was not in.
type foreignCall struct {
	peer.Header
	at time.Time
}

// noteClaim records that another cluster expects a member at this address. That
// leads an empty node home, and exposes a wiped one that has founded a cluster
// of its own because its peers were out of reach.
func (c *Cluster) noteClaim(h peer.Header) {
	v := c.view.Load()
	if h.To == 0 || h.Cluster == "" || v != nil && v.Cluster == h.Cluster {
		return
	}
	c.claim.Store(&foreignCall{h, time.Now()})
	if v != nil && len(v.Nodes) == 1 && v.RestoredFrom != h.Cluster {
		c.fail(fmt.Errorf("cluster %s has a member at this address, as %s says, but %s holds a separate cluster of one (%s): "+
			"if this node was wiped, empty that directory and start it with --join %[2]s", h.Cluster, h.Addr, c.cfg.Dir, v.Cluster))
	}
}

// notePeer learns what cannot wait for the controller: a node's apps, which
// matter at the first election, and its new address, since changing the layout
// may need its vote.
func (c *Cluster) notePeer(h hello) {
	if !c.Versions().Meets(h.versions()) {
		return
	}
	c.ahead.Store(h.ID, ahead(h.Apps, c.appsAt(h.Format))) // To hear of a raise first is not to be ahead.
	v := c.view.Load()
	if v == nil || h.Cluster != v.Cluster || !h.Running {
		return
	}
	c.host.Pin(uint64(c.id), h.Yours)
	if h.ID == c.id && c.running() {
		c.host.Pin(uint64(c.id), h.Run)
	}
	if h.ID == c.id || h.Run.Before(c.host.Incarnation(uint64(h.ID))) {
		return // A run that is shut out must not draw its successor's traffic.
	}
	if m := v.member(h.ID); m != nil && m.Addr == h.Addr {
		c.moved.Delete(h.ID)
	} else {
		c.moved.Store(h.ID, h.Addr)
	}
}

// greeting is the outcome of saying hello at one address.
type greeting struct {
	hello
	at  string
	err error
}

// greet says hello at every address at once.
func (c *Cluster) greet(ctx context.Context, addrs []string) []greeting {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout+time.Duration(len(addrs))*20*time.Millisecond)
	defer cancel()
	me := c.hello()
	expected := map[string]NodeID{}
	if me.Running {
		for _, m := range c.view.Load().Nodes {
			expected[m.Addr] = m.ID
		}
	}
	return syncx.Together(addrs, func(addr string) greeting {
		g := greeting{at: addr}
		g.err = c.calls.InvokeAt(ctx, addr, c.header(expected[addr]), helloMethod, me, &g.hello)
		if g.err == nil {
			c.notePeer(g.hello)
		} else if errors.Is(g.err, context.DeadlineExceeded) {
			g.err = fmt.Errorf("%s is %w: %w", addr, peer.ErrUnreachable, peer.ErrSilent)
		}
		return g
	})
}

// contacts are the addresses worth greeting.
func (c *Cluster) contacts() []string {
	addrs := slices.Clone(c.cfg.Join)
	if v := c.view.Load(); v != nil {
		for _, m := range v.Nodes {
			if m.Addr != "" {
				addrs = append(addrs, m.Addr)
			}
		}
	} else if claim := c.claim.Load(); claim != nil {
		addrs = append(addrs, claim.Addr)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// vet finds the mistakes that waiting cannot mend.
func (c *Cluster) vet(greetings []greeting) error {
	var wrongSecret error
	others, wrong := 0, 0
	for _, g := range greetings {
		switch {
		case g.Boot == c.boot || g.at == c.addr:
			continue
		case errors.Is(g.err, peer.ErrWrongSecret):
			wrong, wrongSecret = wrong+1, g.err
		case g.ID == c.id:
			return fmt.Errorf("%s is a copy of the data directory of the node that runs at %s: start a new node on an empty one", c.cfg.Dir, g.at)
		case g.runsTooOld() && c.file.Format < version.Oldest:
			return runsTooOld(g.at)
		case g.err == nil && !c.outdated(g.versions()):
			if err := c.checkPeer(g.at, g.versions()); err != nil {
				return err
			}
		}
		others++
	}
	if wrong > 0 && wrong == others { // otherwise the fault may be theirs
		return wrongSecret
	}
	return nil
}
