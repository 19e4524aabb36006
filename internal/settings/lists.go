package settings

// A node carries out its own list of exclusions only at its cluster's birth: at the founding, or after a restore.
// Every other start only checks it. See journal/lists-act-once.md.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// ErrNotImported refuses a start.
var ErrNotImported = errors.New("it counts only when a mirror is founded or restored, and has lines that this mirror has not carried out. " +
	"Run `atmirror exclusions import FILE` (or POST /v1/exclusions) against a node that runs, if need be after starting this one without the list")

// Taken returns the order which says that the mirror has carried out every line of a list. Releases up to format 6 named a restored cluster in it too.
func Taken(list query.Exclusions, cluster string) orders.Order {
	text, _ := json.Marshal(list) // Strings and places always marshal.
	return store.TakenList(xxhash.Sum64(append(text, cluster...)))
}

// takenMarks returns those of which any shows that the node's list was taken.
func (s *Service) takenMarks() []orders.Order {
	list, c := s.cfg.Exclusions, s.cfg.Cluster
	return []orders.Order{Taken(list, ""), Taken(list, c.ID()), Taken(list, c.RestoredFrom())}
}

// wasTaken asks every shard, since any may have lost the mark.
func (s *Service) wasTaken(ctx context.Context) (bool, error) {
	known, err := s.cfg.Known.CallAll(ctx, s.takenMarks())
	return len(slices.Concat(known...)) > 0, err
}

// applyOwnList undoes no lifting. One from before orders had places has left no row,
// so a mirror that took lists in those days is not given the undated lines of a known list again.
func (s *Service) applyOwnList(ctx context.Context) error {
	list := s.cfg.Exclusions.OnlyExclusions()
	if list.Len() == 0 {
		return nil
	}
	s.cfg.Logger.Info("taking the list of exclusions; nothing is served until every shard has it", "entries", list.Len())
	taken, err := s.wasTaken(ctx)
	shards, readErr := s.read.CallAll(ctx, none{})
	if err = errors.Join(err, readErr); err != nil {
		return err
	} else if slices.ContainsFunc(shards, s.tookEarly) {
		return nil
	} else if early := slices.ContainsFunc(shards, func(has shard.Settings) bool { return has.List != 0 }); early && taken {
		list = orders.List{Orders: slices.DeleteFunc(list.Orders, orders.Order.Undated)}
	} else if early {
		if list, err = s.cfg.CheckList(list); err == nil {
			err = s.CheckReturns(ctx, list.All())
		}
		if err != nil {
			return fmt.Errorf("the list of exclusions: %w", err)
		}
	}
	return s.cfg.MergeList(ctx, list)
}

// tookEarly reports whether a shard took the node's list in those days, when its dates counted for nothing. If they are new, the check refuses it.
func (s *Service) tookEarly(has shard.Settings) bool {
	plain, took := s.cfg.Exclusions.WithoutPlaces(), store.TakenList(has.List)
	return took == Taken(plain, "") || took == Taken(plain, s.cfg.Cluster.RestoredFrom())
}

// checkOwnList refuses a list with a line that was never carried out. One that has passed before passes again, whatever has been lifted since.
func (s *Service) checkOwnList(ctx context.Context) error {
	if s.cfg.Exclusions.Len() == 0 {
		return nil
	}
	mark, taken := s.takenMarks()[:1], false
	if !s.isBack() {
		if marked, err := s.isMarked(ctx, mark); marked || err != nil {
			return err
		}
		found, err := s.wasTaken(ctx)
		if taken = found || s.tookInFormat6(); err != nil {
			return err
		}
	}
	if !taken {
		err := s.checkLines(ctx)
		if errors.Is(err, ErrNotImported) { // A founder may be at it.
			if err = s.cfg.WaitWhile(ctx, func() bool { found, _ := s.askNodes(ctx); return found.Taking }); err == nil {
				err = s.checkLines(ctx)
			}
		}
		if err != nil {
			return fmt.Errorf("the list of exclusions: %w", err)
		}
	}
	if err := s.Merge(ctx, mark); err != nil {
		return err
	}
	return s.Spread(ctx, nil)
}

// isMarked needs no other node for a restart, and only the first shard for a node that is empty.
func (s *Service) isMarked(ctx context.Context, mark []orders.Order) (bool, error) {
	for shard := range s.cfg.Cluster.Shards() {
		if known, err := s.local(shard).KnownOrders(mark); err == nil && len(known) > 0 {
			return true, nil
		}
	}
	s.cfg.Logger.Info("checking the list of exclusions; nothing is served until the shards have answered", "entries", s.cfg.Exclusions.Len())
	known, err := s.Known(ctx, mark)
	return len(known) > 0, err
}

func (s *Service) checkLines(ctx context.Context) error {
	list, err := s.cfg.CheckList(s.cfg.Exclusions)
	if err != nil {
		return err
	}
	lines := list.OnlyExclusions().All()
	known, err := s.Known(ctx, lines)
	if err != nil {
		return err
	} else if err := known.Check(lines); err != nil {
		return fmt.Errorf("%w. A line that you date, or add, needs `atmirror exclusions import FILE` too", err)
	}
	missing := slices.DeleteFunc(known.News(lines), func(o orders.Order) bool { return known[o.Key()].Status == o.Status })
	if len(missing) > 0 {
		return fmt.Errorf("%w. The lines: %s", ErrNotImported, orders.Quote(missing))
	}
	return nil
}
