package shard

import (
	"context"
	"fmt"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
)

// reportDamage has the node find out whose copy is wrong, if err speaks of damage.
func (l *Leader) reportDamage(did string, err error) {
	if store.IsDamage(err) && l.env.OnDamage != nil {
		l.env.OnDamage(int(l.shard), did, err)
	}
}

// checkInboxCount mends a state that counted fewer frames than have left its inbox. Such a count would hide the next ones from every review.
func (r *repo) checkInboxCount() {
	if r.Inbox < 0 || r.InboxBytes < 0 {
		r.l.reportDamage("", fmt.Errorf("%w: the state of %s counts too few waiting commits", store.ErrCorrupt, r.DID))
		r.Inbox, r.InboxBytes = max(r.Inbox, 0), max(r.InboxBytes, 0)
	}
}

// MarkDamaged takes a repo's copy out of use until it is repaired from its host.
func (l *Leader) MarkDamaged(ctx context.Context, did string, copyID uint64, why string) error {
	l.jobs.Reprieve(l.ctx, did, copyID) // If it can, the repo has another copy.
	return l.each(ctx, []string{did}, func(_ int, r *repo) {
		if r.Copy == copyID {
			r.FoundDamaged(why)
		}
	})
}

// reprieveDamaged looks again at the copies that earlier leaders found damaged. Their hosts may never answer.
func (l *Leader) reprieveDamaged() error {
	for after := ""; ; {
		dids, err := l.view.Troubled(store.Parked, after, 1000)
		if len(dids) == 0 || err != nil {
			return err
		}
		for _, after = range dids {
			if s, err := l.view.State(after); err != nil {
				return err
			} else if !s.Damaged {
				continue
			} else if err := l.giveWayAs(l.ctx, sched.Upkeep); err != nil {
				return err
			}
			l.jobs.Reprieve(l.ctx, after, 0)
		}
	}
}
