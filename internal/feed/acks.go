package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Each save of acks is a replicated write, so a node gathers those of all its
// consumers, and saves them once a second in each shard. Losing one is harmless
// to a consumer that keeps its own cursor, and a repeat to any other.
const (
	ackEvery = time.Second
	// Most acks of a narrow filter only move past what it has left out. A shard saves so many of those at a time, in rotation.
	idleAcks   = 16
	ackTimeout = 5 * time.Second
	// lastAckTimeout outlasts a failover. A stopping node waits for it, also when its peers are gone.
	lastAckTimeout = 2 * time.Second
)

// acks is what a subscription's consumer has acknowledged, and how much of that is saved.
type acks struct {
	mu     sync.Mutex
	shards []shardAcks
}

type shardAcks struct {
	open         bool
	connection   store.Connection
	former       store.Connection // that had the consumer before
	acked, saved changelog.Position
	sent         uint64             // the position after the last items
	given        changelog.Position // that the connection brought
	lost         bool               // the shard does not go on from that
}

// takes leaves out a lost position, which by a wrong clock could be after all that follow it.
func (s *shardAcks) takes(p changelog.Position) bool {
	return p.After(s.acked) && (!s.lost || p.Timeline != s.given.Timeline)
}

func (a *acks) sent(shard int, next changelog.Position) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.shards[shard].sent = next.Log
}

// Ack notes that everything up to c is done with. No position moves back.
func (sub *Subscription) Ack(c Cursor) {
	a := &sub.acks
	a.mu.Lock()
	defer a.mu.Unlock()
	for shard, p := range c {
		if a.shards[shard].takes(p) {
			a.shards[shard].acked = p
		}
	}
}

// opened lets a shard's acks be saved.
func (a *acks) opened(shard int, given changelog.Position, o changelog.Opened) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := &a.shards[shard]
	s.open, s.connection, s.former = true, o.Connection, o.Consumer.Holder
	if s.given, s.lost = given, o.Lost; s.lost {
		s.acked = changelog.Position{}
	}
}

// Connection returns the subscription's connection in a shard, and the one that had the consumer until then. Both are zero until it is open there.
func (sub *Subscription) Connection(shard int) (own, former store.Connection) {
	sub.acks.mu.Lock()
	defer sub.acks.mu.Unlock()
	return sub.acks.shards[shard].connection, sub.acks.shards[shard].former
}

// unsaved returns a shard's ack, whether it has yet to be saved, and whether the saved one covers all that was sent.
func (sub *Subscription) unsaved(shard int) (a changelog.Acked, due, idle bool) {
	sub.acks.mu.Lock()
	defer sub.acks.mu.Unlock()
	s := &sub.acks.shards[shard]
	return changelog.Acked{Name: sub.name, Connection: s.connection, Position: s.acked}, s.open && s.acked != s.saved,
		s.sent <= s.saved.Log && !s.saved.IsZero() && s.acked.Loads == s.saved.Loads
}

// saveAcks leaves a failure to the next turn.
func (sh *shared) saveAcks(shard int) {
	// Waking on the second lets all shards share one sync. With many consumers that would be one long pause.
	for turn, offset := 0, time.Duration(0); syncx.Sleep(sh.ctx, time.Until(time.Now().Add(-offset).Truncate(ackEvery).Add(ackEvery+offset))); turn++ {
		sh.mu.Lock()
		subs := slices.Clone(sh.subs)
		sh.mu.Unlock()
		first := 0
		if offset = 0; len(subs) > idleAcks {
			first, offset = (turn+shard)*idleAcks%len(subs), ackEvery*time.Duration(shard)/time.Duration(len(sh.tails))
		}
		sh.save(sh.ctx, ackTimeout, shard, slices.Concat(subs[first:], subs[:first])...)
	}
}

// save leaves out the idle acks of all but the first few subscriptions.
func (sh *shared) save(ctx context.Context, timeout time.Duration, shard int, subs ...*Subscription) {
	var acks []changelog.Acked
	var owners []*Subscription
	for i, sub := range subs {
		if a, due, idle := sub.unsaved(shard); due && (!idle || i < idleAcks) {
			acks, owners = append(acks, a), append(owners, sub)
		}
	}
	if len(acks) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if sh.node.Ack(ctx, shard, acks) != nil {
		return
	}
	for i, sub := range owners {
		sub.acks.mu.Lock()
		sub.acks.shards[shard].saved = acks[i].Position
		sub.acks.mu.Unlock()
	}
}

// saveLastAcks saves what is left as a subscription ends.
func (sub *Subscription) saveLastAcks() {
	var saving sync.WaitGroup
	for _, l := range sub.feeds {
		if _, due, _ := sub.unsaved(l.shard); due {
			saving.Go(func() { sub.shared.save(context.Background(), lastAckTimeout, l.shard, sub) })
		}
	}
	saving.Wait()
}
