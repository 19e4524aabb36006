// Package feed delivers the mirror's changes to readers outside the engine.
//
// Package changelog says what follows a position in one shard. Here a
// [Subscription] opens a consumer in all its shards, and a [Reader] merges them
// into one sequence of whole changes. [Handler] is that with JSON over a WebSocket.
//
// A node follows the end of each shard's log once, in memory, for all its readers
// (tail.go). A reader that has caught up filters those entries on its own goroutine,
// and only if some concern it. A shard that is behind, or has repos to send, gets a
// goroutine that reads pages from a replica and renders them (shardfeed.go); a few such pages
// are in hand at a time, and nothing else is held for a consumer that has stopped reading.
// Such a page is read again if one of its accounts is hidden or erased meanwhile (recall.go).
//
// A [Cursor] is one position for each shard. Positions are the same on every
// replica, so a cursor works on any node and across failover. There is no cursor
// inside a change, and the merge never interleaves two changes, so a consumer that
// commits whenever it is handed a cursor commits whole changes only.
package feed
