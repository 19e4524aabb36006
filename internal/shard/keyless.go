package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// While the export is being read slowly, lookups add what keys they can. They go to the hosts
// that are running out of repos to fetch, and of those first to the ones with most left.

const (
	// A host is running out if the shard has fewer repos than this ready for it.
	readyRepos = 8
	// The hosts are chosen anew after keylessRound, or after keylessRest if none needed a lookup.
	keylessRound, keylessRest = 5 * time.Second, time.Second
	// A shard has more lookups in flight, up to maxKeyless, while they take under promptLookup.
	// So they do not pile up before a slow directory, ahead of those that commits wait for.
	maxKeyless   = 64
	promptLookup = time.Second
)

// keyless is a leader's way through its queues of that class.
type keyless struct {
	l      *Leader
	after  map[store.Queue]string
	atOnce int
}

// tendKeyless looks repos up until the export has been read, and then gives those that it lacks to their hosts.
func (l *Leader) tendKeyless() (err error) {
	k := keyless{l: l, after: map[store.Queue]string{}, atOnce: 1}
	for busy := false; err == nil && l.ctx.Err() == nil; {
		if !l.world().AwaitsExport() {
			if err = l.releaseKeyless(); err == nil {
				l.Directory.News.Wait(l.ctx)
			}
			continue
		}
		if !busy {
			rest, cancel := context.WithTimeout(l.ctx, keylessRest)
			l.Directory.News.Wait(rest)
			cancel()
		}
		busy, err = k.round()
	}
	return err
}

func (l *Leader) keylessQueues() (queues []store.Queue, err error) {
	err = l.view.Queues(func(q store.Queue) {
		if q.Class == actor.Keyless {
			queues = append(queues, q)
		}
	})
	return queues, err
}

func (l *Leader) releaseKeyless() error {
	// A repo that is at work may have become keyless a moment ago, and not be in the store yet.
	l.mu.Lock()
	busy := slices.Collect(maps.Keys(l.repos))
	l.mu.Unlock()
	if err := l.each(l.ctx, busy, func(int, *repo) {}); err != nil {
		return err
	}
	queues, err := l.keylessQueues()
	for i := 0; i < len(queues) && err == nil; i++ {
		err = l.eachWanted(queues[i], func(*repo) {})
	}
	return err
}

// starving returns the queues whose hosts are running out, the longest first.
func (k *keyless) starving() (starving []store.Queue, err error) {
	queues, err := k.l.keylessQueues()
	if err != nil {
		return nil, err
	}
	left, ctx := map[store.Queue]int64{}, k.l.env.Sched.For(k.l.ctx, sched.List)
	for i, q := range queues {
		sched.Chore(ctx, i)
		ready, err := k.l.view.Wanted(store.Queue{Host: q.Host, Class: actor.Backfill}, "", readyRepos)
		if err != nil {
			return nil, err
		} else if len(ready) == readyRepos {
			continue
		}
		tallies, err := k.l.view.Tallies(q.Host)
		if err != nil {
			return nil, err
		}
		starving, left[q] = append(starving, q), tallies[store.Waiting]
	}
	slices.SortFunc(starving, func(a, b store.Queue) int { return cmp.Compare(left[b], left[a]) })
	return starving, nil
}

// round gives those queues a lookup each in turn. It reports whether there is more to do at once.
func (k *keyless) round() (busy bool, err error) {
	if k.l.Directory.IsQuick() {
		return false, nil
	}
	turns, err := k.starving()
	for end := time.Now().Add(keylessRound); len(turns) > 0 && err == nil && k.l.world().AwaitsExport(); {
		if time.Now().After(end) {
			return true, nil
		}
		var dids []string
		if dids, turns, err = k.take(turns); err == nil {
			err = k.lookUp(dids)
		}
	}
	return false, err
}

// take returns the next DIDs, and the queues that have more, in their new order.
func (k *keyless) take(turns []store.Queue) (dids []string, rest []store.Queue, err error) {
	for len(turns) > 0 && len(dids) < k.atOnce {
		q := turns[0]
		next, err := k.l.view.Wanted(q, k.after[q], 1)
		if err != nil {
			return nil, nil, err
		}
		if turns = turns[1:]; len(next) == 0 {
			delete(k.after, q)
		} else {
			dids, turns, k.after[q] = append(dids, next[0]), append(turns, q), next[0]
		}
	}
	return dids, turns, nil
}

// lookUp resolves some DIDs at once.
func (k *keyless) lookUp(dids []string) error {
	l := k.l
	if err := l.giveWayAs(l.ctx, sched.Keys); err != nil {
		return err
	}
	began := time.Now()
	var group errgroup.Group
	var failures atomic.Int32
	for _, did := range dids {
		group.Go(func() error {
			failed, err := l.lookAhead(did)
			if failed {
				failures.Add(1)
			}
			return err
		})
	}
	err := group.Wait()
	if n := int(failures.Load()); n > 0 && n == len(dids) {
		syncx.Sleep(l.ctx, promptLookup) // The directory may be down, and then fails at once.
	}
	if time.Since(began) < promptLookup {
		k.atOnce = min(2*k.atOnce, maxKeyless)
	} else {
		k.atOnce = max(k.atOnce/2, 1)
	}
	return err
}
