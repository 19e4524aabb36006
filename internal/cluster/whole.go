package cluster

import (
	"cmp"
	"fmt"
)

// CheckWhole fails while a shard may lack repos that it had, unless the operator has accepted that.
func (c *Cluster) CheckWhole(shard int) error {
	r := c.Recovered(shard)
	if !r.Partial() {
		return nil
	}
	return fmt.Errorf("shard %d was recovered and is not whole (%s): `atmirror cluster recover` says more, and with --accept-partial goes on without the rest",
		shard, cmp.Or(r.Lacks, "it is fetching what it lost"))
}
