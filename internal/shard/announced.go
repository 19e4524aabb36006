package shard

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/verify"
)

// announced takes an #identity event. Each relay brings its own copy.
func (r *repo) announced(w actor.World, ev *verify.Event) {
	last := r.AnnouncedFor
	if r.AnnouncedOn(w, actor.Time(ev.Date)); r.AnnouncedFor != last {
		r.HandleAnnounced(ev.Handle)
	}
}

// markSameHandle is for a change that is about to be stored.
func (r *repo) markSameHandle(kind app.Kind, p *change.Prepared) {
	if kind == app.Identity && p.Logged != nil && r.Handle == r.saved.Handle && !r.saved.TellIdentity {
		p.Logged.SameHandle()
	}
}
