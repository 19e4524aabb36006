package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/replica"
)

// Trust is the outcome of [Cluster.TrustDisks], with nodes by name.
type Trust struct {
	Trusted   []string `json:"trusted"`
	Unreached []string `json:"unreached"`
}

// TrustDisks has every node that is up, and whose replicas wait for their peers, go on without the silent ones.
// If such a node's disk is an old copy, acknowledged writes may be lost.
func (c *Cluster) TrustDisks(ctx context.Context) (Trust, error) {
	t := Trust{Trusted: []string{}, Unreached: []string{}}
	if err := c.usable(); err != nil {
		return t, err
	}
	p := c.survey(ctx, c.view.Load().layout, noBriefing)
	up := []NodeID{c.id}
	for _, m := range p.Nodes {
		switch {
		case m.ID == c.id:
		case p.reports[m.ID] != nil:
			up = append(up, m.ID)
		default:
			t.Unreached = append(t.Unreached, m.name())
		}
	}
	var errs []error
	for i, result := range c.own.trust.CallEach(ctx, up, nothing) {
		if name := p.names(up[i])[0]; result.Err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, result.Err))
		} else if result.Resp {
			t.Trusted = append(t.Trusted, name)
		}
	}
	slices.Sort(t.Trusted)
	slices.Sort(t.Unreached)
	return t, errors.Join(errs...)
}

func (c *Cluster) serveTrust(ctx context.Context, _ struct{}) (trusted bool, err error) {
	if all := c.host.Statuses(); len(all) > 0 && !slices.ContainsFunc(all, func(s replica.Status) bool { return !s.Trusted }) {
		return false, nil
	}
	// This node may be lost as soon as its vote has done the harm, so every node in reach keeps a note of the trust.
	witnesses := []NodeID{c.id}
	if c.sealing() {
		witnesses = append(witnesses, without(slices.Collect(maps.Keys(c.survey(ctx, c.view.Load().layout, noBriefing).reports)), c.id)...)
	}
	for i, result := range c.own.noteTrust.CallEach(ctx, witnesses, nothing) {
		if result.Err != nil {
			return false, fmt.Errorf("%s: %w", c.view.Load().names(witnesses[i])[0], result.Err)
		}
	}
	c.strangers.Store(nil)
	c.host.TrustDisk()
	return true, nil
}

func (c *Cluster) serveNoteTrust(context.Context, struct{}) (_ struct{}, err error) {
	if c.cfg.OnTrust != nil {
		err = c.cfg.OnTrust()
	}
	return struct{}{}, err
}

// Withhold closes one of this node's shards to reads if it has no leader, since the next may lack some orders. It returns nil otherwise.
func (c *Cluster) Withhold(shard int) (open func()) {
	if !c.Holds(shard) || c.host.Leader(uint16(shard)) != 0 {
		return nil
	}
	holder := new(int)
	c.withheld.Store(shard, holder)
	return func() { c.withheld.CompareAndDelete(shard, holder) }
}

// Closed reports whether a shard takes orders, and answers no read on this node.
func (c *Cluster) Closed(shard int) bool {
	_, withheld := c.withheld.Load(shard)
	return withheld || c.Recovered(shard).Closed
}
