package scrub

import (
	"cmp"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// checkIndex reads each file of the node's index once in a period, for the sake of its checksums. The index mends itself.
func (sv *Service) checkIndex() {
	pass := &scrubPass{sv: sv, every: cmp.Or(sv.cfg.Every, DefaultEvery)}
	for idle := true; !idle || syncx.Sleep(sv.ctx, min(pass.every, time.Minute)); {
		if idle = sv.cfg.Yield() != nil; !idle {
			pass.rested = time.Now()
			found, err := sv.cfg.Index.Check(pass.every, pass.rest)
			idle = !found || err != nil
		}
	}
}
