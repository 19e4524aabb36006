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
	oldest := min(ev.Rev, cmp.Or(r.InLog.Streamed, ev.Rev))
	for _, op := range ev.ClaimedOps() {
		_, rkey := atp.SplitPath(op.Path)
		if date, ok := atp.RevFromText(rkey); ok && op.Action != atp.Delete {
			oldest = min(oldest, date)
		}
	}
	r.InLog.Streamed = max(oldest, 1)
}
