package actor

import (
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

func isDelete(op atp.Op) bool { return op.Action == atp.Delete }

// swallowsDeletes reports whether a commit claims deletes, and the first load covers it, or will.
func (r *Repo) swallowsDeletes(w World, ev *verify.Event) bool {
	covered := r.Rev == 0 && r.Known && !r.InLog.Forgotten || r.Loaded() && !r.Damaged && ev.Rev <= r.InLog.Ahead
	return covered && !r.Gone() && !r.ignores(w) && ev.Kind == verify.KindCommit && !future(w, ev.Rev) && slices.ContainsFunc(ev.ClaimedOps(), isDelete)
}

// covered is the verdict on a commit that needs no applying. Its deletes cannot be told without the key.
func (r *Repo) covered(w World, ev *verify.Event) Verdict {
	if !r.HasKey(w) && r.swallowsDeletes(w, ev) && r.awaitKey(w) {
		return Verdict{Outcome: Wait}
	}
	return Verdict{Outcome: Ignore}
}

// SwallowedDeletes returns the proven deletes of a commit that the first load covers, or will. A load shows nothing of them.
func (r *Repo) SwallowedDeletes(w World, ev *verify.Event) (deletes []atp.Op) {
	if !r.swallowsDeletes(w, ev) || !r.HasKey(w) || r.Key == "" || ev.Verify(r.Key) != nil {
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
