package shard

import (
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// renewalRate is how many lookups a second the whole cluster makes for renewKeys.
const renewalRate = 50

// renewKeys gives idle repos their next look while the export is down, or has not come to the last gap.
// Nothing else would show that such a DID is dead, or names another host.
func (l *Leader) renewKeys() error {
	var gap, renewed actor.Time // A pass keeps to one gap, so that a run of them cannot put it off for ever.
	for syncx.Sleep(l.ctx, time.Minute) {
		w := l.world()
		if gap == renewed || gap <= w.VouchedUntil {
			gap = w.GapAt
		}
		w.GapAt = gap
		afterGap := gap > max(renewed, w.VouchedUntil) && w.RenewalAt() <= w.Now
		if !afterGap && !w.ExportIsLost() {
			continue
		}
		if whole, err := l.renewalPass(gap); err != nil {
			return err
		} else if whole && afterGap {
			renewed = gap
		}
	}
	return nil
}

// renewalPass goes on from where the last leader had come. It reports whether it began at the start.
func (l *Leader) renewalPass(gap actor.Time) (whole bool, err error) {
	var after string
	l.log.Locked(func(h *store.Header) { after = h.RenewedTo })
	due := func(r *actor.Repo) bool {
		w := l.world()
		w.GapAt = gap
		return r.NeedsRenewal(w)
	}
	done, err := l.visits.Slowly(after, renewalRate, due, func(did string) (bool, error) {
		failed, err := l.lookUp(did, false, func(r *repo) bool { return due(&r.Repo) })
		l.log.Locked(func(h *store.Header) { h.RenewedTo = did })
		// The repo tries again by itself, so a directory that is down must not be left with many such.
		return !failed || syncx.Sleep(l.ctx, time.Duration(l.env.Shards)*time.Second), err
	})
	if done {
		l.log.Locked(func(h *store.Header) { h.RenewedTo = "" })
	}
	return done && after == "", err
}
