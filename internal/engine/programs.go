package engine

// While a program is rolled out, some nodes lack a live version of an app. They keep copies, but
// cannot lead. The cluster knows only which node has which versions, so what that means is worked out here.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/query"
)

// appsPatience keeps a shard that does not answer from holding up the cluster's status.
const appsPatience = time.Second

// ClusterStatus is the cluster's status, with what follows from the nodes' programs.
func (n *Node) ClusterStatus(ctx context.Context) (cluster.Status, error) {
	status, _, err := n.statusOfPrograms(ctx)
	return status, err
}

// SafeToRestart says why this node should not be stopped now, or returns nil.
func (n *Node) SafeToRestart(ctx context.Context) error {
	if err := cmp.Or(n.Ready(), n.cluster.SafeToRestart(ctx)); err != nil || len(n.cfg.Apps) == 0 {
		return err
	}
	status, alone, err := n.statusOfPrograms(ctx)
	if shards := alone[status.Node]; shards > 0 {
		return fmt.Errorf("only this node has the apps to lead %d shards: restart another with its program first, or to go back restart this one anyway, and they wait until it returns", shards)
	}
	return err
}

// statusOfPrograms also counts, by node, the shards that no other of their voters could lead.
func (n *Node) statusOfPrograms(ctx context.Context) (_ cluster.Status, alone map[string]int, err error) {
	status, err := n.cluster.Status(ctx)
	up := slices.DeleteFunc(slices.Clone(status.Nodes), func(m cluster.NodeStatus) bool { return m.Health == nil })
	if err != nil || !slices.ContainsFunc(up, func(m cluster.NodeStatus) bool { return !slices.Equal(m.Apps, up[0].Apps) }) {
		return status, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, appsPatience)
	defer cancel()
	versions, err := n.Apps(ctx)
	if err != nil {
		status.Problems = append(status.Problems, "the nodes have different apps, and it is not known which of them can lead")
		return status, nil, nil
	}
	zoneOfAble := map[string]string{}
	for i, m := range status.Nodes {
		if m.Health == nil {
			continue
		} else if status.Nodes[i].Lacks = lackedBy(m, versions); status.Nodes[i].Lacks == nil {
			zoneOfAble[m.Name] = m.Zone
		}
	}
	alone, inOneZone := map[string]int{}, map[string]int{}
	for _, s := range status.Shards {
		able := slices.DeleteFunc(slices.Clone(s.Voters), func(name string) bool { _, is := zoneOfAble[name]; return !is })
		if len(able) == 0 || len(able) == len(s.Voters) {
			continue
		} else if len(able) == 1 {
			alone[able[0]]++
		}
		if zone := zoneOfAble[able[0]]; !slices.ContainsFunc(able, func(name string) bool { return zoneOfAble[name] != zone }) {
			inOneZone[zone]++
		}
	}
	for i, m := range status.Nodes {
		status.Nodes[i].Needed = max(m.Needed, alone[m.Name])
	}
	for i, z := range status.Zones {
		status.Zones[i].Stops = max(z.Stops, inOneZone[z.Name])
	}
	return status, alone, nil
}

// lackedBy names the live versions that a member has not, and has no newer or complete one in place of.
func lackedBy(m cluster.NodeStatus, versions []query.AppVersion) (lacked []string) {
	for _, live := range versions {
		standsIn := func(own int) bool {
			return own >= live.Version || slices.ContainsFunc(versions, func(v query.AppVersion) bool {
				return v.Name == live.Name && v.Version == own && !v.Loading
			})
		}
		if live.Live && !slices.ContainsFunc(versionsOf(m, live.Name), standsIn) {
			lacked = append(lacked, fmt.Sprintf("version %d of app %s", live.Version, live.Name))
		}
	}
	return lacked
}
