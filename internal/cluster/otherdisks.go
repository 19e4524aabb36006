package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/diskspace"
)

// diskPatience is short, since a repo is frozen while its leader asks.
const diskPatience = 300 * time.Millisecond

// OtherDisks asks the other nodes that have a shard for their free space. It leaves out those that do not answer at once.
func (c *Cluster) OtherDisks(ctx context.Context, shard int) (disks []diskspace.Other) {
	ctx, cancel := context.WithTimeout(ctx, diskPatience)
	defer cancel()
	v := c.view.Load()
	var ids []NodeID
	var names []string
	for _, m := range v.Nodes {
		if m.ID != c.id && slices.Contains(v.Place[shard], m.ID) {
			ids, names = append(ids, m.ID), append(names, m.name())
		}
	}
	for i, result := range c.own.survey.CallEach(ctx, ids, func(NodeID) *briefing { return nil }) {
		if r := result.Resp; result.Err == nil && r.Space.Spare < int64(r.Health.FreeBytes) { // Some disks do not tell their size.
			free := int64(r.Health.FreeBytes)
			disks = append(disks, diskspace.Other{Node: names[i], Free: free, Reserve: free - r.Space.Spare, Full: r.Health.DiskFull})
		}
	}
	return disks
}
