// Package apps keeps a shard's versions of the Go apps: which there are, which is
// live, how each is built and dropped, and the log that each may append to.
package apps

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// Set is a shard's apps at one moment.
//
// A change is prepared and published under the set that it began with, so adding
// or dropping an app never makes a large load start again. Instead the app waits:
// a new one is not replayed to, and an old one's data is not deleted, until the
// changes that began before have ended.
type Set struct {
	list       []*Version
	last       uint32 // the highest ID ever given
	generation uint64 // rises with each new set
}

// Last returns the highest ID that had been given.
func (s *Set) Last() uint32 { return s.last }

// Fed yields the versions that are still given changes.
func (s *Set) Fed(yield func(*Version) bool) {
	for _, a := range s.list {
		if !a.lapsed.Load() && !yield(a) {
			return
		}
	}
}

// ActiveOnly returns the versions that want no records of hidden accounts.
func (s *Set) ActiveOnly() (ids actor.AppSet) {
	for a := range s.Fed {
		if a.activeOnly {
			ids = ids.With(a.id)
		}
	}
	return ids
}

// Registry is a shard's apps, for one leader.
type Registry struct {
	log    *entry.Log
	ctx    context.Context
	view   store.View
	config Config

	set     atomic.Pointer[Set]          // changing it takes the log's lock
	program atomic.Pointer[[]app.Config] // the versions to build, at the cluster's present version
	users   users
	added   syncx.Signal
	missing atomic.Pointer[[]string] // see Missing
	tending syncx.LongMutex          // held while logs are trimmed or erased
}

// Config is the node's side of a Registry.
type Config struct {
	// Program is the versions that this node can run.
	Program []app.Config
	// Overtaken reports whether another node is known to have newer ones.
	Overtaken func() bool
	// NewShard is set for the shard's first leader, and so only in a new mirror.
	NewShard bool
	Logger   *slog.Logger
}

// Load takes the apps' stored rows, and the highest ID ever given.
func Load(log *entry.Log, view store.View, c Config, rows []store.App, last uint32) (*Registry, error) {
	r := &Registry{log: log, ctx: log.Context(), view: view, config: c, users: users{counts: map[uint64]int{}}, added: syncx.NewSignal()}
	r.program.Store(new(app.At(c.Program, log.Version())))
	set := &Set{last: last}
	for _, row := range rows {
		head, err := view.LogHead(row)
		if err != nil {
			return nil, err
		}
		a := r.newVersion(row)
		a.head, set.list = head, append(set.list, a)
	}
	r.set.Store(set)
	return r, nil
}

// Last returns the highest ID that an app has been given.
func (r *Registry) Last() uint32 { return r.set.Load().last }

// list returns the present versions. Under the log's lock, they stay so.
func (r *Registry) list() []*Version { return r.set.Load().list }

// replace makes list the shard's apps, and returns their generation.
func (r *Registry) replace(e *entry.Entry, list []*Version) uint64 {
	set := &Set{list: list, last: e.Header.LastApp, generation: r.set.Load().generation + 1}
	r.set.Store(set)
	return set.generation
}

// users counts the changes in hand, by the generation of their set.
type users struct {
	mu     sync.Mutex
	counts map[uint64]int
}

// Use returns the present set, for one change. Call Release when that is published or abandoned.
func (r *Registry) Use() *Set {
	u := &r.users
	u.mu.Lock()
	defer u.mu.Unlock()
	set := r.set.Load()
	u.counts[set.generation]++
	return set
}

// Release ends the use of a set.
func (r *Registry) Release(set *Set) {
	u := &r.users
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.counts[set.generation]--; u.counts[set.generation] == 0 {
		delete(u.counts, set.generation)
	}
}

// predated reports whether a change is in hand that began before a was added or stopped.
func (r *Registry) predated(a *Version) bool {
	var since uint64
	r.log.Locked(func(*store.Header) { since = a.since })
	return r.InHandBefore(since)
}

// NextGeneration divides the changes that have begun from those that have not.
func (r *Registry) NextGeneration(e *entry.Entry) uint64 { return r.replace(e, r.list()) }

// InHandBefore reports whether a change is in hand that began before a generation.
func (r *Registry) InHandBefore(since uint64) bool {
	u := &r.users
	u.mu.Lock()
	defer u.mu.Unlock()
	for generation := range u.counts {
		if generation < since {
			return true
		}
	}
	return false
}

// Version is one version of an app.
type Version struct {
	id          uint32
	name        string
	version     int
	handler     app.App // nil if this node lacks it
	activeOnly  bool
	keepsKeys   bool
	collections collections.Filter
	unchecked   bool
	lapsed      atomic.Bool
	stacks      rate.Sometimes // a bug that panics on every repo must not fill the disk with them

	// Guarded by the log's lock.
	row          store.App
	head         uint64    // of its log, segment included
	segment      []byte    // items of the open entry
	since        uint64    // the generation in which it was added or stopped
	stoppedAt    time.Time // by this leader
	supersededAt time.Time // likewise
	blank        bool      // it was added stopped, and has no rows
}

// KeepsKeys is [app.Config.KeepPrivateKeys].
func (a *Version) KeepsKeys() bool { return a.keepsKeys }

// is needs the log's lock.
func (a *Version) is(name string) bool { return a.name == name && !a.row.Dropping }

func (r *Registry) newVersion(row store.App) *Version {
	a := &Version{id: row.ID, name: row.Name, version: row.Version, activeOnly: row.ActiveOnly, row: row, head: row.Start}
	a.lapsed.Store(row.Lapsed)
	a.stacks.Interval = time.Minute
	c := r.configOf(row)
	a.handler, a.keepsKeys, a.collections, a.unchecked = c.App, c.KeepPrivateKeys, r.collectionsOf(row), row.Unchecked
	return a
}

// configOf returns the zero one if the program lacks the version.
func (r *Registry) configOf(row store.App) app.Config {
	c, _ := find(app.WithPrevious(r.config.Program), row)
	return c
}

func find(configs []app.Config, row store.App) (app.Config, bool) {
	for _, c := range configs {
		if c.Name == row.Name && c.Version == row.Version {
			return c, true
		}
	}
	return app.Config{}, false
}

func (r *Registry) add(e *entry.Entry, row store.App) *Version {
	e.Header.LastApp++
	row.ID, row.Start, row.Acked = e.Header.LastApp, e.Header.AppLogStart(), e.Header.AppLogStart()
	row.Complete = e.Header.LastRepo == 0
	// An app's first version in a new mirror has nothing to be built from, and nothing to fall back on.
	// Later on, an empty shard cannot tell what the others hold.
	row.Building = !r.config.NewShard || !row.Complete || slices.ContainsFunc(r.list(), func(a *Version) bool { return a.is(row.Name) })
	if e.Header.Format >= version.Eighth {
		row.Collections = r.collectionsOf(row)
		row.Unchecked = len(row.Collections) > 0 && !row.Complete
	}
	// The floor keeps its positions apart from those of dropped versions only.
	for slices.ContainsFunc(r.list(), func(a *Version) bool { return a.is(row.Name) && a.row.Lane == row.Lane }) {
		row.Lane++
	}
	e.PutApp(row)
	a := r.newVersion(row)
	a.since = r.replace(e, append(slices.Clone(r.list()), a))
	r.added.Raise()
	return a
}

// AllVersions makes Drop take every version of an app.
const AllVersions = -1

// Drop removes an app, in one write, but no version with an ID above upTo. Its data is deleted afterwards.
func (r *Registry) Drop(ctx context.Context, name string, version int, upTo uint32) error {
	return r.log.Commit(ctx, func(e *entry.Entry) {
		for _, a := range r.list() {
			if a.is(name) && a.id <= upTo && (version == AllVersions || version == a.version) {
				r.drop(e, a)
			}
		}
	})
}

// drop frees the app's name, and leaves its data to finishDrop.
func (r *Registry) drop(e *entry.Entry, a *Version) {
	r.stop(e, a)
	r.update(e, a, func(row *store.App) { row.Dropping, row.Name = true, "" })
	e.Header.RaiseAppFloor(a.head)
}

// stop gives the app no more changes, and has its readers refused.
func (r *Registry) stop(e *entry.Entry, a *Version) {
	r.update(e, a, func(row *store.App) { row.Lapsed, row.Complete = true, false })
	a.lapsed.Store(true)
	a.since, a.stoppedAt = r.NextGeneration(e), time.Now()
}

// finishDrop deletes a dropped app's data, once no change in hand can add to it.
func (r *Registry) finishDrop(a *Version) error {
	if r.predated(a) {
		return nil
	}
	// The log's runs are found through the store.
	if err := r.log.Settle(r.ctx); err != nil {
		return err
	}
	if err := r.trim(r.ctx, a, math.MaxUint64); err != nil {
		return err
	}
	return r.log.Commit(r.ctx, func(e *entry.Entry) {
		e.DeleteApp(a.id)
		r.replace(e, slices.DeleteFunc(slices.Clone(r.list()), func(b *Version) bool { return a == b }))
	})
}

// rowOf returns the app's row as of the open entry.
func (r *Registry) rowOf(a *Version) (row store.App) {
	r.log.Locked(func(*store.Header) { row = a.row })
	return row
}

// update changes an app's row, unless the app has been dropped.
func (r *Registry) update(e *entry.Entry, a *Version, fn func(*store.App)) {
	if slices.Contains(r.list(), a) {
		fn(&a.row)
		e.PutApp(a.row)
	}
}

// ID names the version's rows, and is never given again.
func (a *Version) ID() uint32 { return a.id }

// Apply gives a version a change. A panic becomes an error.
func (r *Registry) Apply(ctx context.Context, a *Version, c *app.Change, b *app.Batch) (err error) {
	defer func() {
		if v := recover(); v != nil {
			err = fmt.Errorf("panic: %v", v)
			a.stacks.Do(func() {
				r.config.Logger.Error("an app panicked", "app", a.name, "did", c.DID, "panic", v, "stack", string(debug.Stack()))
			})
		}
	}()
	return a.handler.Apply(ctx, c, b)
}
