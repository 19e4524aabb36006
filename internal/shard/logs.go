package shard

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErrUnknownConsumer reports a consumer that was never added, or was dropped.
var ErrUnknownConsumer = errors.New("no such consumer")

// LogLimits bound one app's log in one shard.
type LogLimits struct {
	// Retain is how much stays readable behind the last acknowledgement, or
	// behind the end for a Go app.
	Retain uint64
	// Pause is the unacknowledged backlog at which the shard's backfill waits.
	Pause uint64
	// A consumer whose backlog stays above Lapse for LapseAfter loses its log.
	// The delay lets it work through one change that is larger than that.
	Lapse      uint64
	LapseAfter time.Duration
}

// DefaultLogLimits come to 1 GB, 128 MB and 64 GB over 64 shards.
var DefaultLogLimits = LogLimits{Retain: 16 << 20, Pause: 2 << 20, Lapse: 1 << 30, LapseAfter: time.Hour}

// append gives a change's items their place in the log.
func (a *appEntry) append(e *entry, out logOutput) {
	if out.run != 0 {
		a.closeSegment(e.Writes)
		a.head += out.length
		e.PutRun(a.id, a.head, out.run, out.length)
	}
	a.segment = append(a.segment, out.items.Bytes...)
	a.head += uint64(len(out.items.Bytes))
	e.itemBytes += len(out.items.Bytes)
}

func (a *appEntry) closeSegment(w *store.Writes) {
	if len(a.segment) > 0 {
		w.PutSegment(a.id, a.head, a.segment)
		if a.segment = a.segment[:0]; cap(a.segment) > 64<<10 {
			a.segment = nil
		}
	}
}

// Ack records that a consumer has all up to a position. It waits for the commit:
// on a silent stream no later ack would make up for a lost one.
func (l *Leader) Ack(ctx context.Context, name string, position uint64) error {
	return l.log.commit(ctx, func(e *entry) error {
		a := e.apps.find(name, true)
		if a == nil {
			return ErrUnknownConsumer
		}
		if position > a.row.Acked && position <= a.head {
			a.update(e, func(row *store.App) { row.Acked = position })
		}
		return nil
	})
}

// Resume records that a consumer accepts the restores that add up to rewound.
// A backup may have been taken while it was being added, so it may be missing.
func (l *Leader) Resume(ctx context.Context, name string, rewound time.Duration) error {
	return l.log.commit(ctx, func(e *entry) error {
		if a := e.apps.find(name, true); a != nil {
			a.update(e, func(row *store.App) { row.Rewound = rewound })
		}
		return nil
	})
}

// holdBackfill says why no new backfill should start in this shard.
func (l *Leader) holdBackfill() string { return l.holdAbove(l.env.Limits.Pause) }

// holdAbove is holdBackfill for work that may take a consumer's backlog so far.
func (l *Leader) holdAbove(backlog uint64) (reason string) {
	l.log.locked(func(_ *store.Header, apps *appSet) {
		for _, a := range apps.list {
			if a.consumer && !a.row.Lapsed && a.head-a.row.Acked > backlog {
				reason = fmt.Sprintf("consumer %s is behind", a.name)
			}
		}
	})
	if reason == "" {
		return l.strain()
	}
	return reason
}

// tendApps does what is due for each app: deleting, building again, or trimming its log.
func (l *Leader) tendApps() error {
	limits := l.env.Limits
	for _, a := range l.apps.Load().list {
		var row store.App
		var head uint64
		var overFor time.Duration
		l.log.locked(func(*store.Header, *appSet) {
			if row, head = a.row, a.head; !a.consumer {
				row.Acked = head
			}
			if head-row.Acked <= limits.Lapse || a.overSince.IsZero() {
				a.overSince = time.Now()
			}
			overFor = time.Since(a.overSince)
		})
		var err error
		switch {
		case row.Dropping:
			err = l.finishDrop(a)
		case row.Lapsed && !a.consumer:
			err = l.rebuild(a)
		case row.Lapsed && row.Start < head:
			err = l.trim(l.ctx, a, head)
		case !row.Lapsed && head-row.Acked > limits.Lapse && overFor >= limits.LapseAfter:
			l.logger.Error("a consumer has fallen too far behind and has lost its place", "consumer", a.name)
			err = l.changeApps(l.ctx, func(e *entry) error { a.stop(e); return nil })
		case row.Acked > row.Start+2*limits.Retain:
			// Trimming in large steps keeps range tombstones few.
			err = l.trim(l.ctx, a, row.Acked-limits.Retain)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Leader) trim(ctx context.Context, a *appEntry, upTo uint64) error {
	row := l.rowOf(a)
	w := l.shard.NewWrites()
	start, err := w.TrimLog(l.view, row, upTo)
	if err != nil || start == row.Start {
		return err
	}
	return l.log.commit(ctx, func(e *entry) error {
		e.Add(w)
		a.update(e, func(row *store.App) { row.Start = max(row.Start, start) })
		return nil
	})
}
