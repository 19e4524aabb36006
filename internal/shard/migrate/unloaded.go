package migrate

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
func (mg *Migrator) numberUnloaded() error {
	var log store.ChangeLog
	mg.Log.Locked(func(h *store.Header) { log = h.Changes })
	var writes errgroup.Group
	writes.SetLimit(forgetAtOnce)
	var returns changelog.Returns
	err := mg.View.States("", func(did string, s *actor.State) bool {
		returns.Note(s)
		if load := s.InLog.Load; !s.Loaded() && load != 0 && load <= log.Format1Loads { // Its purge took the ID that it was found by.
			writes.Go(func() error {
				return mg.Log.Commit(mg.Ctx, func(e *entry.Entry) { e.PutLoad(store.Load{Number: load, DID: did}) })
			})
		} else if changelog.NeedsNumber(log, s) {
			writes.Go(func() error { return mg.Save(did) }) // Any save numbers it.
		}
		return mg.Ctx.Err() == nil
	})
	if err = errors.Join(err, writes.Wait(), mg.Ctx.Err()); err != nil {
		return err
	}
	return mg.recordReturns(&returns, log)
}

func (mg *Migrator) recordReturns(returns *changelog.Returns, log store.ChangeLog) error {
	const rowsAtOnce = 1000
	rows, err := returns.Unrecorded(mg.View, log)
	for some := range slices.Chunk(rows, rowsAtOnce) {
		if err != nil {
			break
		}
		err = mg.Log.Commit(mg.Ctx, func(e *entry.Entry) {
			for _, row := range some {
				e.PutLoad(row)
			}
			mg.Consumers.RenewSlots(e.Changes())
		})
	}
	return err
}
