package actor

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A repo is chosen by a commit that writes a record of the signal collection, unless the operator has removed it.

// Signals reports whether an event claims to be such a commit.
func (r *Repo) Signals(w World, ev *verify.Event) bool {
	return w.Signal != "" && r.unchosen(w) && !r.Removed() && ev.Kind == verify.KindCommit && writes(ev.ClaimedOps(), w.Signal)
}

func writes(ops []atp.Op, collection string) bool {
	return slices.ContainsFunc(ops, func(op atp.Op) bool {
		in, _ := atp.SplitPath(op.Path)
		return in == collection && op.Action != atp.Delete
	})
}

// judgeSignal returns Apply if the claim is true. Nothing takes a choice back.
func (r *Repo) judgeSignal(w World, ev *verify.Event, from *Stored) Outcome {
	switch ops, _, err := ev.Prove(); {
	case err != nil || !writes(ops, w.Signal):
		return Reject
	case r.awaitKey(w):
		return Wait
	case r.Key == "" || ev.Verify(r.Key) != nil:
		return r.badSignature(w, from)
	}
	return Apply
}
