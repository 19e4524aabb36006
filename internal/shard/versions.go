package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Of a Go app's versions, only the live one may hold anything up: the newest that
// has been complete in every shard. Its failure parks the repo, and without it
// the shard stands still. Any other version is stopped when it fails or when the
// leader's program lacks it, and is built again later from the local copy.

// maxRebuildWait bounds the wait before a version that keeps failing is built again.
const maxRebuildWait = time.Hour

// errVersionStopped means that a change must be prepared again, without the version that failed.
var errVersionStopped = errors.New("a version of an app was stopped")

// built reports whether a version has been complete in every shard, and is still fed.
func (a *appEntry) built() bool { return a.row.Complete && !a.row.Building && !a.row.Lapsed }

// isLive needs the proposer's lock.
func (s *appSet) isLive(a *appEntry) bool {
	return a.built() && !slices.ContainsFunc(s.list, func(b *appEntry) bool {
		return b.is(a.name) && b.version > a.version && b.built()
	})
}

// Promote records that a version is complete in every shard.
func (l *Leader) Promote(ctx context.Context, name string, version int) error {
	return l.log.commit(ctx, func(e *entry) error {
		for _, a := range e.apps.list {
			if a.is(name) && a.version == version && a.row.Complete {
				a.update(e, func(row *store.App) { row.Building, row.Failures = false, 0 })
			}
		}
		return nil
	})
}

// appFailed returns an appError if the repo must wait for the app, and otherwise stops the app.
func (l *Leader) appFailed(a *appEntry, did string, cause error) error {
	var outcome error = &appError{a.name, cause}
	err := l.changeApps(l.ctx, func(e *entry) error {
		if e.apps.isLive(a) {
			return nil
		}
		outcome = errVersionStopped
		if a.row.Lapsed {
			return nil
		}
		a.stop(e)
		a.update(e, func(row *store.App) {
			row.Failures++
			row.Problem = problemText(fmt.Sprintf("it failed on %s, and will be built again: %v", did, cause))
		})
		l.logger.Warn("a version of an app that is not live has failed; this shard will build it again",
			"app", a.name, "version", a.version, "did", did, "in", rebuildWait(a.row.Failures), "err", cause)
		return nil
	})
	return cmp.Or(err, outcome)
}

// problemText bounds text that may quote a stranger's record.
func problemText(text string) string { return strings.ToValidUTF8(text[:min(len(text), 400)], "?") }

func rebuildWait(failures int) time.Duration {
	return min(time.Second/2<<min(failures, 16), maxRebuildWait)
}

// rebuild starts a stopped version afresh once its wait is over. A new leader
// does not wait, since its program may have been mended.
func (l *Leader) rebuild(a *appEntry) error {
	var due bool
	l.log.locked(func(*store.Header, *appSet) { due = time.Since(a.stoppedAt) >= rebuildWait(a.row.Failures) })
	if !due {
		return nil
	}
	return l.changeApps(l.ctx, func(e *entry) error {
		if a.row.Dropping {
			return nil
		}
		l.addApp(e, store.App{Name: a.name, Version: a.version, Failures: a.row.Failures, Problem: a.row.Problem})
		a.drop(e)
		return nil
	})
}

// adoptApps makes the shard's Go apps those of this node's program. It waits
// while that would lose a live app's state by mistake.
func (l *Leader) adoptApps() error {
	defer l.missing.Store(nil)
	for {
		var missing []string
		var differs bool
		l.log.locked(func(h *store.Header, apps *appSet) { missing, differs = l.compareApps(h, apps) })
		if len(missing) == 0 && !differs {
			return nil
		} else if len(missing) == 0 {
			return l.changeApps(l.ctx, l.matchProgram)
		}
		if l.missing.Swap(&missing) == nil {
			l.logger.Error("this program lacks an app that the mirror feeds, so the shard stands still: run a program that has the app, or drop it", "apps", missing)
		}
		if !syncx.Sleep(l.ctx, 200*time.Millisecond) {
			return ErrStopped
		}
	}
}

// MissingApps names the apps for lack of which the shard stands still.
func (l *Leader) MissingApps() []string {
	if missing := l.missing.Load(); missing != nil {
		return *missing
	}
	return nil
}

// compareApps names the apps to wait for, and reports whether there are others to add or drop.
func (l *Leader) compareApps(h *store.Header, apps *appSet) (missing []string, differs bool) {
	for _, a := range apps.list {
		if a.handler != nil || a.row.Dropping {
			continue
		}
		differs = true
		if h.LastRepo > 0 && apps.isLive(a) && !l.replaces(apps, a) {
			missing = append(missing, fmt.Sprintf("%s version %d", a.name, a.version))
		}
	}
	return missing, differs || len(l.unregistered(apps)) > 0
}

// replaces reports whether this node's program takes the place of a live version that it lacks.
// With only older versions that have yet to be built, it does so once no other node is known to have a newer program.
func (l *Leader) replaces(apps *appSet, a *appEntry) bool {
	fallback := func(b *appEntry) bool { return b.is(a.name) && b.handler != nil && b.built() }
	return slices.ContainsFunc(l.env.Apps, func(c app.Config) bool {
		return c.Name == a.name && (c.Version > a.version || slices.ContainsFunc(apps.list, fallback) || !l.overtaken())
	})
}

// unregistered returns the program's apps that the shard lacks.
func (l *Leader) unregistered(apps *appSet) []app.Config {
	return slices.DeleteFunc(slices.Clone(l.env.Apps), func(c app.Config) bool {
		return slices.ContainsFunc(apps.list, func(a *appEntry) bool { return a.is(c.Name) && a.version == c.Version })
	})
}

func (l *Leader) matchProgram(e *entry) error {
	for _, a := range e.apps.list {
		if a.handler == nil && !a.row.Dropping {
			l.logger.Info("this program lacks a version of an app, so the shard drops it", "app", a.name, "version", a.version)
			a.drop(e)
		}
	}
	for _, c := range l.unregistered(e.apps) {
		l.addApp(e, store.App{Name: c.Name, Version: c.Version})
	}
	return nil
}
