package cluster

import (
	"slices"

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
