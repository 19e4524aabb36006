package settings

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLostOrLifted refuses a start with a list of exclusions.
var ErrLostOrLifted = errors.New("some of its orders are not in force, and this restored mirror cannot tell whether they were lost or lifted; " +
	"delete the lines of those that you have lifted, or if there are none, start once without the list and import it")

// digestOf names a list, as taken by one cluster if that is given.
func digestOf(list query.Exclusions, cluster string) uint64 {
	text, _ := json.Marshal(list) // Strings and places always marshal.
	return xxhash.Sum64(append(text, cluster...))
}

// Taken returns the order which says that a node was started with a list: in one cluster, or without that in any of the mirror's.
func Taken(list query.Exclusions, cluster string) orders.Order {
	return store.TakenList(digestOf(list, cluster))
}

// occasion is why a node takes a list.
type occasion int

const (
	anyStart occasion = iota
	startAfterRestore
	givenToRestore
)

// excludeOnce takes the list that the node was started with, unless the cluster has. So a
// restart needs no other node, and does not bring back an order that has been lifted since.
func (s *Service) excludeOnce(ctx context.Context, list query.Exclusions, why occasion) error {
	plain, restored := query.Exclusions(orders.List(list).WithoutPlaces()), ""
	if plain.Len() == 0 {
		return nil
	} else if s.cfg.Cluster.Rewound() != 0 {
		// What a backup says of a list does not hold for all its shards, which were copied at different moments.
		restored = s.cfg.Cluster.ID()
	}
	digest := digestOf(plain, restored)
	marks := []orders.Order{Taken(list, restored), store.TakenList(digest)}
	for shard := range s.cfg.Cluster.Shards() {
		if known, err := s.local(shard).KnownOrders(marks); err == nil && len(known) > 0 {
			return nil
		}
	}
	s.cfg.Logger.Info("taking the list of exclusions; nothing is served until every shard has it", "entries", plain.Len())
	first, err := s.read.Call(ctx, 0, none{})
	if first.List == digest || err != nil {
		return err
	} else if taken, err := s.hasTaken(ctx, marks...); taken || err != nil {
		return err
	}
	switch inBackup := first.List == digestOf(plain, ""); {
	case inBackup && why == anyStart:
		err = s.checkInForce(ctx, plain)
	case inBackup && why == startAfterRestore:
		err = s.excludeUnlessEverywhere(ctx, list, first.List, digest)
	default:
		err = s.exclude(ctx, list)
	}
	if err != nil {
		return fmt.Errorf("the list of exclusions: %w", err)
	} else if s.PlacesOrders() {
		err = s.Merge(ctx, []orders.Order{Taken(list, restored), Taken(list, "")})
	} else {
		_, err = s.cfg.Order.Call(ctx, 0, shard.SettingsOrder{List: digest})
	}
	if err != nil {
		return err
	}
	return s.Spread(ctx, nil)
}

// hasTaken asks the other shards too, if the first has none of some marks, since it may have lost them.
func (s *Service) hasTaken(ctx context.Context, marks ...orders.Order) (bool, error) {
	if !s.PlacesOrders() {
		return false, nil
	} else if known, err := s.Known(ctx, marks); len(known) > 0 || err != nil {
		return err == nil, err
	}
	known, err := s.cfg.Known.CallAll(ctx, marks)
	return len(slices.Concat(known...)) > 0, err
}

// excludeUnlessEverywhere does nothing if each shard had taken the list when it was backed up. What it lacks of it was then lifted.
// The digests are the backup's and this cluster's, which another node may be spreading.
func (s *Service) excludeUnlessEverywhere(ctx context.Context, list query.Exclusions, digests ...uint64) error {
	all, err := s.read.CallAll(ctx, none{})
	if err != nil || !slices.ContainsFunc(all, func(has shard.Settings) bool { return !slices.Contains(digests, has.List) }) {
		return err
	}
	return s.exclude(ctx, list)
}

// exclude refuses a list that contradicts liftings, unless the mirror had taken it before them. The rest of it then holds.
func (s *Service) exclude(ctx context.Context, list query.Exclusions) error {
	news, err := s.withoutFormerLines(ctx, list)
	if err != nil {
		return err
	}
	refusal := s.cfg.Exclude(ctx, news)
	if !errors.Is(refusal, orders.ErrLifted) {
		return refusal
	}
	if taken, err := s.hasTaken(ctx, Taken(list, "")); !taken || err != nil {
		return cmp.Or(err, refusal)
	}
	s.cfg.Logger.Warn("some lines of the node's list of exclusions are passed over", "why", refusal)
	return s.cfg.MergeList(ctx, query.Exclusions(orders.List(list).OnlyExclusions()))
}

// checkInForce is for a list that was taken either before the mirror's last restore or after it. An order
// that is not in force may then have been lost or lifted, and only the operator knows which.
func (s *Service) checkInForce(ctx context.Context, list query.Exclusions) error {
	wanted, err := s.cfg.HostNames(list.BlockedHosts)
	if err != nil {
		return err
	}
	list.BlockedHosts = wanted
	orders := func(e query.Exclusions) [][]string {
		return [][]string{e.Erased, e.Untracked, e.Blocked, e.BlockedHosts}
	}
	inForce := map[string][4]bool{}
	for cursor, more := "", true; more; more = cursor != "" {
		page, err := s.cfg.Reads.Exclusions(ctx, cursor, 1000)
		if err != nil {
			return err
		}
		for kind, names := range orders(page.Exclusions) {
			for _, name := range names {
				kinds := inForce[name]
				kinds[kind] = true
				inForce[name] = kinds
			}
		}
		cursor = page.Cursor
	}
	var missing []string
	for kind, names := range orders(list) {
		for _, name := range names {
			if kinds := inForce[name]; !kinds[kind] && !kinds[0] { // An erasure does for any order.
				missing = append(missing, name)
			}
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%w: %s", ErrLostOrLifted, strings.Join(missing, " "))
	}
	return nil
}
