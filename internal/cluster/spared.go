package cluster

import "time"

// Spared reports whether this node should leave to others all that they can do: it is unfit, or has been relieved of leads.
func (c *Cluster) Spared() bool {
	c.gauge.mu.Lock()
	relieved := time.Now().Before(c.gauge.calmAt)
	c.gauge.mu.Unlock()
	return relieved || c.Fitness().Unfit != ""
}
