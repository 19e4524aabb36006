package actor

import (
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// SwallowedDeletes returns the proven deletes of a commit that the first load covers, or will. A load shows nothing of them.
func (r *Repo) SwallowedDeletes(w World, ev *verify.Event) (deletes []atp.Op) {
	isDelete := func(op atp.Op) bool { return op.Action == atp.Delete }
	swallowed := r.Rev == 0 && r.Known && !r.InLog.Forgotten || r.Loaded() && !r.Damaged && ev.Rev <= r.InLog.Ahead
	if !swallowed || r.Gone() || r.ignores(w) || ev.Kind != verify.KindCommit || future(w, ev.Rev) || !slices.ContainsFunc(ev.ClaimedOps(), isDelete) {
		return nil
	} else if !r.HasKey(w) || r.Key == "" || ev.Verify(r.Key) != nil {
		return nil
	}
	ops, _, _ := ev.Prove() // There are none without a proof.
	for _, op := range ops {
		if isDelete(op) {
			deletes = append(deletes, atp.Op{Action: atp.Delete, Path: op.Path})
		}
	}
	return deletes
}

// HandleAnnounced takes the handle of an #identity event. The held one again is how an account says that it works now.
func (r *Repo) HandleAnnounced(handle string) {
	if r.Served() && handle != "" && strings.EqualFold(handle, r.Handle) {
		r.TellIdentity = true
	}
}
