package apps

import (
	"github.com/larkfeed/atmirror/internal/shard/entry"
)

// mendFormat2 stops a version that format 2 let go on.
func (r *Registry) mendFormat2(a *Version) error {
	return r.log.Commit(r.ctx, func(e *entry.Entry) { r.mend(e, a, "a copy was damaged when it changed") })
}
