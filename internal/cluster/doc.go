// Package cluster joins nodes into one cluster, and places shards on them.
// Package rpc carries the calls between them.
//
// # Who decides what
//
// The layout (members, and the nodes that each group should be on) is one row
// in the meta group. That group's leader is the controller: four times a second
// it surveys every node, hands out the layout, plans replica moves (plan.go) and
// orders lead moves (leads.go). Each group's own leader then steps its Raft
// members towards the layout (tend.go). Every node keeps the last layout on
// disk, and finds leaders by asking replicas, so shards keep serving and failing
// over while the meta group has no leader.
//
// # One cluster, never two
//
// An empty disk cannot tell a first start from a wipe, so it asks (join.go). It
// joins as a new member if any listed node is a member, or if any member calls
// its address. It takes part in creating a cluster only once every listed node
// has said twice that it is empty and has the same list. Every call between
// members names the cluster and both node ids, so a new disk at an old address
// is never mistaken for its predecessor.
//
// # Use
//
// Call [New], register methods at [Cluster.Calls], call [Cluster.Start], and at the end call
// [Cluster.Close] before closing the data store.
package cluster
