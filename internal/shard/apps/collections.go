package apps

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

// A version's rows stand for the records of its collections, so with another list it is built again. But a version that began
// with none may be given one, and may then meet a program without it: its code has always had to pass over the other records.

// Collections returns those whose ops the version gets.
func (a *Version) Collections() collections.Filter { return a.collections }

// Unchecked is as in [store.App].
func (a *Version) Unchecked() bool { return a.unchecked }

// collectionsOf returns the program's list for a version. One that it has only as a Previous keeps the list that it had.
func (r *Registry) collectionsOf(row store.App) collections.Filter {
	if _, due := find(*r.program.Load(), row); !due && len(row.Collections) > 0 {
		return row.Collections
	}
	list, _ := collections.Parse(r.configOf(row).Collections) // The node has checked it.
	return list
}

// relisted reports whether the program's list is news to a version's row. It needs the log's lock.
func (a *Version) relisted(h *store.Header) bool {
	return h.Format >= version.Eighth && a.handler != nil && !a.row.Lapsed &&
		!slices.Equal(a.collections, a.row.Collections) && (len(a.collections) > 0 || !a.row.Narrowed)
}

// relist has the versions' rows follow the program's lists.
func (r *Registry) relist() error {
	var due bool
	r.log.Locked(func(h *store.Header) {
		due = slices.ContainsFunc(r.list(), func(a *Version) bool { return a.relisted(h) })
	})
	if !due {
		return nil
	}
	return r.log.Commit(r.ctx, func(e *entry.Entry) {
		for _, a := range r.list() {
			switch {
			case !a.relisted(e.Header):
			case len(a.row.Collections) == 0:
				r.update(e, a, func(row *store.App) { row.Collections, row.Narrowed = a.collections, true })
			default:
				r.stop(e, a)
				r.update(e, a, func(row *store.App) { row.Problem = "its Collections have changed, so it is built again" })
				r.config.Logger.Warn("an app's Collections have changed without its Version, so its reads fail until it is built again", "app", a.name, "version", a.version)
			}
		}
	})
}
