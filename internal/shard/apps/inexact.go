package apps

import (
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// NoteInexact records that some versions are given a change that may lack ops. Nothing can tell them which.
func (r *Registry) NoteInexact(e *entry.Entry, misled []*Version, did string) {
	for _, a := range misled {
		r.update(e, a, func(row *store.App) { row.Inexact++ })
		e.After(func() {
			r.config.Logger.Error("an app was given a damaged repo's deletes, and may count wrongly until its version is raised", "app", a.name, "did", did)
		})
	}
}
