package engine

import (
	"context"
	"errors"
	"slices"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

var errLostTracks = errors.New("the salvage has lost which accounts were tracked there, so answers carry the reason `loss` until you track all the mirror's accounts again")

// lostTracks fails while a restored shard has no track from before the restore, and another has, or the mirror is empty. No host can bring those back.
// A list can, and a repeat of all tracks dates them anew.
func (f *refills) lostTracks(ctx context.Context, l *shard.Leader) error {
	c := f.n.cluster
	if !l.Chosen() || !l.PlacesOrders() || c.Recovered(l.ID()).At != 0 || !backup.IsDate(c.Rewound()) {
		return nil
	} else if err := f.n.waitWhile(ctx, c.AwaitsList); err != nil {
		return err
	}
	have, err := f.tracked.CallAll(ctx, orders.Place(backup.DateOf(c.Rewound()).UnixMicro()))
	if err != nil || have[l.ID()] {
		return err
	} else if !slices.Contains(have, true) {
		if repos, err := f.n.Progress(ctx); err != nil || repos.Known+repos.Pending > 0 || f.n.cfg.Signal != "" {
			return err
		}
	}
	f.warnings.Do(func() { f.n.cfg.Logger.Warn("a shard is not whole", "shard", l.ID(), "why", errLostTracks) })
	return errLostTracks
}

// hasTrackBefore passes over the accounts that the node's settings bring back.
func (n *Node) hasTrackBefore(v store.View, date orders.Place) (bool, error) {
	configured := slices.Sorted(slices.Values(n.cfg.DIDs))
	for after := (orders.Key{Topic: orders.Tracking}); ; {
		rows, err := v.OrderRows(after, 1000)
		if len(rows) == 0 || err != nil {
			return false, err
		}
		for _, o := range rows {
			if after = o.Key(); after.Topic != orders.Tracking {
				return false, nil
			} else if _, found := slices.BinarySearch(configured, o.Name); !found && o.Status.Admits() && o.Place < date {
				return true, nil
			}
		}
	}
}
