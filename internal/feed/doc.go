// Package feed delivers the mirror's changes to consumers outside the process.
//
// A consumer is an app like any other. [NewApp] builds it from a [Spec], and all
// it does is append each change to its shard's log, in the same atomic batch
// that moves the repo's revision. That is where "no gap, no repeat" comes from:
// this package keeps no state of its own.
//
// The append runs on a shard's leader, and its bytes are replicated and stored,
// so items are compact and binary ([Part]). Everything costly happens at read
// time, on the node that serves the connection, in one goroutine per shard:
// [Follow] reads the logs, lets the caller turn each run of items into its wire
// form, and merges the results. [Handler] is that with JSON over a WebSocket.
//
// A [Cursor] is one position per shard. Positions are the same on every replica,
// so a cursor works on any node and across failover. There is no cursor inside
// a change, and the merge never interleaves two changes, so a consumer that
// commits whenever it is handed a cursor commits whole changes only.
package feed
