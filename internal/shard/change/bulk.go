package change

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
)

// Bulk is a change that is prepared beside the repo's queue, while the repo is frozen.
// The caller holds the repo in memory.
type Bulk struct {
	DID   string
	Class actor.Class
	// Urgent ends the yielding once the repo is frozen, since its commits wait.
	Urgent bool
	// Downloaded waits for another large change to end, since failing would cost a request and a backoff.
	Downloaded bool
	// Light takes less than a step and next to no memory. So it needs no place, and goes on in its caller's step.
	Light bool
	// Settled has the store show all about the repo before the change is published.
	Settled bool
	// Check runs on the queue, before the repo is frozen and again before the
	// change is published. An error calls the change off.
	Check func(r *actor.Repo, publishing bool) error
	// Build prepares the change on top of base.
	Build func(p *Prepared, base *actor.State) (Update, error)
}

// Update is what a change does to its repo's state, as it is published.
type Update func(*actor.Repo, actor.World)

// SchedClass is the class of the work that a request to a host brings.
func SchedClass(c actor.Class) sched.Class {
	if c == actor.Repair || c == actor.Question { // A question brings next to none.
		return sched.Repair
	}
	return sched.Load
}
