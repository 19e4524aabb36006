package shard

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// numberUnloaded runs once after an upgrade or a restore. A consumer's recovery visits the
// load numbers, so each account that it may hold and that has no records here must have one.
func (l *Leader) numberUnloaded() error {
	var log store.ChangeLog
	l.log.Locked(func(h *store.Header) { log = h.Changes })
	var writes errgroup.Group
	writes.SetLimit(forgetAtOnce)
	var returns changelog.Returns
	err := l.view.States("", func(did string, s *actor.State) bool {
		returns.Note(s)
		if load := s.InLog.Load; !s.Loaded() && load != 0 && load <= log.Format1Loads { // Its purge took the ID that it was found by.
			writes.Go(func() error {
				return l.log.Commit(l.ctx, func(e *entry.Entry) { e.PutLoad(store.Load{Number: load, DID: did}) })
			})
		} else if changelog.NeedsNumber(log, s) {
			writes.Go(func() error {
				_, err := l.call(did, func(r *repo) { r.writes() }) // Any save numbers it.
				return err
			})
		}
		return l.ctx.Err() == nil
	})
	if err = errors.Join(err, writes.Wait(), l.ctx.Err()); err != nil {
		return err
	}
	return l.recordReturns(&returns, log)
}

func (l *Leader) recordReturns(returns *changelog.Returns, log store.ChangeLog) error {
	const rowsAtOnce = 1000
	rows, err := returns.Unrecorded(l.view, log)
	for some := range slices.Chunk(rows, rowsAtOnce) {
		if err != nil {
			break
		}
		err = l.log.Commit(l.ctx, func(e *entry.Entry) {
			for _, row := range some {
				e.PutLoad(row)
			}
			l.consumers.RenewSlots(e.Changes())
		})
	}
	return err
}

// CheckStarted fails until the leader has done that. No consumer may be opened before.
func (l *Leader) CheckStarted() error {
	select {
	case <-l.running:
		return nil
	default:
		return entry.ErrStopped
	}
}
