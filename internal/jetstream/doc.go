// Package jetstream serves the change log by both wire protocols of Bluesky's
// Jetstream: one JSON message for each record operation, at least once, with no acks.
//
// A client's only cursor is the last time_us that it saw, but the shards' logs are
// merged out of time order, so that none waits for another. So time_us is not the
// event's own time. Its whole seconds are a time before which every shard has been
// sent in full, and its microseconds count the events (stamp.go). Log positions are
// times, the same on every replica, so any node can go on from those seconds. The second
// protocol's seq is made in a like way (seq.go).
//
// An idle shard would hold that time back. While a node has clients, it has the
// leaders of idle shards move their logs' heads once a second (clock.go).
package jetstream
