// Package settings keeps the shards and the nodes agreed on what holds for the whole mirror: its collections,
// its hidden hosts, the lists of exclusions that it has taken, and its scope.
//
// The first shard's [shard.Settings] are the mirror's, and an order holds once that shard has it. The others
// are only told to look there, by the order's node and by the first shard's leader. That call carries no
// settings, so it does no harm however late it comes. The record is in a shard, and not in the membership group, so
// that backups and salvages have it. Hosts and lists are merged as in package orders, and each new leader of the first shard
// hears the others, so a loss in one shard changes no other's settings.
//
// A node's own configuration only gives a new mirror its settings, or changes the scope. [Service.CheckStart] holds it to the data.
package settings

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// patience bounds a wait for nodes or shards that can also be asked again.
	patience = 3 * time.Second
	// maxFilterBytes bounds a list of collections, which is written with each log entry.
	maxFilterBytes = 4 << 10
)

type none = struct{}

// Config is what a Service needs.
type Config struct {
	Cluster *cluster.Cluster
	Views   *query.Views
	Reads   *query.Service
	DB      *pebble.DB
	Logger  *slog.Logger
	FS      vfs.FS
	Dir     string

	// These are the node's own settings.
	Chosen, WholeNetwork bool
	Collections          collections.Filter
	NamesCollections     bool // Otherwise it goes by whichever the mirror keeps.
	Exclusions           query.Exclusions
	BackupTo             string

	// MergeList carries out a list with its liftings, and passes over lines that contradict one. CheckList gives hosts their full names.
	MergeList func(context.Context, query.Exclusions) error
	CheckList func(query.Exclusions) (orders.List, error)
	// WaitWhile returns once something has ceased to hold, or the node has stopped.
	WaitWhile func(context.Context, func() bool) error
	// RestoredScope is the one that all shards are about to take after a restore, or zero. AwaitPresent returns once they have.
	RestoredScope func() store.Scope
	AwaitPresent  func(context.Context) error

	// Order runs [shard.Leader.OrderSettings] on a shard's leader, and Follow runs [Service.Follow].
	Order  *rpc.Method[shard.SettingsOrder, none]
	Follow *rpc.Method[[]string, none]
	// These run [shard.Leader.MergeOrders], [Service.GatherTo], [store.View.KnownOrders] and [shard.Leader.Shared] there.
	Merge  *rpc.Method[[]orders.Order, none]
	Gather *rpc.Method[none, none]
	Known  *rpc.Method[[]orders.Order, []orders.Order]
	Shared *rpc.Method[none, shard.Shared]
	// Returned runs [store.View.Returned].
	Returned *rpc.Method[[]orders.Order, []orders.Order]
}

// Service is one node's part in the agreement.
type Service struct {
	cfg     Config
	read    *rpc.Method[none, shard.Settings]
	history *rpc.Method[none, history]
	survey  *rpc.NodeMethod[none, evidence]
	folder  *rpc.NodeMethod[none, string]
	// keepsScope is set if the node's setting agreed with its data, so that it has asked nobody.
	keepsScope bool
	// pastLists is set once the node has no list left to carry out.
	pastLists atomic.Bool
	// gathered is the Done channel of the last leader of the first shard that has heard all the others.
	gathered atomic.Value
}

// New must be called before the cluster starts.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg}
	cfg.Cluster.Calls().KeepErrors(shard.ErrTooManyFilters)
	RegisterLeaveList(cfg.Cluster, cfg.FS, cfg.Dir)
	s.read = query.OnReplica(cfg.Views, "settings.read", func(v store.View, _ none) (shard.Settings, error) {
		if h, err := v.Header(); err == nil && h.Format == 0 {
			return shard.Settings{}, rpc.ErrRetry // A new shard has no collections yet, which would read as all.
		}
		return shard.ReadSettings(v)
	})
	s.history = query.OnReplica(cfg.Views, "settings.history", func(v store.View, _ none) (history, error) { return historyOf(v) })
	s.survey = rpc.RegisterNode(cfg.Cluster.Calls(), "settings.survey", func(context.Context, none) (evidence, error) {
		return evidence{s.scopeBy(s.lastHeader), s.localFilters(), cfg.Exclusions.Len() > 0 && !s.pastLists.Load()}, nil
	})
	s.folder = rpc.RegisterNode(cfg.Cluster.Calls(), "settings.folder", func(context.Context, none) (string, error) { return cfg.BackupTo, nil })
	cluster.BeforeJoining(cfg.Cluster, "settings.newcomer", s.tellNewcomer, s.checkJoin)
	return s
}

// Follow brings a shard up to the first, and waits until the accounts of some hosts have been hidden or shown.
func (s *Service) Follow(ctx context.Context, l *shard.Leader, hosts []string) error {
	if l.ID() != 0 {
		if shared, err := s.Shared(ctx); err != nil {
			return err
		} else if err := l.MergeOrders(ctx, shared); err != nil {
			return err
		}
	}
	if err := l.FollowSettings(ctx, func(ctx context.Context) (shard.Settings, error) { return s.read.Call(ctx, 0, none{}) }); err != nil {
		return err
	}
	return l.AwaitHosts(ctx, hosts)
}

// Keep runs on the first shard's leader until its lead ends. A shard that has no leader holds up no other.
// Shards may also disagree in a restored cluster, and in one whose founders had different settings.
func (s *Service) Keep(first *shard.Leader) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { s.gatherAll(first) })
	for ctx, behind := first.Context(), s.allShards(); ctx.Err() == nil; {
		round, cancel := context.WithTimeout(ctx, 2*patience)
		answers, _ := s.cfg.Follow.CallAvailable(round, behind, patience) // The rest are asked again.
		cancel()
		maps.DeleteFunc(behind, func(s int, _ []string) bool { _, done := answers[s]; return done })
		var again <-chan time.Time
		if len(behind) > 0 {
			again = time.After(time.Second)
		}
		select {
		case <-first.SettingsChanged():
			behind = s.allShards()
			syncx.Sleep(ctx, time.Second) // The order's node is at it.
		case <-again:
		case <-ctx.Done():
		}
	}
}

func (s *Service) allShards() map[int][]string {
	all := map[int][]string{}
	for shard := range s.cfg.Cluster.Shards() {
		all[shard] = nil
	}
	return all
}

// SetCollections changes the collections that the mirror keeps. "*" stands for all.
func (s *Service) SetCollections(ctx context.Context, patterns []string) error {
	filter, err := collections.Parse(patterns)
	switch text := strings.TrimSpace(strings.Join(patterns, "")); {
	case err != nil:
		return fmt.Errorf("%w collections: %w", query.ErrInvalid, err)
	case text == "":
		return fmt.Errorf(`%w collections: name at least one, or "*" for all`, query.ErrInvalid)
	case len(text) > maxFilterBytes:
		return fmt.Errorf("%w collections: the list may take %d bytes at most; use prefixes", query.ErrInvalid, maxFilterBytes)
	}
	before, err := s.cfg.Reads.Progress(ctx)
	if err != nil {
		return err
	}
	_, err = s.cfg.Order.Call(ctx, 0, shard.SettingsOrder{Collections: &shard.Collections{Filter: filter, Order: before.Kept.Changes}})
	if errors.Is(err, shard.ErrTooManyFilters) {
		return fmt.Errorf("%w collections: %w", query.ErrInvalid, err)
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = s.Spread(ctx, nil) // A shard that misses this hears from the first one's leader.
	return nil
}

// OrderHosts hides or shows the accounts of some hosts. It returns once the order holds.
func (s *Service) OrderHosts(ctx context.Context, hosts []string, hidden bool) error {
	if err := s.Gather(ctx); err != nil {
		return err
	}
	changes := shard.HostSet{}
	for _, host := range hosts {
		changes[host] = hidden
	}
	_, err := s.cfg.Order.Call(ctx, 0, shard.SettingsOrder{Hosts: changes})
	return err
}

// Spread waits until every shard has the settings, and the accounts of some hosts have their new status.
func (s *Service) Spread(ctx context.Context, hosts []string) error {
	_, err := s.cfg.Follow.CallAll(ctx, hosts)
	return err
}

// SpreadTo is Spread for one shard.
func (s *Service) SpreadTo(ctx context.Context, shard int, hosts []string) error {
	_, err := s.cfg.Follow.Call(ctx, shard, hosts)
	return err
}
