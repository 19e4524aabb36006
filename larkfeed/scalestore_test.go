package larkfeed

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify"
)

// modelStore does to the store what the shards' leaders and their replicas do between them.
type modelStore struct {
	db     *pebble.DB
	cache  *pebbledb.Cache
	merger *layers.Merger
	shards int
	ids    atomic.Uint64
	logged atomic.Int64 // bytes that would have gone through the Raft log

	storeFS, indexFS *countingFS

	mu     sync.Mutex
	stacks []*layers.Stack
}

func openModelStore(b *testing.B, shards int) *modelStore {
	cache := pebbledb.NewScaledCache(int64(nodeShards / shards))
	s := &modelStore{shards: shards, cache: cache, storeFS: &countingFS{FS: vfs.Default}, indexFS: &countingFS{FS: vfs.Default}}
	db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), FS: s.storeFS, Logger: slog.Default(), Cache: cache})
	require.NoError(b, err)
	s.db = db
	index, err := layers.OpenIndex(db, s.indexFS, b.TempDir(), 1<<30, func(err error) { b.Error(err) })
	require.NoError(b, err)
	for shard := range store.Shard(shards) {
		w := shard.NewWrites()
		stack, err := layers.Restack(db, w, actor.At(time.Now()))
		require.NoError(b, err)
		w.PutApp(store.App{ID: modelApp})
		s.stacks = append(s.stacks, stack)
		s.apply(w)
	}
	installing := make([]sync.Mutex, shards)
	hold := func(shard store.Shard) (layers.Guard, error) {
		return func(fn func() error) error {
			installing[shard].Lock()
			defer installing[shard].Unlock()
			return fn()
		}, nil
	}
	s.merger = &layers.Merger{
		DB: db, FS: vfs.Default, Dir: b.TempDir(),
		Index: index, Indexing: func() bool { return true }, Packing: func() bool { return true }, OnIndexFailure: func(err error) { b.Error(err) },
		Hold: hold, OnFailure: func(_ store.Shard, err error) { b.Error(err) },
	}
	stopMerging := inBackground(func(ctx context.Context) { s.merger.Run(ctx, shards) })
	stopKeeping := inBackground(func(ctx context.Context) { cache.Keep(ctx, db) })
	b.Cleanup(func() {
		stopMerging()
		stopKeeping()
		index.Close()
		require.NoError(b, db.Close())
	})
	return s
}

func inBackground(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *modelStore) apply(w *store.Writes) {
	s.logged.Add(int64(w.Len()))
	var source pebble.Batch
	batch := s.db.NewBatch()
	defer batch.Close()
	if source.SetRepr(w.Repr()) != nil || batch.Apply(&source, nil) != nil || batch.Commit(pebble.NoSync) != nil {
		panic("the store refused a batch")
	}
}

// strained is when a replica makes backfill wait.
func (s *modelStore) strained() bool {
	m := s.db.Metrics()
	return s.merger.Behind() || m.Levels[0].Sublevels >= 24 && m.Compact.NumInProgress > 0
}

// modelChange sends its writes ahead as a leader does.
type modelChange struct {
	*modelStore
	writes *store.Writes
}

func (c *modelChange) Packs() bool { return true }

func (c *modelChange) NewID() uint64 { return c.ids.Add(1) }

func (c *modelChange) Earlier([]byte, []layers.Layer) ([]byte, error) { return nil, nil }

func (c *modelChange) Writes() (*store.Writes, error) {
	if c.writes.Len() >= 256<<10 {
		c.apply(c.writes)
		c.writes = c.writes.Shard.NewWrites()
	}
	return c.writes, nil
}

func (s *modelStore) change(number int, did string, load firstLoad) error {
	for number%8 == 0 && s.strained() {
		time.Sleep(20 * time.Millisecond)
	}
	shard := store.Shard(number % s.shards)
	state := actor.State{ID: uint32(number/s.shards + 1), Copy: s.ids.Add(1), Rev: 1, Root: verify.EmptyRoot, Commit: strings.Repeat(did, 6)}
	c := &modelChange{s, shard.NewWrites()}
	draft, packer := layers.NewDraft(shard, state.ID, c), store.NewPacker(state.Copy)
	defer draft.Close()
	defer packer.Close()
	err := load(layers.Space{App: modelApp, Repo: state.ID}, draft, func(e atp.Entry) {
		w, _ := c.Writes()
		packer.Add(w, e)
	})
	packer.Flush(c.writes)
	stages, failure := draft.Finish(false)
	c.writes.PutState(did, &actor.State{}, &state)

	s.mu.Lock()
	defer s.mu.Unlock()
	entry, now := shard.NewWrites(), actor.At(time.Now())
	s.stacks[shard].Add(entry, c.writes, state.ID, now)
	s.stacks[shard].Publish(entry, stages, now)
	s.apply(entry)
	return errors.Join(err, failure)
}

func (s *modelStore) bytes() uint64 {
	return pebbledb.DiskBytes(s.db) + uint64(s.merger.Status().IndexBytes)
}

// settle returns once the store has had nothing to do for half a second, given so many bytes a second for spare merges.
func (s *modelStore) settle(b *testing.B, spareRate int64) {
	s.merger.SpareRate.Store(spareRate)
	for busy := []bool{true}; slices.Contains(busy[max(0, len(busy)-7):], true); time.Sleep(100 * time.Millisecond) {
		busy = append(busy, s.db.Metrics().Compact.NumInProgress > 0 || s.merger.Status().Merges+s.merger.Status().Unindexed > 0 || s.indexFS.reads.Swap(0) > 0)
		require.NoError(b, s.db.Flush())
	}
}
