package cluster

// Living returns the zone of each member that has not been declared dead, and of this node.
func (c *Cluster) Living() map[NodeID]string {
	zones := map[NodeID]string{}
	for _, m := range c.view.Load().Nodes {
		if !m.Dead || m.ID == c.id {
			zones[m.ID] = m.Zone
		}
	}
	return zones
}
