// Package claim decides who may keep the budgets of a shard that has no leader.
//
// Nobody can tell such a shard from one whose leader is only out of reach, and goes on
// granting permits. So every node is a witness, and each leader keeps claiming its shard before all of
// them. It may grant while at least half of them agree. A witness that has heard no
// leader for a while backs a deputy instead, which may grant while more than half do. No
// witness agrees with both at once, so they never overlap.
//
// Only durations are compared, each counted from a moment that errs on the safe side.
package claim

import (
	"sync"
	"time"
)

const (
	// A witness's word is good for this long after it was asked.
	leaderTerm = 5 * time.Second
	deputyTerm = 2 * time.Second
)

// outlast allows for the drift of clocks.
func outlast(term time.Duration) time.Duration { return term + term/20 }

// Shards are those that a node claims, or that a witness grants it.
type Shards struct {
	Node        uint64
	Led, Deputy []int
}

// witness hears the claims of all nodes.
type witness struct {
	started time.Time // It has forgotten what it said before.

	mu     sync.Mutex
	shards map[int]*record
}

type record struct {
	led time.Time // when a leader last claimed it
	// Of two that would be deputy the lower number wins, or each might keep some witnesses for good.
	backed, lowest ask
}

type ask struct {
	node uint64
	at   time.Time
}

func (a ask) holds(now time.Time) bool { return now.Sub(a.at) < outlast(deputyTerm) }

func (r *record) leaderless(now time.Time) bool { return now.Sub(r.led) >= outlast(leaderTerm) }

func (w *witness) recordLocked(shard int) *record {
	if w.shards[shard] == nil {
		w.shards[shard] = &record{led: w.started}
	}
	return w.shards[shard]
}

// Hear returns those of a node's claims that the witness grants.
func (w *witness) Hear(claims Shards) (granted Shards) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	for _, shard := range claims.Led {
		r := w.recordLocked(shard)
		if r.led = now; !r.backed.holds(now) {
			granted.Led = append(granted.Led, shard)
		}
	}
	for _, shard := range claims.Deputy {
		r := w.recordLocked(shard)
		if claims.Node > r.lowest.node && r.lowest.holds(now) {
			continue
		}
		r.lowest = ask{claims.Node, now}
		if r.leaderless(now) && (r.backed.node == claims.Node || !r.backed.holds(now)) {
			r.backed, granted.Deputy = r.lowest, append(granted.Deputy, shard)
		}
	}
	return granted
}

// Leaderless reports whether no leader has claimed a shard here for a whole term, and if so which deputy the witness backs, or 0.
func (w *witness) Leaderless(shard int) (leaderless bool, deputy uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r, now := w.recordLocked(shard), time.Now()
	if r.leaderless(now) && r.backed.holds(now) {
		deputy = r.backed.node
	}
	return r.leaderless(now), deputy
}
