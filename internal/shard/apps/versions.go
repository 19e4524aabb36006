package apps

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Of a Go app's versions, only the live one may hold anything up: the newest that
// has been complete in every shard. Its failure parks the repo, and without it
// the shard stands still. Any other version is stopped when it fails or when the
// leader's program lacks it, and is built again later from the local copy.

// maxRebuildWait bounds the wait before a version that keeps failing is built again.
const maxRebuildWait = time.Hour

// retireAfter lets every node's readers turn to the newer version first.
const retireAfter = 3 * time.Second

// FailedOn begins the problem of a version that was stopped for its own failure.
const FailedOn = "it failed on "

// ErrVersionStopped means that a change must be prepared again, without the version that failed.
var ErrVersionStopped = errors.New("a version of an app was stopped")

// built reports whether a version has been complete in every shard, and is still fed.
func (a *Version) built() bool { return a.row.Complete && !a.row.Building && !a.row.Lapsed }

// isLive needs the log's lock.
func (s *Set) isLive(a *Version) bool { return a.built() && !s.supersedes(a) }

func (s *Set) supersedes(a *Version) bool { return s.successor(a) != nil }

// successor returns the newest version that has been built, if that is newer than a.
func (s *Set) successor(a *Version) (next *Version) {
	for _, b := range s.list {
		if b.is(a.name) && b.version > cmp.Or(next, a).version && b.built() {
			next = b
		}
	}
	return next
}

// isPrevious reports whether the program has a version only as the Previous of one that has begun.
func (r *Registry) isPrevious(a *Version) bool {
	return a.handler != nil && !slices.ContainsFunc(*r.program.Load(), func(c app.Config) bool { return c.Name == a.name && c.Version == a.version })
}

// followRaise adds the versions that have waited for the cluster's.
func (r *Registry) followRaise() error {
	due := app.At(r.config.Program, r.log.Version())
	if slices.EqualFunc(*r.program.Swap(&due), due, func(a, b app.Config) bool { return a.Version == b.Version }) {
		return r.relist()
	}
	return r.Adopt()
}

// Retire drops the versions that the program has only as a Previous, once they are of no more use.
// lacked reports whether some node may be unable to read the version that has taken their place.
func (r *Registry) Retire(lacked func(name string, version int) bool) error {
	for _, a := range r.list() {
		if !r.isPrevious(a) {
			continue
		}
		var next *Version
		var due bool
		r.log.Locked(func(*store.Header) {
			if next = r.set.Load().successor(a); next == nil || a.supersededAt.IsZero() {
				a.supersededAt = time.Now()
			}
			due = next != nil && !a.row.Dropping && time.Since(a.supersededAt) > retireAfter
		})
		if due && !lacked(next.name, next.version) {
			if err := r.Drop(r.ctx, a.name, a.version, a.id); err != nil {
				return err
			}
		}
	}
	return nil
}

// Promote records that a version is complete in every shard.
func (r *Registry) Promote(ctx context.Context, name string, version int) error {
	return r.log.Commit(ctx, func(e *entry.Entry) {
		for _, a := range r.list() {
			if a.is(name) && a.version == version && a.row.Complete {
				r.update(e, a, func(row *store.App) { row.Building, row.Failures = false, 0 })
			}
		}
	})
}

// Failed returns an Error if the repo must wait for the app, and otherwise stops the app.
func (r *Registry) Failed(a *Version, did string, cause error) error {
	var outcome error = &Error{a.name, cause}
	err := r.log.Commit(r.ctx, func(e *entry.Entry) {
		if r.set.Load().isLive(a) {
			return
		}
		outcome = ErrVersionStopped
		if a.row.Lapsed {
			return
		}
		r.stop(e, a)
		r.update(e, a, func(row *store.App) {
			row.Failures++
			row.Problem = actor.Shorten(fmt.Sprintf(FailedOn+"%s, and will be built again: %v", did, cause))
		})
		r.config.Logger.Warn("a version of an app that is not live has failed; this shard will build it again",
			"app", a.name, "version", a.version, "did", did, "in", rebuildWait(a.row.Failures), "err", cause)
	})
	return cmp.Or(err, outcome)
}

func rebuildWait(failures int) time.Duration {
	return min(time.Second/2<<min(failures, 16), maxRebuildWait)
}

// rebuild starts a stopped version afresh once its wait is over. A new leader
// does not wait, since its program may have been mended.
func (r *Registry) rebuild(a *Version) error {
	var due bool
	r.log.Locked(func(*store.Header) { due = time.Since(a.stoppedAt) >= rebuildWait(a.row.Failures) })
	if !due {
		return nil
	}
	return r.log.Commit(r.ctx, func(e *entry.Entry) {
		if a.row.Dropping {
			return
		}
		r.renew(e, a, false)
	})
}

// renew drops a stopped version, and adds an empty one in its place.
func (r *Registry) renew(e *entry.Entry, a *Version, stopped bool) {
	b := r.add(e, store.App{Name: a.name, Version: a.version, ActiveOnly: a.activeOnly, Failures: a.row.Failures, Problem: a.row.Problem, Mending: a.row.Mending, Lapsed: stopped})
	if stopped {
		b.blank, b.stoppedAt = true, a.stoppedAt
	}
	r.drop(e, a)
}

// ClearStopped reports whether no stopped version has any rows left, and else sees to that.
// Such a version gets no purges, so its counters may still hold an erased person's words.
func (r *Registry) ClearStopped() (cleared bool, err error) {
	hasRows := func(a *Version) bool { return a.row.Lapsed && !a.blank }
	r.log.Locked(func(*store.Header) { cleared = !slices.ContainsFunc(r.list(), hasRows) })
	if cleared {
		return true, nil
	}
	return false, r.log.Commit(r.ctx, func(e *entry.Entry) {
		for _, a := range r.list() {
			if hasRows(a) && !a.row.Dropping && !r.isPrevious(a) { // Tend drops those.
				r.renew(e, a, true)
			}
		}
	})
}

// Adopt makes the shard's Go apps those of this node's program. It waits
// while that would lose a live app's state by mistake.
func (r *Registry) Adopt() error {
	defer r.missing.Store(nil)
	for {
		var missing []string
		var differs bool
		r.log.Locked(func(h *store.Header) { missing, differs = r.compare(h, r.set.Load()) })
		if len(missing) == 0 && !differs {
			return r.relist()
		} else if len(missing) == 0 {
			return cmp.Or(r.log.Commit(r.ctx, r.matchProgram), r.relist())
		}
		if r.missing.Swap(&missing) == nil {
			r.config.Logger.Error("this program lacks an app that the mirror feeds, so the shard stands still: run a program that has the app, or drop it", "apps", missing)
		}
		if !syncx.Sleep(r.ctx, 200*time.Millisecond) {
			return entry.ErrStopped
		}
	}
}

// Missing names the apps for lack of which the shard stands still.
func (r *Registry) Missing() []string {
	if missing := r.missing.Load(); missing != nil {
		return *missing
	}
	return nil
}

// compare names the apps to wait for, and reports whether there are others to add or drop.
func (r *Registry) compare(h *store.Header, apps *Set) (missing []string, differs bool) {
	for _, a := range apps.list {
		if a.handler != nil || a.row.Dropping {
			continue
		}
		differs = true
		if h.LastRepo > 0 && apps.isLive(a) && !r.replaces(apps, a) {
			missing = append(missing, fmt.Sprintf("%s version %d", a.name, a.version))
		}
	}
	return missing, differs || len(r.unregistered(apps)) > 0
}

// replaces reports whether this node's program takes the place of a live version that it lacks.
// With only older versions that have yet to be built, it does so once no other node is known to have a newer program.
func (r *Registry) replaces(apps *Set, a *Version) bool {
	fallback := func(b *Version) bool { return b.is(a.name) && b.handler != nil && b.built() }
	return slices.ContainsFunc(*r.program.Load(), func(c app.Config) bool {
		return c.Name == a.name && (c.Version > a.version || slices.ContainsFunc(apps.list, fallback) || !r.config.Overtaken())
	})
}

// unregistered returns the program's apps that the shard lacks.
func (r *Registry) unregistered(apps *Set) []app.Config {
	return slices.DeleteFunc(slices.Clone(*r.program.Load()), func(c app.Config) bool {
		return slices.ContainsFunc(apps.list, func(a *Version) bool { return a.is(c.Name) && a.version == c.Version })
	})
}

func (r *Registry) matchProgram(e *entry.Entry) {
	for _, a := range r.list() {
		if a.handler == nil && !a.row.Dropping {
			r.config.Logger.Info("this program lacks a version of an app, so the shard drops it", "app", a.name, "version", a.version)
			r.drop(e, a)
		}
	}
	for _, c := range r.unregistered(r.set.Load()) {
		r.add(e, store.App{Name: c.Name, Version: c.Version, ActiveOnly: c.ActiveOnly})
	}
}

// Error is a failure of an app, as against one of the engine.
type Error struct {
	app string
	err error
}

func (e *Error) Error() string { return fmt.Sprintf("app %s: %v", e.app, e.err) }
