package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
)

// restoreList is what a restore knows of the orders that came after its backup.
type restoreList struct {
	given query.Exclusions
	kept  backup.Kept
	// dated and undated are the given lines, with the hosts' full names, and taken is the list's mark.
	dated, undated []orders.Order
	taken          orders.Order
	// unanswered refuses the restore, unless the operator has given the latest list.
	unanswered error
}

func (cfg *Config) restoreList(ctx context.Context, from *backup.Restoring) (*restoreList, error) {
	kept, err := from.KeptExclusions(ctx, cfg.Backups)
	if err != nil {
		return nil, err
	}
	l, at, known := &restoreList{given: cfg.Exclusions, kept: kept}, kept.At, "the backup"
	if !at.IsZero() {
		known = at.Format(time.RFC3339) + ", when the mirror last confirmed the list beside its backups"
		cfg.Logger.Info("the restore carries out the exclusions that the mirror has kept beside its backups", "entries", len(kept.Orders), "confirmed", at)
	}
	if at.IsZero() && from.LostExclusions() {
		l.unanswered = backup.ErrNeedsExclusions
	} else if cfg.DemandsExclusions && !kept.Fresh() {
		l.unanswered = fmt.Errorf("a restore shows again whoever was erased, untracked or hidden after %s: "+
			"give the latest list with --exclusions, or --no-exclusions if there was nobody (in Go, Exclusions or NoExclusions)", known)
	}
	if l.unanswered != nil && l.given.Len() == 0 && l.given.Erased == nil {
		return nil, l.unanswered
	} else if !cfg.DemandsExclusions {
		l.unanswered = nil
	}
	named, err := checkLeftList(l.given)
	l.dated, l.undated, l.taken = named.Orders, named.Lines(orders.Unplaced), settings.Taken(l.given, "")
	return l, cmp.Or(err, l.check(nil))
}

// check judges the given list by the kept orders, and by those of the backup once that is loaded.
// An export from before the backup is not the latest list, but undated lines may have been added to it since.
func (l *restoreList) check(loaded []loadedShard) error {
	known, last := orders.SetOf(l.kept.Orders, l.dated), orders.Unplaced
	for _, s := range loaded {
		known.Add(s.Known)
		last = max(last, s.Last)
	}
	switch {
	case len(l.undated) > 0 && known[l.taken.Key()].Status == "":
		return known.Check(l.undated)
	case l.unanswered == nil:
	case len(l.undated) > 0:
		return fmt.Errorf("the mirror's nodes were started with this list before the backup, so it says nothing of later orders, and %w", l.unanswered)
	case len(l.dated) > 0 && !slices.ContainsFunc(l.dated, func(o orders.Order) bool { return o.Place >= last }):
		return fmt.Errorf("the list is older than the backup, which has an exclusion of %s, and %w; if there is no later list, give both", last, l.unanswered)
	}
	return nil
}

// left returns the list that the new cluster is to carry out.
func (l *restoreList) left() query.Exclusions {
	all := l.given
	if all.Orders = orders.SetOf(all.Orders, l.kept.Orders).Sorted(); !l.kept.HasAllTracks() {
		all.Orders = append(all.Orders, orders.LostTracks.On)
	}
	return all
}
