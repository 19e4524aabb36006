package larkfeed

import (
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// modelStore does to the store what a shard's leader and its replica do between them.
type modelStore struct {
	db     *pebble.DB
	shards int
	tables string
	ids    atomic.Uint64
	logged atomic.Int64 // bytes that would have gone through the Raft log
}

func openModelStore(b *testing.B, shards int) *modelStore {
	db, err := store.Open(store.Options{Dir: b.TempDir(), Logger: slog.Default(), Divide: int64(nodeShards / shards)})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	return &modelStore{db: db, shards: shards, tables: b.TempDir()}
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
	return m.Levels[0].Sublevels >= 24 && m.Compact.NumInProgress > 0
}

func (s *modelStore) change(number int, did string, load firstLoad) error {
	for number%8 == 0 && s.strained() {
		time.Sleep(20 * time.Millisecond)
	}
	shard := store.Shard(number % s.shards)
	state := actor.State{ID: uint32(number/s.shards + 1), Copy: s.ids.Add(1), Rev: 1, Root: verify.EmptyRoot, Commit: strings.Repeat(did, 6)}
	w := shard.NewWrites()
	spill := func() (*store.Writes, error) {
		if w.Len() >= 256<<10 {
			s.apply(w)
			w = shard.NewWrites()
		}
		return w, nil
	}
	draft, packer := store.NewDraft(), store.NewPacker(state.Copy)
	defer draft.Close()
	defer packer.Close()
	err := load(store.Space{Shard: shard, App: modelApp, Repo: state.ID}, draft, func(e atp.Entry) {
		w, _ := spill()
		packer.Add(w, e)
	})
	if err != nil {
		return err
	}
	packer.Flush(w)
	w.PutState(did, &actor.State{}, &state)
	if draft.Direct() {
		err = draft.WriteTo(w)
		s.apply(w)
		return err
	}
	if *scaleIngest {
		s.apply(w)
		return s.ingest(shard, draft)
	}
	drain := store.Drain{Stage: s.ids.Add(1)}
	err = draft.Stage(shard, drain.Stage, spill)
	w.Publish(drain.Stage)
	s.apply(w)
	for done := false; !done && err == nil; s.apply(w) {
		w = shard.NewWrites()
		done, err = drain.Next(store.View{Shard: shard, Reader: s.db}, w, 3000)
	}
	return err
}

func (s *modelStore) view(shard store.Shard, fn func(store.View)) {
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	fn(store.View{Shard: shard, Reader: snapshot})
}

func (s *modelStore) bytes() uint64 { return store.DiskBytes(s.db) }

// settle returns once the store has had nothing to do for a second.
func (s *modelStore) settle(b *testing.B) {
	require.NoError(b, s.db.Flush())
	for busy := []bool{true}; slices.Contains(busy[max(0, len(busy)-10):], true); time.Sleep(100 * time.Millisecond) {
		busy = append(busy, s.db.Metrics().Compact.NumInProgress > 0)
	}
}
