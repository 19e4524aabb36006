package shard

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// erasingAtOnce bounds the erased accounts that one round looks at.
const erasingAtOnce = 10_000

// finishErasures deletes what a purge leaves for later, whatever consumers have acked, and then
// counts the erasure in the header, from where the nodes take it to their disks. It must not run beside a trim.
func (l *Leader) finishErasures() error {
	due, logged, err := l.dueErasures()
	if len(due) == 0 || err != nil {
		return err
	}
	if logged {
		if cleared, err := l.apps.ClearStopped(); !cleared || err != nil {
			return err
		}
		if err := l.eraseFromLogs(due); err != nil {
			return err
		}
	}
	var count uint32
	err = l.log.Commit(l.ctx, func(e *entry.Entry) {
		changelog.Tick(&e.Header.Changes, time.Now()) // A replica that has reached the log's head then has none of the entries.
		e.Header.Erasures++
		count = e.Header.Erasures
	})
	if err != nil {
		return err
	}
	return l.each(l.ctx, slices.Sorted(maps.Keys(due)), func(_ int, r *repo) { r.ErasedIn(count) })
}

// dueErasures returns the accounts that are purged and at rest, and whether any was ever loaded.
// Consumers that keep up get a moment to read the purge with its deletes.
func (l *Leader) dueErasures() (due map[string]bool, logged bool, err error) {
	pending, err := l.view.Exclusions(store.Excluded{In: store.Erasing}, store.Erasing, erasingAtOnce)
	if len(pending) == 0 || err != nil {
		return nil, false, err
	}
	var consumed bool
	l.log.Locked(func(h *store.Header) { _, consumed = l.consumers.Acked(h.Changes) })
	due = map[string]bool{}
	for _, account := range pending {
		busy := l.isBusy(account.Name) // A download that has been called off may still have its file.
		s, err := l.view.State(account.Name)
		if err != nil {
			return nil, false, err
		}
		fresh := consumed && s.Rev != 0 && time.Since(changelog.TimeOf(s.InLog.Last)).Abs() < l.env.Limits.Grace
		if !busy && !s.NeedsPurge() && s.Inbox == 0 && !fresh {
			due[account.Name], logged = true, logged || s.Rev != 0
		}
	}
	return due, logged, nil
}

func (l *Leader) eraseFromLogs(dids map[string]bool) error {
	err := l.eraseEntries(func() ([]store.Erasure, error) { return changelog.OldestErasures(l.view, dids) })
	// The consumers' own logs of format 1 cannot lose one repo, so they go whole.
	for more := true; more && err == nil; {
		err = l.UpdateConsumers(l.ctx, func(u changelog.Update, cs *changelog.Consumers) error {
			name := cs.OwnLogDue(math.MaxUint64)
			more = name != ""
			return cs.DeleteOwnLog(u, l.view, name)
		})
	}
	if err != nil {
		return err
	}
	return l.apps.EraseLogs()
}
