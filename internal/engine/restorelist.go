package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// restoreList is what a restore knows of the orders that came after its backup.
type restoreList struct {
	given query.Exclusions
	kept  backup.Kept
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
	return l, l.check(func([]orders.Order) (orders.Set, error) { return orders.Set{}, nil })
}

// checkLoaded waits for a node that is away, rather than waste the loading.
func (l *restoreList) checkLoaded(ctx context.Context, loaded settings.Loaded) error {
	for {
		err := l.check(func(like []orders.Order) (orders.Set, error) { return loaded.Known(ctx, like) })
		if err == nil {
			err = l.checkAge(ctx, loaded)
		}
		if !errors.Is(err, peer.ErrUnreachable) || !syncx.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// checkAge refuses an export from before the backup as the latest list. Lines that have no place may have been added to it since.
func (l *restoreList) checkAge(ctx context.Context, loaded settings.Loaded) error {
	if l.unanswered == nil || len(l.given.Orders) == 0 || l.given.Len() > len(l.given.Orders) {
		return nil
	}
	last, err := loaded.LastPlace(ctx)
	if err != nil || slices.ContainsFunc(l.given.Orders, func(o orders.Order) bool { return o.Place >= last }) {
		return err
	}
	return fmt.Errorf("the list is older than the backup, which has an exclusion of %s, and %w; if there is no later list, give both", last, l.unanswered)
}

// check judges the given lines that have no place, by the kept orders and those that inBackup returns.
func (l *restoreList) check(inBackup func(like []orders.Order) (orders.Set, error)) error {
	named, err := checkLeftList(l.given)
	lines, taken := named.Lines(orders.Unplaced), settings.Taken(l.given, "")
	if err != nil || len(lines) == 0 {
		return err
	}
	known, err := inBackup(append(lines, taken))
	if err != nil {
		return err
	}
	if known.Add(slices.Concat(l.kept.Orders, named.Orders)); known[taken.Key()].Status == "" {
		return known.Check(lines)
	} else if l.unanswered != nil {
		return fmt.Errorf("the mirror's nodes were started with this list before the backup, so it says nothing of later orders, and %w", l.unanswered)
	}
	return nil
}

// left returns the list that the new cluster is to carry out.
func (l *restoreList) left() query.Exclusions {
	all := orders.List(l.given)
	if all.Orders = orders.SetOf(all.Orders, l.kept.Orders).Sorted(); !l.kept.HasAllTracks() {
		all.Orders = append(all.Orders, orders.LostTracks.On)
	}
	return query.Exclusions(all)
}
