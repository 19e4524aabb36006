package scrub

import (
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// healMembership runs until the node stops. After each report of a damaged file, it has this node's
// replica of the membership group rebuilt if that has suffered.
func (sv *Service) healMembership() {
	for sv.badFile.Wait(sv.ctx) {
		waits := backoff.ExponentialBackOff{InitialInterval: time.Second, Multiplier: 1.5, MaxInterval: maxCutOutWait}
		for syncx.Sleep(sv.ctx, waits.NextBackOff()) {
			damage := sv.cfg.Cache.CheckMembership(sv.ctx, sv.cfg.DB)
			if damage == nil {
				break
			} else if !pebbledb.IsBadFile(damage) {
				continue
			}
			err := sv.cfg.Cluster.Replicas().Discard(sv.ctx, replica.MetaGroup)
			if err == nil { // The node's own notes lie in the same table.
				err = sv.cfg.Eraser.DropOwnRows(sv.ctx, sv.cfg.DB)
			}
			sv.cfg.Logger.Error("this node's copy of the membership is damaged, and is rebuilt if another node has one", "damage", damage, "err", err)
		}
	}
}
