package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	joinMethod  = "cluster.join"
	joinTimeout = 3 * time.Second

	// claimWait is how long a node listens before it founds a cluster or serves
	// alone. A cluster that has a member at its address calls sooner than that.
	claimWait = 750 * time.Millisecond
	// claimLife is how long such a call holds after its caller has ended, which may be for a restart.
	claimLife = 30 * time.Second
)

// notYet is a reason to keep waiting.
type notYet struct{ error }

// enter makes an empty node a member.
func (c *Cluster) enter(ctx context.Context, fresh bool) error {
	if c.pool == nil {
		return c.become(c.newCluster([]greeting{{hello: c.hello()}}), fresh)
	}
	began, logged := time.Now(), time.Now().Add(-8*time.Second)
	for {
		l, err := c.seek(ctx, time.Since(began) >= claimWait)
		if l != nil && err == nil {
			return c.become(l, fresh)
		}
		if _, ok := errors.AsType[notYet](err); !ok {
			return err
		}
		if time.Since(logged) > 10*time.Second {
			logged = time.Now()
			c.log.Warn("waiting to join or create a cluster", "because", err)
		}
		if !syncx.Sleep(ctx, time.Duration(20+5*len(c.cfg.Join))*time.Millisecond) {
			return fmt.Errorf("not yet a member of a cluster (%w): %w", err, ctx.Err())
		}
	}
}

// seek makes one attempt to join or found.
func (c *Cluster) seek(ctx context.Context, mayFound bool) (*layout, error) {
	greetings := c.greet(ctx, c.contacts())
	if err := c.vet(greetings); err != nil {
		return nil, err
	}
	members := slices.DeleteFunc(slices.Clone(greetings), func(g greeting) bool { return g.Layout == nil })
	if len(members) > 0 {
		return c.joinThrough(ctx, members)
	}
	if err := c.checkClaim(greetings); err != nil {
		return nil, err
	}
	if err := c.allEmpty(greetings); err != nil {
		return nil, err
	}
	slices.SortFunc(greetings, func(a, b greeting) int { return cmp.Compare(a.ID, b.ID) })
	greetings = slices.CompactFunc(greetings, func(a, b greeting) bool { return a.ID == b.ID })
	if !mayFound || greetings[0].ID != c.id {
		return nil, notYet{fmt.Errorf("%s is about to create it", greetings[0].at)}
	}
	// A node never goes back to being empty under one id, so if all say so again,
	// all were empty at one moment. This also tries the addresses that they advertise.
	var addrs []string
	for _, g := range greetings {
		addrs = append(addrs, g.Addr)
	}
	for i, g := range c.greet(ctx, addrs) {
		if g.err != nil || g.Boot != greetings[i].Boot || g.Cluster != "" || c.claim.Load() != nil {
			return nil, notYet{fmt.Errorf("the node listed as %s is not an empty node at %s, the address that it advertises", greetings[i].at, g.at)}
		}
	}
	return c.newCluster(greetings), nil
}

// checkClaim waits for a cluster that has called this node. It ceases to once no member has called for a while,
// and the last one that did is known to have ended. One that is only silent may be cut off.
func (c *Cluster) checkClaim(greetings []greeting) error {
	claim := c.claim.Load()
	if claim == nil {
		return nil
	}
	ended := slices.ContainsFunc(greetings, func(g greeting) bool {
		return g.at == claim.Addr && (g.err == nil && g.Cluster == "" || g.err != nil && strings.Contains(g.err.Error(), syscall.ECONNREFUSED.Error()))
	})
	if ended && time.Since(claim.at) > claimLife && c.claim.CompareAndSwap(claim, nil) {
		c.log.Warn("a cluster that had a member at this address has stopped, so this node no longer waits for it", "cluster", claim.Cluster)
		return nil
	}
	return notYet{fmt.Errorf("cluster %s has a member at this address, but %s does not answer now: if that cluster is gone for good, restart this node", claim.Cluster, claim.Addr)}
}

// allEmpty checks that the listed nodes, this one among them, can found a cluster together.
func (c *Cluster) allEmpty(greetings []greeting) error {
	listed, restores := false, map[NodeID]bool{}
	var shards, replicas int
	for _, g := range greetings {
		if g.err != nil {
			return notYet{fmt.Errorf("no listed node is a member, and a cluster is created only when all of them answer: %w", g.err)}
		}
		if !slices.Equal(g.Join, c.cfg.Join) {
			// Two overlapping lists could found two clusters.
			return notYet{fmt.Errorf("%s has --join %s, and this node has %s", g.at, strings.Join(g.Join, ","), strings.Join(c.cfg.Join, ","))}
		}
		if err := c.cfg.fits(g.Shards, g.Replicas, g.at); err != nil {
			return err
		}
		if g.Restore != "" {
			restores[g.ID] = true
		}
		shards, replicas = cmp.Or(shards, g.Shards), cmp.Or(replicas, g.Replicas)
		if cmp.Or(g.Shards, shards) != shards || cmp.Or(g.Replicas, replicas) != replicas {
			return notYet{errors.New("the listed nodes differ in their shard or replica counts")}
		}
		listed = listed || g.ID == c.id
	}
	if len(restores) > 1 {
		return errors.New("more than one node was given a backup to restore: give it to one")
	}
	if !listed {
		return notYet{errors.New("no listed node is a member, and this node is not listed, so it does not create one")}
	}
	return nil
}

func (c *Cluster) newCluster(founders []greeting) *layout {
	var nodes []member
	var shards, replicas int
	var restore string
	for _, g := range founders {
		nodes = append(nodes, member{ID: g.ID, Addr: g.Addr, Zone: g.Zone})
		shards, replicas, restore = cmp.Or(shards, g.Shards), cmp.Or(replicas, g.Replicas), cmp.Or(restore, g.Restore)
	}
	l := newLayout(strings.ToLower(rand.Text()[:16]), cmp.Or(shards, DefaultShards), cmp.Or(replicas, DefaultReplicas), nodes)
	l.Restoring, l.RestoredFrom = restore != "", restore
	l.Active = foundingVersion(founders)
	c.log.Info("creating a cluster", "cluster", l.Cluster, "nodes", len(nodes), "shards", l.Shards)
	return l
}

// joinThrough enters the cluster that the greeted nodes are members of.
func (c *Cluster) joinThrough(ctx context.Context, members []greeting) (*layout, error) {
	newest := slices.MaxFunc(members, func(a, b greeting) int { return cmp.Compare(a.Layout.Version, b.Layout.Version) })
	l := newest.Layout
	for _, g := range members {
		if g.Cluster != l.Cluster {
			return nil, fmt.Errorf("%s is in cluster %s, but %s is in cluster %s: list the nodes of one cluster", g.at, g.Cluster, newest.at, l.Cluster)
		}
	}
	if err := c.cfg.fits(l.Shards, l.Replicas, "the cluster at "+newest.at); err != nil {
		return nil, err
	}
	if c.cfg.Restore != nil && (!l.Restoring || !slices.Contains(l.Founders, c.id)) {
		return nil, fmt.Errorf("%s is a member of cluster %s, and a backup is restored only into empty nodes", newest.at, l.Cluster)
	}
	if l.member(c.id) != nil {
		return l, nil
	}
	seat := l.seatAt(c.addr)
	if c.vetJoin != nil {
		if err := c.vetJoin(ctx, newest.at); err != nil {
			return nil, err
		}
	}
	var err error
	for _, g := range members {
		switch l, err = c.askToJoin(ctx, g.at); {
		case err != nil:
		case l.member(c.id) != nil:
			return l, nil
		case seat != 0 && l.seatAt(c.addr) == seat:
			return newest.Layout, c.takeSeat(seat)
		default:
			err = fmt.Errorf("%s has an outdated list of members", g.at)
		}
	}
	return nil, notYet{fmt.Errorf("cluster %s has not admitted this node: %w", newest.Cluster, err)}
}

func (c *Cluster) askToJoin(ctx context.Context, addr string) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*joinTimeout)
	defer cancel()
	var l layout
	if err := c.calls.InvokeAt(ctx, addr, c.header(0), joinMethod, member{ID: c.id, Addr: c.addr}, &l); err != nil {
		return nil, err
	}
	return &l, nil
}

// serveJoin passes a stranger's request on to the controller.
func (c *Cluster) serveJoin(ctx context.Context, h peer.Header, m member) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if err := c.await(ctx); err != nil {
		return nil, err
	}
	if h.Cluster != "" && h.Cluster != c.ID() {
		return nil, fmt.Errorf("%s is in cluster %s, not in %s", c.addr, c.ID(), h.Cluster)
	}
	if l := c.view.Load().layout; h.Cluster == "" && l.seatAt(m.Addr) != 0 {
		return l, c.checkSeat(ctx, l.seatAt(m.Addr), m)
	}
	return c.request(ctx, change{Kind: changeJoin, Node: m.ID, Addr: m.Addr})
}

// become durably makes this node a member.
func (c *Cluster) become(l *layout, fresh bool) error {
	if err := c.checkProgram(l); err != nil {
		return err
	}
	// A founder that started before, and finds its cluster under way, may be an
	// old copy of a disk that has since voted. It leaves its replicas to their leaders.
	c.file.Founding = slices.Contains(l.Founders, c.id) && (fresh || l.Version == 1) && !c.host.Blank()
	c.file.Layout = l
	if err := c.file.write(c.cfg.FS, c.cfg.Dir); err != nil {
		return err
	}
	c.publish(l)
	return nil
}

// createGroups starts a founder's replicas.
func (c *Cluster) createGroups(l *layout) error {
	if !c.file.Founding {
		return nil
	}
	var slots []int
	founding := l.founding()
	for slot := range l.Place {
		// A restore brings its own shards.
		if slices.Contains(founding[slot], c.id) && (!l.Restoring || slot == l.metaSlot()) {
			slots = append(slots, slot)
		}
	}
	if err := errors.Join(syncx.Together(slots, func(slot int) error {
		var voters []uint64
		for _, id := range founding[slot] {
			voters = append(voters, uint64(id))
		}
		if err := c.host.Create(l.group(slot), voters); !errors.Is(err, replica.ErrExists) {
			return err
		}
		return nil
	})...); err != nil {
		return err
	}
	c.file.Founding = false
	return c.file.write(c.cfg.FS, c.cfg.Dir)
}
