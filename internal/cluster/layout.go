package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
)

// NodeID names a data directory, and each empty one that takes its seat (seat.go).
type NodeID = rpc.NodeID

// member is one node's row in the layout.
type member struct {
	ID NodeID `json:"id"`
	// Addr is empty for a lone node, and for one whose address a new disk has taken.
	Addr string `json:"addr,omitempty"`
	// Zone is what the node last said of itself.
	Zone string `json:"zone,omitempty"`
	// Draining is the operator's wish that it lead nothing, and hold only the
	// replicas that no other node can take. Leaving adds that it give up even
	// those, and then be removed.
	Draining bool `json:"draining,omitempty"`
	Leaving  bool `json:"leaving,omitempty"`
	// Dead is the controller's verdict. It is lifted when the node answers.
	Dead bool `json:"dead,omitempty"`
	// Expected adds that it went with its whole zone, so that its replicas are not rebuilt elsewhere.
	Expected bool `json:"expected,omitempty"`
	// Outlived is set by programs of version 6 only. The checksum of the node's file covers it.
	Outlived bool `json:"outlived,omitempty"`
}

func (m member) name() string {
	if m.Addr == "" && m.Dead {
		return m.ID.String()
	}
	return cmp.Or(m.Addr, "local")
}

// layout is the state of the meta group. A published one is never modified.
type layout struct {
	Cluster string `json:"cluster"`
	// Version is 1 as the founders agreed it, and rises with each committed change.
	Version  uint64 `json:"version"`
	Shards   int    `json:"shards"`
	Replicas int    `json:"replicas"`
	// Active and Required are cluster versions (versions.go). A layout of format 3 or earlier has neither.
	Active   int `json:"active,omitempty"`
	Required int `json:"required,omitempty"`
	// Restoring keeps the cluster from serving until a backup is wholly loaded.
	Restoring bool `json:"restoring,omitempty"`
	// RestoredFrom is the cluster that the backup was of. Its survivors have no claim on these addresses.
	RestoredFrom string `json:"restoredFrom,omitempty"`
	// Rewound is set as Restoring ends. See [Cluster.Rewound].
	Rewound time.Duration `json:"rewound,omitempty"`
	// AwaitsList is set then too, until the restore's list of exclusions has been carried out.
	AwaitsList bool `json:"awaitsList,omitempty"`
	// Origin is set then too. See [Cluster.Origin].
	Origin string `json:"origin,omitempty"`
	// Present is set while AwaitsList is, if the backup's shards disagree. See [Restore].
	Present string `json:"present,omitempty"`
	// Recovered is by shard, and is copied before any change.
	Recovered map[int]Recovered `json:"recovered,omitempty"`

	Founders  []NodeID `json:"founders"`
	FoundedIn zoning   `json:"foundedIn,omitempty"` // their zones at that time
	Nodes     []member `json:"nodes"`
	Removed   []NodeID `json:"removed,omitempty"` // never admitted again
	// Barred has the addresses of removed nodes. No new node joins at one before the operator resumes it.
	Barred []string `json:"barred,omitempty"`
	// Place is where each group should be. It is indexed by slot: the shards, then the meta group.
	Place [][]NodeID `json:"place"`
}

func (l *layout) metaSlot() int { return l.Shards }

func (l *layout) group(slot int) uint16 {
	if slot == l.metaSlot() {
		return replica.MetaGroup
	}
	return uint16(slot)
}

func (l *layout) slot(group uint16) int { return min(int(group), l.metaSlot()) }

// member returns nil for a stranger.
func (l *layout) member(id NodeID) *member {
	for i := range l.Nodes {
		if l.Nodes[i].ID == id {
			return &l.Nodes[i]
		}
	}
	return nil
}

func (l *layout) dead(id NodeID) bool {
	m := l.member(id)
	return m == nil || m.Dead
}

func (l *layout) leaving(id NodeID) bool {
	m := l.member(id)
	return m == nil || m.Leaving
}

// copies is how many replicas slot should have, given so many nodes. The meta
// group takes five where it can, so that two lost nodes do not stop repairs.
func (l *layout) copies(slot, nodes int) int {
	switch {
	case slot != l.metaSlot():
		return min(l.Replicas, nodes)
	case nodes >= 5:
		return 5
	}
	return min(3, nodes)
}

func (l *layout) unbar(addr string) {
	if i := slices.Index(l.Barred, addr); i >= 0 {
		l.Barred = slices.Delete(l.Barred, i, i+1)
	}
}

func (l *layout) clone() *layout {
	next := *l
	next.Nodes, next.Removed, next.Place = slices.Clone(l.Nodes), slices.Clone(l.Removed), slices.Clone(l.Place)
	next.Barred = slices.Clone(l.Barred)
	for slot := range next.Place {
		next.Place[slot] = slices.Clone(next.Place[slot])
	}
	return &next
}

// founding is where each slot starts, with its first leader first. Without zones, neighbours on
// a ring share groups, so a node talks Raft to few others however many there are.
func (l *layout) founding() (places [][]NodeID) {
	if len(l.FoundedIn) > 0 {
		return l.foundingInZones()
	}
	for slot := range l.Shards + 1 {
		places = append(places, slices.Clone(l.ring(slot)[:l.copies(slot, len(l.Founders))]))
	}
	return places
}

// ring lists the founders, beginning with the one whose turn a slot is.
func (l *layout) ring(slot int) []NodeID {
	first := slot * len(l.Founders) / l.Shards
	return slices.Concat(l.Founders[first:], l.Founders[:first])
}

func newLayout(cluster string, shards, replicas int, nodes []member) *layout {
	l := &layout{Cluster: cluster, Version: 1, Shards: shards, Replicas: replicas, Nodes: nodes}
	for _, m := range nodes {
		l.Founders = append(l.Founders, m.ID)
	}
	if zones := l.zoning(); len(zones) > 0 {
		l.FoundedIn = zones
	}
	l.Place = l.founding()
	return l
}
