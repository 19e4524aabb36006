package retention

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
func (k *Keeper) finishErasures() error {
	if err := k.forgetHurried(); err != nil {
		return err
	}
	mayWait, logged, err := k.dueErasures()
	if len(mayWait) == 0 || err != nil {
		return err
	}
	if err := k.EraseLabels(slices.Sorted(maps.Keys(mayWait))); err != nil {
		return err
	}
	if logged {
		if cleared, err := k.Apps.ClearStopped(); !cleared || err != nil {
			return err
		}
		// What is set aside goes first, or a consumer could get it without the entries that are still in the log.
		overdue := slices.DeleteFunc(slices.Sorted(maps.Keys(mayWait)), func(did string) bool { return mayWait[did] })
		if err := k.dropAside(overdue); err != nil {
			return err
		}
		if err := k.eraseFromLogs(mayWait); err != nil {
			return err
		}
	}
	var done []string
	for _, did := range slices.Sorted(maps.Keys(mayWait)) {
		purges, err := changelog.AsidePurges(k.View, did)
		if err != nil {
			return err
		}
		if rid, err := k.eraseFromOwnLogs(did, mayWait[did]); err != nil {
			return err
		} else if rid && (!mayWait[did] || !k.needed(purges)) {
			done = append(done, did)
		}
	}
	if err := k.dropAside(done); len(done) == 0 || err != nil {
		return err
	}
	k.erasures.ages.forget(done)
	var count uint32
	err = k.Log.Commit(k.Ctx, func(e *entry.Entry) {
		changelog.Tick(&e.Header.Changes, time.Now()) // A replica that has reached the log's head then has none of the entries.
		count = changelog.CountErasure(e.Header)
	})
	if err != nil {
		return err
	}
	return k.EndErasures(done, count)
}

// dueErasures returns the accounts whose erasure can take a step, each with whether it may still wait for
// consumers, and whether any has had an entry. Consumers that keep up get a moment to read the purge in the log.
func (k *Keeper) dueErasures() (mayWait map[string]bool, logged bool, err error) {
	rounds, limits := &k.erasures, k.Limits
	pending, err := k.View.Exclusions(store.Excluded{In: store.Erasing, Name: rounds.after}, store.Erasing, erasingAtOnce)
	if rounds.after = ""; len(pending) == 0 || err != nil {
		return nil, false, err
	} else if len(pending) == erasingAtOnce {
		rounds.after = pending[len(pending)-1].Name
	}
	var consumed bool
	k.Log.Locked(func(h *store.Header) { _, consumed = k.Consumers.Acked(h.Changes) })
	mayWait = map[string]bool{}
	for _, account := range pending {
		did := account.Name
		busy := k.IsBusy(did) // A download that has been called off may still have its file.
		s, err := k.View.State(did)
		if err != nil {
			return nil, false, err
		}
		age := rounds.ages.of(did, s.InLog.Last, k.Wall.Witnessed())
		if fresh := consumed && s.Rev != 0 && age < limits.Grace && rounds.backups.Load() == 0; fresh || busy || !isPurged(&s) {
			continue
		}
		hurried, err := k.View.IsHurried(did)
		if err != nil {
			return nil, false, err
		}
		waits, err := k.onlyWaits(did, &s)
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
func (k *Keeper) onlyWaits(did string, s *actor.State) (bool, error) {
	if inLog, err := k.View.HasErasure(s.InLog.Last); inLog || err != nil {
		return false, err
	}
	purges, err := changelog.AsidePurges(k.View, did)
	_, unread := k.inOwnLogs(s)
	return unread || k.needed(purges), err
}

// needed reports whether some consumer needs any of these purges.
func (k *Keeper) needed(purges []changelog.Entry) (needed bool) {
	if len(purges) > 0 {
		k.Log.Locked(func(h *store.Header) { needed = k.Consumers.Need(h.Changes, purges) })
	}
	return needed
}

func (k *Keeper) eraseFromLogs(mayWait map[string]bool) error {
	err := k.eraseEntries(func() ([]store.Erasure, error) {
		erasures, err := changelog.OldestErasures(k.View, maps.Keys(mayWait))
		for i := range erasures {
			purges, err := changelog.PurgesOf(k.View, erasures[i])
			if err != nil {
				return nil, err
			}
			erasures[i].SetAside = mayWait[purges[0].DID()] && k.needed(purges)
		}
		return erasures, err
	})
	if err != nil {
		return err
	}
	return k.Apps.EraseLogs()
}

// dropAside deletes all that is set aside of some accounts.
func (k *Keeper) dropAside(dids []string) error {
	for len(dids) > 0 {
		w := k.View.Shard.NewWrites()
		for len(dids) > 0 {
			if all, err := w.DropAside(k.View, dids[0]); err != nil {
				return err
			} else if !all {
				break
			}
			dids = dids[1:]
		}
		if w.Rows() == 0 {
			break
		} else if err := k.Log.Commit(k.Ctx, func(e *entry.Entry) { e.Take(w) }); err != nil {
			return err
		}
	}
	return nil
}

// HurryErasures has those of some accounts wait for no consumer.
func (k *Keeper) HurryErasures(ctx context.Context, dids []string) error {
	return k.setHurried(ctx, dids, true)
}

func (k *Keeper) setHurried(ctx context.Context, dids []string, hurried bool) error {
	return k.Log.Commit(ctx, func(e *entry.Entry) {
		for _, did := range dids {
			e.SetHurried(did, hurried)
		}
	})
}

// forgetHurried keeps that order from outlasting its erasure.
func (k *Keeper) forgetHurried() error {
	hurried, err := k.View.Hurried(erasingAtOnce)
	var over []string
	for _, did := range hurried {
		if erasing, err := k.View.IsExcluded(store.Excluded{In: store.Erasing, Name: did}); err != nil {
			return err
		} else if !erasing {
			over = append(over, did)
		}
	}
	if len(over) == 0 || err != nil {
		return err
	}
	return k.setHurried(k.Ctx, over, false)
}

// clearErased is for a backup. It returns once the erased accounts that are purged have left the log, and gives them no grace.
func (k *Keeper) clearErased(ctx context.Context) error {
	k.erasures.backups.Add(1)
	defer k.erasures.backups.Add(-1)
	for cleared := (store.Excluded{In: store.Erasing}); ; {
		next, err := k.View.Exclusions(cleared, store.Erasing, 1)
		if len(next) == 0 || err != nil {
			return err
		}
		s, err := k.View.State(next[0].Name)
		if err == nil && isPurged(&s) {
			_, err = k.eraseFromOwnLogs(next[0].Name, false)
		}
		if err != nil {
			return err
		}
		switch inLog, err := k.View.HasErasure(s.InLog.Last); {
		case err != nil:
			return err
		case !inLog || !isPurged(&s):
			cleared = next[0]
		case !syncx.Sleep(ctx, erasurePoll):
			return ctx.Err()
		}
	}
}

// erasurePoll spaces the looks at a change log that is being erased.
const erasurePoll = 50 * time.Millisecond

// Acked returns the position up to which every consumer has acked the change log.
func (k *Keeper) Acked() (position uint64) {
	k.Log.Locked(func(h *store.Header) { position, _ = k.Consumers.Acked(h.Changes) })
	return position
}

// AwaitErasure returns once the purged repos are gone from the apps' logs, and from the change log if their purge
// is at or before a position and acked, or an erasure. A shard that stands still for lack of an app is left as it is.
// The acks have stood at that position since a time, if that is not zero.
func (k *Keeper) AwaitErasure(ctx context.Context, upTo uint64, since time.Time) error {
	if k.Apps.Missing() != nil {
		return nil
	} else if err := k.clearErased(ctx); err != nil {
		return err
	} else if err := k.Apps.EraseLogs(); err != nil {
		return err
	}
	for {
		if upTo = min(upTo, k.Acked()); !since.IsZero() && time.Since(since) >= k.Limits.Grace {
			k.acked.graced.Store(max(upTo, k.acked.graced.Load()))
		}
		if due, err := k.View.Erasures(upTo, 1); len(due) == 0 || err != nil {
			return err
		} else if !syncx.Sleep(ctx, erasurePoll) {
			return ctx.Err()
		}
	}
}
