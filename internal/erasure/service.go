// Package erasure takes deleted data off a node's disk: every few weeks as a matter of
// course, and at once after the operator has erased an account.
//
// A shard's leader first deletes all of the account's rows, and then counts the erasure in
// the shard's header. Every node watches the counts of all shards, since it may have dead
// rows of a shard that has moved away. When one rises, the node wipes its disk:
//
//  1. Its replica of the shard merges its layers, and its index its runs, which drops the apps' rows.
//  2. All tables and blob files are written anew. Blob files mix shards, so no less would do.
//  3. The store's manifest and the Raft log's files are replaced.
//  4. Each file of packs or stages that has a dead byte is written anew. The log's entries named those files until now.
//
// It then records the counts that it began with. A node that was stopped or away needs no more than that record.
package erasure

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/clock"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Config is the node's side of a Service.
type Config struct {
	Cluster *cluster.Cluster
	Views   *query.Views
	DB      *pebble.DB
	Eraser  *pebbledb.Eraser
	Merger  *layers.Merger
	Logger  *slog.Logger
	// Every spaces the routine passes. It is pebbledb.EraseEvery if zero.
	Every time.Duration
	// Patience is how long the Raft log is still kept for a node that is down.
	Patience time.Duration
	// Wall has the date by which purges pass over what has lapsed.
	Wall *clock.Wall
	// Yield waits while live work needs the node.
	Yield func() error
}

// Service is one node's part.
type Service struct {
	cfg Config

	counts  *rpc.Method[struct{}, uint32]
	account *rpc.Method[string, account]
	node    *rpc.NodeMethod[erasure, string]

	passDue, asked syncx.Signal
	waitingFor     atomic.Value // string
	// These say that the last step of a pass had no room, and that the last try to merge the apps' rows failed.
	cramped, unmerged atomic.Bool

	// date is no earlier than the purges of the erasures in datedCounts. They belong to the wipes.
	date        time.Time
	datedCounts map[int]uint32

	mu     sync.Mutex
	caches []Cache

	shredding sync.Mutex
	shredded  <-chan struct{} // of the last request
}

// New registers the service's calls, so the cluster must not have started.
func New(cfg Config) *Service {
	s := &Service{cfg: cfg, passDue: syncx.NewSignal(), asked: syncx.NewSignal()}
	s.waitingFor.Store(notBegun)
	cfg.Cluster.Calls().KeepErrors(ErrNotErased)
	s.counts = query.OnReplica(cfg.Views, "erasure.count", func(v store.View, _ struct{}) (uint32, error) {
		header, err := v.Header()
		return header.Erasures, err
	})
	s.account = query.OnReplica(cfg.Views, "erasure.account", readAccount)
	s.node = rpc.RegisterNode(cfg.Cluster.Calls(), "erasure.node", s.describeNode)
	return s
}

// Counts returns the number of each shard's last erasure.
func (s *Service) Counts(ctx context.Context) ([]uint32, error) {
	return s.counts.CallAll(ctx, struct{}{})
}

// Cache names what may still hand out something of a shard's erasures up to a number, or returns "".
type Cache func(shard int, count uint32) (waitingFor string)

// Await keeps erasures from being called done while a cache has them. Call it before the cache takes anything.
func (s *Service) Await(c Cache) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.caches = append(s.caches, c)
}

// Stuck says why deleted data cannot leave this node's disk, or returns "".
func (s *Service) Stuck() string {
	switch {
	case s.cramped.Load():
		return "the disk has too little room to write its files anew"
	case s.cfg.Eraser.Failed():
		return "some of its files could not be written anew, as when one is damaged"
	case s.unmerged.Load():
		return errUnmerged.Error()
	}
	return ""
}

// Run works until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { s.watch(ctx) })
	seldom := rate.Sometimes{Interval: time.Minute}
	wg.Go(func() {
		s.cfg.Eraser.Collect(ctx, s.cfg.DB, func(err error) {
			seldom.Do(func() { s.cfg.Logger.Warn("could not free some of the data files", "err", err) })
		})
	})
	s.makePasses(ctx)
	wg.Wait()
}

// makePasses writes the store's files anew whenever that is due. It rests and yields as the scrub does.
func (s *Service) makePasses(ctx context.Context) {
	every := cmp.Or(s.cfg.Every, pebbledb.EraseEvery)
	s.cfg.Eraser.Resume(s.cfg.DB)
	for rest := time.Duration(0); pause(ctx, rest, s.passDue) && s.cfg.Yield() == nil; {
		began := time.Now()
		worked, err := s.cfg.Eraser.Step(ctx, s.cfg.DB, actor.At(began), every)
		if s.cfg.Eraser.WaitsForLog() { // A quiet node's log may never be trimmed by itself.
			s.shredLog(passPatience, false)
		}
		s.cramped.Store(errors.Is(err, pebbledb.ErrNoRoom))
		if rest = scrub.Rest * time.Since(began); !worked || err != nil {
			rest = min(every, time.Minute)
		}
		if err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn("could not take some deleted data off the disk", "err", err)
		}
	}
}

// pause sleeps unless it is woken, and reports false once ctx has ended.
func pause(ctx context.Context, d time.Duration, wake syncx.Signal) bool {
	select {
	case <-time.After(d):
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
