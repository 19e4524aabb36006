package actor

import (
	"cmp"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// noteStreamed remembers how far back the keys of a commit reach that the first load will swallow.
// The commit is not verified, and only widens what is told of a load that is.
func (r *Repo) noteStreamed(ev *verify.Event) {
	if r.Loaded() || ev.Kind != verify.KindCommit {
		return
	}
	r.InLog.Streamed = max(min(oldestDate(ev), cmp.Or(r.InLog.Streamed, ev.Rev)), 1)
}

// noteOvertaken is noteStreamed for a commit that comes after the load. Each time costs
// all readers the repo's records, so the second time reaches back to the very first.
func (r *Repo) noteOvertaken(ev *verify.Event) {
	in := &r.InLog
	if in.Ahead == 0 || ev.Rev > in.Ahead {
		return // A repair has told of it, or it is a repeat.
	}
	if oldest := max(oldestDate(ev), 1); in.Streamed == 0 || oldest < in.Streamed {
		if in.Streamed, in.Untold = oldest, true; in.Retold {
			in.Streamed = 1
		}
	}
}

// oldestDate returns the earliest of a commit's revision and the keys that it writes.
func oldestDate(ev *verify.Event) atp.Rev {
	oldest := ev.Rev
	for _, op := range ev.ClaimedOps() {
		_, rkey := atp.SplitPath(op.Path)
		if date, ok := atp.RevFromText(rkey); ok && op.Action != atp.Delete {
			oldest = min(oldest, date)
		}
	}
	return oldest
}
