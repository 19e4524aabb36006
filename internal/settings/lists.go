package settings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
)

// ErrLostOrLifted refuses a start with a list of exclusions.
var ErrLostOrLifted = errors.New("some of its orders are not in force, and this restored mirror cannot tell whether they were lost or lifted; " +
	"delete the lines of those that you have lifted, or if there are none, start once without the list and import it")

// excludeOnce takes the list that the node was started with, unless the cluster has. So a
// restart needs no other node, and does not bring back an order that has been lifted since.
func (s *Service) excludeOnce(ctx context.Context, list query.Exclusions, justRestored bool) error {
	if list.Len() == 0 {
		return nil
	}
	text, err := json.Marshal(list)
	if err != nil {
		return err
	}
	plain := xxhash.Sum64(text)
	if s.cfg.Cluster.Rewound() != 0 {
		// What a backup says of a list does not hold for all its shards, which were copied at different moments.
		text = append(text, s.cfg.Cluster.ID()...)
	}
	digest := xxhash.Sum64(text)
	for shard := range s.cfg.Cluster.Shards() {
		if header, err := s.local(shard).Header(); err == nil && header.Excluded == digest {
			return nil
		}
	}
	s.cfg.Logger.Info("taking the list of exclusions; nothing is served until every shard has it", "entries", list.Len())
	first, err := s.read.Call(ctx, 0, none{})
	switch {
	case first.List == digest || err != nil:
		return err
	case first.List == plain && !justRestored:
		err = s.checkInForce(ctx, list)
	default:
		err = s.cfg.Exclude(ctx, list)
	}
	if err != nil {
		return fmt.Errorf("the list of exclusions: %w", err)
	}
	if _, err := s.cfg.Order.Call(ctx, 0, shard.SettingsOrder{List: digest}); err != nil {
		return err
	}
	return s.Spread(ctx, nil)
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
