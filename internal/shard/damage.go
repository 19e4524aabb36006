package shard

import (
	"context"

	"github.com/larkfeed/atmirror/internal/store"
)

// reportDamage has the node find out whose copy is wrong, if err speaks of damage.
func (l *Leader) reportDamage(did string, err error) {
	if store.IsDamage(err) && l.env.OnDamage != nil {
		l.env.OnDamage(int(l.shard), did, err)
	}
}

// MarkDamaged takes a repo's copy out of use until it is repaired from its host.
func (l *Leader) MarkDamaged(ctx context.Context, did string, copyID uint64, why string) error {
	return l.each(ctx, []string{did}, func(_ int, r *repo) {
		if r.Copy == copyID {
			r.FoundDamaged(why)
		}
	})
}
