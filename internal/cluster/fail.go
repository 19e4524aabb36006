package cluster

// Fail stops a node whose settings have turned out to be wrong. Err then gives the reason.
func (c *Cluster) Fail(why error) { c.fail(why) }
