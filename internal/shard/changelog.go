package shard

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

const (
	// erasuresAtOnce bounds the purged repos whose entries are removed by one write.
	erasuresAtOnce = 256
	// dropPatience is how long the node that began a drop has to finish it.
	dropPatience = 3 * time.Second
)

// LogLimits bound the change log.
type LogLimits struct {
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
func (l LogLimits) Used(age time.Duration, bytes uint64) float64 {
	bySize := min(float64(bytes)/float64(max(l.Bytes, 1)), float64(age)/float64(max(l.Least, 1)))
	return max(float64(age)/float64(max(l.Age, 1)), bySize)
}

// UpdateConsumers runs fn, and returns its error once what it wrote has committed.
// A refusal waits too, since only a leader that can still commit may give one.
func (l *Leader) UpdateConsumers(ctx context.Context, fn func(changelog.Update, *changelog.Consumers) error) error {
	var refusal error
	err := l.log.Commit(ctx, func(e *entry.Entry) {
		refusal = fn(e.Changes(), l.consumers)
	})
	if err != nil {
		return err
	}
	return refusal
}

// DeleteConsumer is the second step of a drop.
func (l *Leader) DeleteConsumer(ctx context.Context, name string) error {
	return l.UpdateConsumers(ctx, func(u changelog.Update, cs *changelog.Consumers) error { return cs.Delete(u, l.view, name) })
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
func (l *Leader) tendLog() error {
	limits, now := l.env.Limits, time.Now()
	header, err := l.view.Header()
	if err != nil {
		return err
	}
	log, date := header.Changes, l.env.Wall.Witnessed()
	keep := l.logAge.retention(limits, logSighting{now, date, log.Head})
	keep.Bytes = limits.Bytes / uint64(l.env.Shards)
	var acked uint64
	var needed bool
	var ownLog string
	var dropping map[string]uint64
	l.log.Locked(func(*store.Header) {
		acked, needed = l.consumers.Acked(log)
		keep.Held = cmp.Or(l.consumers.Held(l.env.Wall.Agreed()), l.consumers.Held(now)) // A hold may be from before the clock went wrong.
		ownLog, dropping = l.consumers.OwnLogDue(max(log.Start, keep.Young-1)), l.consumers.Dropping()
	})
	for name, ordered := range dropping {
		if now.Sub(changelog.TimeOf(ordered)).Abs() > dropPatience {
			l.env.FinishDrop(name, ordered)
		}
	}
	if ownLog != "" {
		err := l.UpdateConsumers(l.ctx, func(u changelog.Update, cs *changelog.Consumers) error { return cs.DeleteOwnLog(u, l.view, ownLog) })
		if err != nil {
			return err
		}
	}
	if needed {
		if err := l.countGrace(acked, now); err != nil {
			return err
		}
		acked = min(acked, l.acked.since(now.Add(-limits.Grace), ackedThen{now, acked}))
	}
	if err := l.eraseEntries(func() ([]store.Erasure, error) { return l.view.Erasures(max(acked, log.Start), erasuresAtOnce) }); err != nil {
		return err
	}
	w := l.shard.NewWrites()
	if log, err = changelog.Trim(l.view, w, log, keep, date); err != nil || w.Rows() == 0 {
		return err
	}
	return l.log.Commit(l.ctx, func(e *entry.Entry) {
		e.Take(w)
		e.Header.Changes.Start, e.Header.Changes.Trimmed = log.Start, log.Trimmed
	})
}

// eraseEntries removes the entries of purged repos until list finds none.
func (l *Leader) eraseEntries(list func() ([]store.Erasure, error)) error {
	for {
		due, err := list()
		if len(due) == 0 || err != nil {
			return err
		}
		w := l.shard.NewWrites()
		for i, erasure := range due {
			if err := changelog.Erase(l.view, w, erasure); err != nil {
				return err
			} else if w.Len() >= entry.PartBytes {
				due = due[:i+1]
				break
			}
		}
		err = l.log.Commit(l.ctx, func(e *entry.Entry) {
			e.Take(w)
			l.consumers.NoteErased(e.Changes(), due)
		})
		if err != nil {
			return err
		}
	}
}
