package scrub

import (
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// maxCutOutWait spaces the tries while a repair is outstanding. Each reads the states of a shard.
const maxCutOutWait = 10 * time.Minute

// cutOut removes a table's damaged blocks once their repos have been fetched again, unless the table goes first.
func (sv *Service) cutOut(info pebble.DataCorruptionInfo) {
	if pebbledb.InOwnRows(info) {
		err := sv.cfg.Eraser.DropOwnRows(sv.ctx, sv.cfg.DB)
		sv.cfg.Logger.Warn("this node's notes of its scrubs and wipes are damaged, so it begins those again", "file", info.Path, "err", err)
		return
	}
	left := store.FindBadBlocks(sv.ctx, sv.cfg.FS, info)
	waits := backoff.ExponentialBackOff{InitialInterval: time.Second, Multiplier: 1.5, MaxInterval: maxCutOutWait}
	for len(left) > 0 && syncx.Sleep(sv.ctx, waits.NextBackOff()) {
		if _, err := sv.cfg.FS.Stat(info.Path); err != nil {
			return
		}
		left = slices.DeleteFunc(left, func(blocks store.BadBlocks) bool {
			if !sv.cfg.Cluster.Holds(int(blocks.Shard)) {
				return true
			}
			err := sv.cfg.Cluster.Replicas().CutOut(sv.ctx, uint16(blocks.Shard), blocks.Unused)
			if err == nil {
				sv.cfg.Logger.Info("a damaged block that nothing needs any more has been cut out", "file", info.Path)
			} else {
				sv.cfg.Logger.Debug("a damaged block cannot be cut out yet", "file", info.Path, "err", err)
			}
			return err == nil
		})
	}
}

// mendTables ends a reading of a shard that has met no damage, with the blocks that no scan reads.
func (sv *Service) mendTables(s int, pause func() error) {
	mended, err := sv.cfg.Cache.MendTables(sv.ctx, sv.cfg.DB, uint16(s), pause)
	for _, path := range mended {
		sv.cfg.Logger.Warn("a table was damaged outside its rows, and has been written anew", "file", path)
		sv.mended.Add(1)
	}
	if err != nil && sv.ctx.Err() == nil {
		sv.cfg.Logger.Warn("a shard's tables could not all be checked and mended", "shard", s, "err", err)
	}
	if pebbledb.IsBadFile(err) {
		sv.FoundBadFile(s, err)
	}
}
