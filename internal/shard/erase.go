package shard

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// erasingAtOnce bounds the erased accounts that one round looks at.
const erasingAtOnce = 2000

// erasureRounds is what a leader remembers from one round of erasures to the next.
type erasureRounds struct {
	// after is the account that the next round follows, so that those which wait hold up no others.
	after string
	// backups counts those that wait for erased accounts to leave the log.
	backups atomic.Int32
	ages    erasureAges
}

// finishErasures takes erased accounts out of the logs. Once no consumer is waited for, it counts
// the erasure in the header, from where the nodes take it to their disks. It must not run beside a trim.
func (l *Leader) finishErasures() error {
	if err := l.forgetHurried(); err != nil {
		return err
	}
	mayWait, logged, err := l.dueErasures()
	if len(mayWait) == 0 || err != nil {
		return err
	}
	if err := l.eraseLabels(slices.Sorted(maps.Keys(mayWait))); err != nil {
		return err
	}
	if logged {
		if cleared, err := l.apps.ClearStopped(); !cleared || err != nil {
			return err
		}
		// What is set aside goes first, or a consumer could get it without the entries that are still in the log.
		overdue := slices.DeleteFunc(slices.Sorted(maps.Keys(mayWait)), func(did string) bool { return mayWait[did] })
		if err := l.dropAside(overdue); err != nil {
			return err
		}
		if err := l.eraseFromLogs(mayWait); err != nil {
			return err
		}
	}
	var done []string
	for _, did := range slices.Sorted(maps.Keys(mayWait)) {
		purges, err := changelog.AsidePurges(l.view, did)
		if err != nil {
			return err
		}
		if rid, err := l.eraseFromOwnLogs(did, mayWait[did]); err != nil {
			return err
		} else if rid && (!mayWait[did] || !l.needed(purges)) {
			done = append(done, did)
		}
	}
	if err := l.dropAside(done); len(done) == 0 || err != nil {
		return err
	}
	l.erasures.ages.forget(done)
	var count uint32
	err = l.log.Commit(l.ctx, func(e *entry.Entry) {
		changelog.Tick(&e.Header.Changes, time.Now()) // A replica that has reached the log's head then has none of the entries.
		count = changelog.CountErasure(e.Header)
	})
	if err != nil {
		return err
	}
	return l.each(l.ctx, done, func(_ int, r *repo) { r.endErasure(count) })
}

// dueErasures returns the accounts whose erasure can take a step, each with whether it may still wait for
// consumers, and whether any has had an entry. Consumers that keep up get a moment to read the purge in the log.
func (l *Leader) dueErasures() (mayWait map[string]bool, logged bool, err error) {
	rounds, limits := &l.erasures, l.env.Limits
	pending, err := l.view.Exclusions(store.Excluded{In: store.Erasing, Name: rounds.after}, store.Erasing, erasingAtOnce)
	if rounds.after = ""; len(pending) == 0 || err != nil {
		return nil, false, err
	} else if len(pending) == erasingAtOnce {
		rounds.after = pending[len(pending)-1].Name
	}
	var consumed bool
	l.log.Locked(func(h *store.Header) { _, consumed = l.consumers.Acked(h.Changes) })
	mayWait = map[string]bool{}
	for _, account := range pending {
		did := account.Name
		busy := l.isBusy(did) // A download that has been called off may still have its file.
		s, err := l.view.State(did)
		if err != nil {
			return nil, false, err
		}
		age := rounds.ages.of(did, s.InLog.Last, l.env.Wall.Witnessed())
		if fresh := consumed && s.Rev != 0 && age < limits.Grace && rounds.backups.Load() == 0; fresh || busy || !isPurged(&s) {
			continue
		}
		hurried, err := l.view.IsHurried(did)
		if err != nil {
			return nil, false, err
		}
		waits, err := l.onlyWaits(did, &s)
		if err != nil {
			return nil, false, err
		} else if patient := age < limits.Grace || !hurried && age < limits.ErasureWait; !patient || !waits {
			mayWait[did], logged = patient, logged || s.Rev != 0 || s.InLog.Last != 0
		}
	}
	return mayWait, logged, nil
}

func isPurged(s *actor.State) bool { return !s.NeedsPurge() && s.Inbox == 0 }

// onlyWaits reports whether all of an erased account's entries are set aside, and some consumer needs them.
func (l *Leader) onlyWaits(did string, s *actor.State) (bool, error) {
	if inLog, err := l.view.HasErasure(s.InLog.Last); inLog || err != nil {
		return false, err
	}
	purges, err := changelog.AsidePurges(l.view, did)
	_, unread := l.inOwnLogs(s)
	return unread || l.needed(purges), err
}

// needed reports whether some consumer needs any of these purges.
func (l *Leader) needed(purges []changelog.Entry) (needed bool) {
	if len(purges) > 0 {
		l.log.Locked(func(h *store.Header) { needed = l.consumers.Need(h.Changes, purges) })
	}
	return needed
}

func (l *Leader) eraseFromLogs(mayWait map[string]bool) error {
	err := l.eraseEntries(func() ([]store.Erasure, error) {
		erasures, err := changelog.OldestErasures(l.view, maps.Keys(mayWait))
		for i := range erasures {
			purges, err := changelog.PurgesOf(l.view, erasures[i])
			if err != nil {
				return nil, err
			}
			erasures[i].SetAside = mayWait[purges[0].DID()] && l.needed(purges)
		}
		return erasures, err
	})
	if err != nil {
		return err
	}
	return l.apps.EraseLogs()
}

// dropAside deletes all that is set aside of some accounts.
func (l *Leader) dropAside(dids []string) error {
	for len(dids) > 0 {
		w := l.shard.NewWrites()
		for len(dids) > 0 {
			if all, err := w.DropAside(l.view, dids[0]); err != nil {
				return err
			} else if !all {
				break
			}
			dids = dids[1:]
		}
		if w.Rows() == 0 {
			break
		} else if err := l.log.Commit(l.ctx, func(e *entry.Entry) { e.Take(w) }); err != nil {
			return err
		}
	}
	return nil
}

// HurryErasures has those of some accounts wait for no consumer.
func (l *Leader) HurryErasures(ctx context.Context, dids []string) error {
	return l.setHurried(ctx, dids, true)
}

func (l *Leader) setHurried(ctx context.Context, dids []string, hurried bool) error {
	return l.log.Commit(ctx, func(e *entry.Entry) {
		for _, did := range dids {
			e.SetHurried(did, hurried)
		}
	})
}

// forgetHurried keeps that order from outlasting its erasure.
func (l *Leader) forgetHurried() error {
	hurried, err := l.view.Hurried(erasingAtOnce)
	var over []string
	for _, did := range hurried {
		if erasing, err := l.view.IsExcluded(store.Excluded{In: store.Erasing, Name: did}); err != nil {
			return err
		} else if !erasing {
			over = append(over, did)
		}
	}
	if len(over) == 0 || err != nil {
		return err
	}
	return l.setHurried(l.ctx, over, false)
}

// clearErased is for a backup. It returns once the erased accounts that are purged have left the log, and gives them no grace.
func (l *Leader) clearErased(ctx context.Context) error {
	l.erasures.backups.Add(1)
	defer l.erasures.backups.Add(-1)
	for cleared := (store.Excluded{In: store.Erasing}); ; {
		next, err := l.view.Exclusions(cleared, store.Erasing, 1)
		if len(next) == 0 || err != nil {
			return err
		}
		s, err := l.view.State(next[0].Name)
		if err == nil && isPurged(&s) {
			_, err = l.eraseFromOwnLogs(next[0].Name, false)
		}
		if err != nil {
			return err
		}
		switch inLog, err := l.view.HasErasure(s.InLog.Last); {
		case err != nil:
			return err
		case !inLog || !isPurged(&s):
			cleared = next[0]
		case !syncx.Sleep(ctx, erasurePoll):
			return ctx.Err()
		}
	}
}
