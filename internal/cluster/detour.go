package cluster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
)

// allowDetours lets this node reach a member through a third while the link between the two is broken.
func (c *Cluster) allowDetours() {
	c.pool.AllowDetours(&c.calls.Service, peer.Detours{
		Members: c.otherAddrs,
		Taken: func(to, via string) {
			c.log.Warn("a node cannot be reached directly, so its traffic goes through another: check the network between the two", "node", to, "via", via)
		},
	})
}

// otherAddrs includes the dead, which may be dead only to the controller. An empty node goes by its
// contacts: if it is the only way between the two nodes that must admit it, it has to carry their detours first.
func (c *Cluster) otherAddrs() (addrs []string) {
	v := c.view.Load()
	if v == nil {
		return slices.DeleteFunc(c.contacts(), func(addr string) bool { return addr == c.addr })
	}
	for _, m := range v.Nodes {
		if addr, _, err := (directory{c}).Reach(m.ID); err == nil && m.ID != c.id {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// detoured lists the members that this node reaches only through another, for its report.
func (c *Cluster) detoured(l *layout) (ids []NodeID) {
	for _, m := range l.Nodes {
		if addr, _, err := (directory{c}).Reach(m.ID); err == nil && c.pool.Detoured(addr) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// reaches reports whether one node could call another, directly or through a third, if some were gone.
func (p *picture) reaches(from, to NodeID, gone func(NodeID) bool) bool {
	direct := func(from, to NodeID) bool { return !slices.Contains(p.reports[from].Detoured, to) }
	return direct(from, to) || slices.ContainsFunc(p.Nodes, func(via member) bool {
		return p.up(via.ID) && !gone(via.ID) && !p.reports[via.ID].Fitness.Failing && direct(from, via.ID) && direct(via.ID, to)
	})
}

func (p *picture) detourProblems() (problems []string) {
	for _, m := range p.Nodes {
		if r := p.reports[m.ID]; r != nil && len(r.Detoured) > 0 {
			problems = append(problems, fmt.Sprintf("%s reaches %s only through another node: check the network between them", m.name(), strings.Join(p.names(r.Detoured...), ", ")))
		}
	}
	return problems
}
