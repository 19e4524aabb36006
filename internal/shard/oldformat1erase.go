package shard

import (
	"math"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

// The consumers' own logs of format 1 cannot lose one repo, so they go whole.

// inOwnLogs reports whether any is left that may have something of a repo, and whether a consumer has yet to read one.
func (l *Leader) inOwnLogs(s *actor.State) (kept, unread bool) {
	l.log.Locked(func(h *store.Header) {
		kept = changelog.MayBeInOwnLogs(h.Changes, s) && l.consumers.OwnLogDue(math.MaxUint64) != ""
		unread = kept && len(l.consumers.BehindInOwnLog(h.Changes)) > 0
	})
	return kept, unread
}

// eraseFromOwnLogs reports whether they are rid of an account.
func (l *Leader) eraseFromOwnLogs(did string, mayWait bool) (bool, error) {
	s, err := l.view.State(did)
	for err == nil {
		if kept, unread := l.inOwnLogs(&s); !kept || unread && mayWait {
			return !kept, nil
		}
		err = l.UpdateConsumers(l.ctx, func(u changelog.Update, cs *changelog.Consumers) error {
			return cs.DeleteOwnLog(u, l.view, cs.OwnLogDue(math.MaxUint64))
		})
	}
	return false, err
}
