// Package virtual runs a whole cluster of real nodes, the simulated network and
// the checker in one testing/synctest bubble, where minutes pass in a second.
//
// A seed draws a scenario (draw.go, faults.go), and package scenario plays and
// judges it as it does with processes. Only the machines differ: their disks and
// sockets are in memory (node.go), so their power can be cut. Go's scheduler is not
// seeded, so a seed repeats the plan and not the interleaving.
//
// docs/internals/testing.md says how to run seeds, and journal/virtual-time.md why it is built so.
package virtual
