package apps

import (
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// NoteInexact stops the versions that are given a change which may lack ops, in the same
// write. Nothing can tell them which, so Tend builds them again from the copies that are held.
func (r *Registry) NoteInexact(e *entry.Entry, misled []*Version, did string) {
	for _, a := range misled {
		r.mend(e, a, "the copy of "+did+" was damaged")
	}
}

func (r *Registry) mend(e *entry.Entry, a *Version, why string) {
	if a.row.Lapsed {
		return
	}
	r.stop(e, a)
	r.update(e, a, func(row *store.App) { row.Mending, row.Problem = true, why+", so its shard builds the app again" })
	e.After(func() {
		r.config.Logger.Error("an app may have been misled by damage, so its reads fail until this shard has built it again", "app", a.name, "version", a.version, "why", why)
	})
}
