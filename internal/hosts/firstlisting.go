package hosts

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// Listing reports whether a list that adds repos to the mirror has yet to be read to its end.
func (s *Service) Listing(ctx context.Context) (bool, error) {
	if !s.cfg.Discover {
		isRead := func(relay string) bool { return s.Relay(relay).Signal.EndedAt != 0 }
		return s.cfg.Signal != "" && len(s.relays) > 0 && !slices.ContainsFunc(s.relays, isRead), nil
	}
	sum, err := s.Hosts(ctx, Query{Limit: 1, OnlyListing: true})
	return sum.Listing+sum.Unread > 0 || sum.UnreadRelays >= max(len(s.relays), 1), err
}

// reportOn answers for one shard.
func (s *Service) reportOn(ctx context.Context, shard int, q Query) (Summary, error) {
	sum, err := atOwner(s, (*owner).reportOrRecall)(ctx, shard, q)
	if errors.Is(err, rpc.ErrRetry) && q.OnlyListing && s.cfg.LocalRows != nil {
		return s.storedListings(shard)
	}
	return sum, err
}

// listingsRest keeps the question about listings, which visits every host, to a hundredth of the time.
const listingsRest, longestListingsRest = 100, 10 * time.Second

// reportOrRecall remembers for a while that there is no first listing. A new host ends that.
func (o *owner) reportOrRecall(ctx context.Context, q Query) (Summary, error) {
	began, until := time.Now(), o.listed.Load()
	if q.OnlyListing && until != nil && began.Before(*until) {
		return Summary{}, nil
	}
	sum, err := o.report(ctx, q)
	if q.OnlyListing && err == nil && sum.Listing+sum.Unread+sum.UnreadRelays == 0 {
		rest := listingsRest * time.Duration(o.s.cluster.Shards()) * time.Since(began)
		o.listed.CompareAndSwap(until, new(time.Now().Add(min(rest, longestListingsRest))))
	}
	return sum, err
}

// storedListings counts the first listings that the shard's last owner left unfinished.
func (s *Service) storedListings(shard int) (sum Summary, _ error) {
	rows := 0
	err := s.cfg.LocalRows(shard, func(key string, value []byte) {
		rows++
		var relay RelayState
		if name, ok := strings.CutPrefix(key, relayRow); ok && slices.Contains(s.relays, name) && cbor.Unmarshal(value, &relay) == nil && relay.HostsOwed {
			sum.UnreadRelays++
		}
		host, listed := strings.CutPrefix(key, sweepRow)
		if !listed && key != seedRow+s.cfg.Seed || s.Banned(host) {
			return
		}
		var saved sweep.Saved
		if cbor.Unmarshal(value, &saved) != nil || (saved.Began.IsZero() || saved.Partial || saved.ForChosen) && saved.Failing.IsZero() {
			sum.Listing++
		} else if saved.Unread() {
			sum.Unread++
		}
	})
	if err == nil && rows == 0 { // The shard may have left this node.
		err = rpc.ErrRetry
	}
	return sum, err
}
