// Package tap speaks the wire protocol of Tap, so that an app written for it can
// use the mirror unchanged.
//
// Tap's queue has one entry for each op, acknowledged singly and in any order.
// The mirror has one log for each shard, with one saved position. The [queue]
// bridges the two in memory: it holds a window of each log as events, releases a
// repo's events in order, and moves the saved position up to the oldest event
// that has no ack. So an ack costs no write, and after a crash the events from
// that position on are sent again, in order. An event's id is its place in what
// the consumer is sent, so it is the same each time, on any node.
//
// No event waits because of a fault. Whatever an old copy may have undone is mended once no such copy is left (doubts.go).
//
// All clients share one queue, so there is one [hub], on the node that leads
// shard 0, or else the first shard that has a leader. A new hub takes the consumer
// over in each shard, which ends any other. The node that a client connects to only
// passes on bytes: finished WebSocket frames one way, and batches of acks the other.
// When the hub moves, it attaches to the new one and the client keeps its connection.
//
// A [Webhook] takes the clients' place. The hub's own node posts the events.
package tap
