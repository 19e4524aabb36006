package cluster

import "slices"

// Living returns the zone of this node, and of each member that is expected to run:
// it has not been declared dead, nor been drained of all its shards.
func (c *Cluster) Living() map[NodeID]string {
	l, zones := c.view.Load(), map[NodeID]string{}
	for _, m := range l.Nodes {
		emptied := m.Draining && !slices.ContainsFunc(l.Place[:l.Shards], func(place []NodeID) bool { return slices.Contains(place, m.ID) })
		if !m.Dead && !emptied || m.ID == c.id {
			zones[m.ID] = m.Zone
		}
	}
	return zones
}
