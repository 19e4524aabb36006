// Package retention decides how long a shard keeps what consumers may need. It trims the change log,
// and takes purged and erased accounts out of it.
package retention

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/visit"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// erasuresAtOnce bounds the purged repos whose entries are removed by one write.
	erasuresAtOnce = 256
	// dropPatience is how long the node that began a drop has to finish it.
	dropPatience = 3 * time.Second
)

// Limits bound the change log.
type Limits struct {
	// Age, Bytes and Least are as in [changelog.Retention], but Bytes is for all shards together.
	Age, Least time.Duration
	Bytes      uint64
	// Grace is how long a purged repo's entries stay after the last consumer has acked
	// the purge, for another connection of that consumer which is a little behind.
	Grace time.Duration
	// ErasureWait is how long an erasure waits for the consumers that need its deletes.
	ErasureWait time.Duration
}

// Used returns how near a stretch of the log is to being trimmed, which it is at 1.
func (k Limits) Used(age time.Duration, bytes uint64) float64 {
	bySize := min(float64(bytes)/float64(max(k.Bytes, 1)), float64(age)/float64(max(k.Least, 1)))
	return max(float64(age)/float64(max(k.Age, 1)), bySize)
}

// Config is what a Keeper needs of its leader.
type Config struct {
	*visit.Shard
	Apps      *apps.Registry
	Consumers *changelog.Consumers // guarded by the log's lock
	Limits    Limits
	Wall      *clock.Wall
	// FinishDrop, which must not block, drops a consumer in all shards.
	FinishDrop func(name string, ordered uint64)
	// IsBusy reports whether a repo's stored state may be out of date.
	IsBusy      func(did string) bool
	EraseLabels func(dids []string) error
	// EndErasures tells some repos the count of erasures that includes theirs.
	EndErasures func(dids []string, count uint32) error
}

// Keeper lasts for one lead.
type Keeper struct {
	Config
	acked    ackedPast
	logAge   logAge
	erasures erasureRounds
}

// Tend is called once a second.
func (k *Keeper) Tend() error {
	if err := k.tendLog(); err != nil {
		return err
	}
	return k.finishErasures()
}

// UpdateConsumers runs fn, and returns its error once what it wrote has committed.
// A refusal waits too, since only a leader that can still commit may give one.
func (k *Keeper) UpdateConsumers(ctx context.Context, fn func(changelog.Update, *changelog.Consumers) error) error {
	var refusal error
	err := k.Log.Commit(ctx, func(e *entry.Entry) {
		refusal = fn(e.Changes(), k.Consumers)
	})
	if err != nil {
		return err
	}
	return refusal
}

// DeleteConsumer is the second step of a drop.
func (k *Keeper) DeleteConsumer(ctx context.Context, name string) error {
	return k.UpdateConsumers(ctx, func(u changelog.Update, cs *changelog.Consumers) error { return cs.Delete(u, k.View, name) })
}

// ackedPast is where all consumers' acks stood at some times.
type ackedPast struct {
	seen []ackedThen // oldest first
	// graced is where they stood a whole grace ago, perhaps under another leader.
	graced    atomic.Uint64
	countedAt time.Time // by countGrace
}

type ackedThen struct {
	at       time.Time
	position uint64
}

// since notes where the acks stand now, and returns where they stood at a time, or 0.
func (past *ackedPast) since(then time.Time, now ackedThen) (position uint64) {
	for past.seen = append(past.seen, now); len(past.seen) > 0 && !past.seen[0].at.After(then); past.seen = past.seen[1:] {
		position = past.seen[0].position
	}
	return max(position, past.graced.Load())
}

// tendLog trims the change log, and removes from it what no consumer needs any more.
func (k *Keeper) tendLog() error {
	limits, now := k.Limits, time.Now()
	header, err := k.View.Header()
	if err != nil {
		return err
	}
	log, date := header.Changes, k.Wall.Witnessed()
	keep := k.logAge.retention(limits, logSighting{now, date, log.Head})
	keep.Bytes = limits.Bytes / uint64(k.Shards)
	var acked uint64
	var needed bool
	var ownLog string
	var dropping map[string]uint64
	k.Log.Locked(func(*store.Header) {
		acked, needed = k.Consumers.Acked(log)
		keep.Held = cmp.Or(k.Consumers.Held(k.Wall.Agreed()), k.Consumers.Held(now)) // A hold may be from before the clock went wrong.
		ownLog, dropping = k.Consumers.OwnLogDue(max(log.Start, keep.Young-1)), k.Consumers.Dropping()
	})
	for name, ordered := range dropping {
		if now.Sub(changelog.TimeOf(ordered)).Abs() > dropPatience {
			k.FinishDrop(name, ordered)
		}
	}
	if ownLog != "" {
		err := k.UpdateConsumers(k.Ctx, func(u changelog.Update, cs *changelog.Consumers) error { return cs.DeleteOwnLog(u, k.View, ownLog) })
		if err != nil {
			return err
		}
	}
	if needed {
		if err := k.countGrace(acked, now); err != nil {
			return err
		}
		acked = min(acked, k.acked.since(now.Add(-limits.Grace), ackedThen{now, acked}))
	}
	if err := k.eraseEntries(func() ([]store.Erasure, error) { return k.View.Erasures(max(acked, log.Start), erasuresAtOnce) }); err != nil {
		return err
	}
	w := k.View.Shard.NewWrites()
	if log, err = changelog.Trim(k.View, w, log, keep, date); err != nil || w.Rows() == 0 {
		return err
	}
	return k.Log.Commit(k.Ctx, func(e *entry.Entry) {
		e.Take(w)
		e.Header.Changes.Start, e.Header.Changes.Trimmed = log.Start, log.Trimmed
	})
}

// eraseEntries removes the entries of purged repos until list finds none.
func (k *Keeper) eraseEntries(list func() ([]store.Erasure, error)) error {
	for {
		due, err := list()
		if len(due) == 0 || err != nil {
			return err
		}
		w := k.View.Shard.NewWrites()
		for i, erasure := range due {
			if err := changelog.Erase(k.View, w, erasure); err != nil {
				return err
			} else if w.Len() >= entry.PartBytes {
				due = due[:i+1]
				break
			}
		}
		err = k.Log.Commit(k.Ctx, func(e *entry.Entry) {
			e.Take(w)
			k.Consumers.NoteErased(e.Changes(), due)
		})
		if err != nil {
			return err
		}
	}
}
