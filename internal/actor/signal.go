package actor

import (
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// TrackIfSignalled chooses a repo whose commit writes a record of the signal collection, if there
// is one, unless the operator has removed it. The commit is not verified yet, so it only causes a fetch.
func (r *Repo) TrackIfSignalled(w World, signal string, ev *verify.Event) {
	if signal == "" || !r.unchosen(w) || r.Removed() {
		return
	}
	for _, op := range ev.ClaimedOps() {
		if collection, _ := atp.SplitPath(op.Path); collection == signal && op.Action != atp.Delete {
			r.Track(w)
			return
		}
	}
}
