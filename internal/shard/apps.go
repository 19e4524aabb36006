package shard

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// appSet is a shard's apps at one moment.
//
// A change is prepared and published under the set that it began with, so adding
// or dropping an app never makes a large load start again. Instead the app waits:
// a new one is not replayed to, and an old one's data is not deleted, until the
// changes that began before have ended.
type appSet struct {
	list       []*appEntry
	last       uint32 // the highest ID ever given
	generation uint64 // rises with each new set
}

// appUsers counts the changes in hand, by the generation of their set.
type appUsers struct {
	mu     sync.Mutex
	counts map[uint64]int
}

// useApps returns the present set, for one change. Call releaseApps when that is published or abandoned.
func (l *Leader) useApps() *appSet {
	u := &l.appUsers
	u.mu.Lock()
	defer u.mu.Unlock()
	set := l.apps.Load()
	u.counts[set.generation]++
	return set
}

func (l *Leader) releaseApps(set *appSet) {
	u := &l.appUsers
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.counts[set.generation]--; u.counts[set.generation] == 0 {
		delete(u.counts, set.generation)
	}
}

// predated reports whether a change is in hand that began before a was added or stopped.
func (l *Leader) predated(a *appEntry) bool {
	var since uint64
	l.log.locked(func(*store.Header, *appSet) { since = a.since })
	u := &l.appUsers
	u.mu.Lock()
	defer u.mu.Unlock()
	for generation := range u.counts {
		if generation < since {
			return true
		}
	}
	return false
}

// replaceApps makes list the shard's apps.
func (e *entry) replaceApps(list []*appEntry) {
	e.apps = &appSet{list: list, last: e.header.LastApp, generation: e.apps.generation + 1}
}

// appEntry is one version of an app.
type appEntry struct {
	id      uint32
	name    string
	version int
	handler app.App // nil if this node lacks it
	lapsed  atomic.Bool
	stacks  rate.Sometimes // a bug that panics on every repo must not fill the disk with them

	// Guarded by the proposer's lock.
	row       store.App
	head      uint64    // of its log, segment included
	segment   []byte    // items of the open entry
	since     uint64    // the generation in which it was added or stopped
	stoppedAt time.Time // by this leader
}

// is needs the proposer's lock.
func (a *appEntry) is(name string) bool { return a.name == name && !a.row.Dropping }

func (l *Leader) loadApps(rows []store.App, last uint32) (set *appSet, err error) {
	set = &appSet{last: last}
	for _, row := range rows {
		a := l.newAppEntry(row)
		if a.head, err = l.view.LogHead(row); err != nil {
			break
		}
		set.list = append(set.list, a)
	}
	return set, err
}

func (l *Leader) newAppEntry(row store.App) *appEntry {
	a := &appEntry{id: row.ID, name: row.Name, version: row.Version, row: row, head: row.Start}
	a.lapsed.Store(row.Lapsed)
	a.stacks.Interval = time.Minute
	for _, c := range l.env.Apps {
		if c.Name == row.Name && c.Version == row.Version {
			a.handler = c.App
		}
	}
	return a
}

// changeApps lets fn add and drop apps, and waits for that to be applied.
func (l *Leader) changeApps(ctx context.Context, fn func(*entry) error) error {
	return l.log.commit(ctx, func(e *entry) error {
		defer func() { l.apps.Store(e.apps) }()
		return fn(e)
	})
}

func (l *Leader) addApp(e *entry, row store.App) {
	e.header.LastApp++
	row.ID, row.Start, row.Acked = e.header.LastApp, e.header.LogFloor+1, e.header.LogFloor+1
	row.Complete = e.header.LastRepo == 0
	// An app's first version in an empty shard has nothing to be built from, and nothing to fall back on.
	row.Building = !row.Complete || slices.ContainsFunc(e.apps.list, func(a *appEntry) bool { return a.is(row.Name) })
	e.PutApp(row)
	a := l.newAppEntry(row)
	e.replaceApps(append(slices.Clone(e.apps.list), a))
	a.since = e.apps.generation
}

// AllVersions makes Drop take every version of an app.
const AllVersions = -1

// Drop removes an app, in one write. Its data is deleted afterwards.
func (l *Leader) Drop(ctx context.Context, name string, version int) error {
	return l.changeApps(ctx, func(e *entry) error {
		for _, a := range e.apps.list {
			if a.is(name) && (version == AllVersions || version == a.version) {
				a.drop(e)
			}
		}
		return nil
	})
}

// drop frees the app's name, and leaves its data to finishDrop.
func (a *appEntry) drop(e *entry) {
	a.stop(e)
	a.update(e, func(row *store.App) { row.Dropping, row.Name = true, "" })
	e.header.LogFloor = max(e.header.LogFloor, a.head)
}

// stop gives the app no more changes, and has its readers refused.
func (a *appEntry) stop(e *entry) {
	a.update(e, func(row *store.App) { row.Lapsed, row.Complete = true, false })
	a.lapsed.Store(true)
	e.replaceApps(e.apps.list)
	a.since, a.stoppedAt = e.apps.generation, time.Now()
}

// finishDrop deletes a dropped app's data, once no change in hand can add to it.
func (l *Leader) finishDrop(a *appEntry) error {
	if l.predated(a) {
		return nil
	}
	// The log's runs are found through the store.
	if err := l.log.settle(l.ctx); err != nil {
		return err
	}
	if err := l.trim(l.ctx, a, math.MaxUint64); err != nil {
		return err
	}
	return l.changeApps(l.ctx, func(e *entry) error {
		e.DeleteApp(a.id)
		e.replaceApps(slices.DeleteFunc(slices.Clone(e.apps.list), func(b *appEntry) bool { return a == b }))
		return nil
	})
}

// rowOf returns the app's row as of the open entry.
func (l *Leader) rowOf(a *appEntry) (row store.App) {
	l.log.locked(func(*store.Header, *appSet) { row = a.row })
	return row
}

// update changes an app's row, unless the app has been dropped.
func (a *appEntry) update(e *entry, fn func(*store.App)) {
	if slices.Contains(e.apps.list, a) {
		fn(&a.row)
		e.PutApp(a.row)
	}
}
