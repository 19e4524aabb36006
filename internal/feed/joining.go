package feed

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A reader without a consumer begins in the tails, so that a crowd of new ones costs the shards no more than one.
// It must meet every hiding that was answered before it came. So all who join a tail wait for one barrier.

// joinEvery spaces a shard's barriers.
const joinEvery = 25 * time.Millisecond

// How far a shard feed is with joining its tail.
const (
	joined int32 = iota
	joining
	tailIsCurrent
	tailIsInDoubt
)

// joinTail has a shard feed made due once the tail has all that was committed before the call.
func (sh *shared) joinTail(l *shardFeed) {
	w := &sh.tails[l.shard]
	l.join.Store(joining)
	w.watch(l)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.joiners == nil {
		w.joiners = map[*shardFeed]struct{}{}
		sh.done.Go(func() { sh.admitJoiners(l.shard) })
	}
	w.joiners[l] = struct{}{}
}

func (sh *shared) admitJoiners(shard int) {
	w := &sh.tails[shard]
	for feeds := w.takeJoiners(); len(feeds) > 0; feeds = w.takeJoiners() {
		outcome := tailIsInDoubt
		if sh.makeCurrent(shard) {
			outcome = tailIsCurrent
		}
		for _, l := range feeds {
			l.join.Store(outcome)
			l.makeDue()
		}
		syncx.Sleep(sh.ctx, joinEvery)
	}
}

// takeJoiners returns none if its caller is to end.
func (w *watchedTail) takeJoiners() []*shardFeed {
	w.mu.Lock()
	defer w.mu.Unlock()
	feeds := slices.Collect(maps.Keys(w.joiners))
	if clear(w.joiners); len(feeds) == 0 {
		w.joiners = nil
	}
	return feeds
}

// makeCurrent drops any error, since each reader then asks for itself.
func (sh *shared) makeCurrent(shard int) bool {
	w := &sh.tails[shard]
	extend := func(wait time.Duration) bool {
		more, err := sh.node.TailChanges(sh.ctx, shard, w.head(), wait)
		if err == nil {
			sh.take(shard, more)
		}
		return err == nil && sh.ctx.Err() == nil
	}
	if w.head() == 0 && !extend(0) {
		return false
	}
	end, err := sh.node.ReadChanges(sh.ctx, shard, changelog.Request{
		From: changelog.Position{Log: w.head()}, Filter: changelog.Filter{DIDs: []string{noRepo}}, Excused: math.MaxUint64, MaxBytes: leastPageBytes,
	})
	ok := err == nil && end.AtEnd
	for wait := time.Duration(0); ok && w.head() < end.Next.Log; wait = joinEvery {
		ok = extend(wait)
	}
	return ok
}

// hasJoined reports whether a shard feed may be read from its tail.
func (r *Reader[T]) hasJoined(l *shardFeed) bool {
	state := l.join.Load()
	if state == joined || state == joining {
		return state == joined
	}
	l.join.Store(joined)
	t := r.sub.shared.tails[l.shard].now.Load()
	if state == tailIsInDoubt || t == nil || l.req.From.Log < t.log.Start || !l.req.Follows(&t.log) || !changelog.ShowsHidingsAfter(&t.log, l.req.From.Log) {
		r.sendAway(l)
	}
	return !l.away
}
