package retention

import (
	"math"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// The consumers' own logs of format 1 cannot lose one repo, so they go whole.

// inOwnLogs reports whether any is left that may have something of a repo, and whether a consumer has yet to read one.
func (k *Keeper) inOwnLogs(s *actor.State) (kept, unread bool) {
	k.Log.Locked(func(h *store.Header) {
		kept = changelog.MayBeInOwnLogs(h.Changes, s) && k.Consumers.OwnLogDue(math.MaxUint64) != ""
		unread = kept && len(k.Consumers.BehindInOwnLog(h.Changes)) > 0
	})
	return kept, unread
}

// eraseFromOwnLogs reports whether they are rid of an account.
func (k *Keeper) eraseFromOwnLogs(did string, mayWait bool) (bool, error) {
	s, err := k.View.State(did)
	for err == nil {
		if kept, unread := k.inOwnLogs(&s); !kept || unread && mayWait {
			return !kept, nil
		}
		err = k.UpdateConsumers(k.Ctx, func(u changelog.Update, cs *changelog.Consumers) error {
			return cs.DeleteOwnLog(u, k.View, cs.OwnLogDue(math.MaxUint64))
		})
	}
	return false, err
}
