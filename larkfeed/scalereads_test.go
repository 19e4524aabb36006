package larkfeed

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/sim/repo"
)

// countingFS counts the reads that could go to the disk. One that repeats a file's last would not.
type countingFS struct {
	vfs.FS
	reads atomic.Int64
}

type countingFile struct {
	vfs.File
	fs   *countingFS
	last atomic.Int64
}

func (fs *countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name)
	if err != nil {
		return nil, err
	}
	for _, opt := range opts {
		opt.Apply(f)
	}
	return &countingFile{File: f, fs: fs}, nil
}

func (f *countingFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.last.Swap(offset+1) != offset+1 {
		f.fs.reads.Add(1)
	}
	return f.File.ReadAt(b, offset)
}

// someRecord returns any of a collection's that have been loaded.
func (w *workload) someRecord(c repo.Collection, luck *repo.Rand) repo.Record {
	const largest = 60_000
	for {
		base := w.world.Base(luck.Intn(min(int(w.next.Load()), len(w.world.Sizes))))
		if pos := luck.Intn(largest); pos < base.Len() {
			if key, rev := base.At(pos); key.Collection() == c {
				return base.Record(nil, key, rev)
			}
		}
	}
}

// coldReads describes the index, and makes each kind of read in all the shards. The posts' texts are left out.
// The store's cache is emptied before each kind. That of the index's trees is not, and nor is the page cache.
func (w *workload) coldReads(b *testing.B, s *modelStore) string {
	const times, pageSize = 200, 25
	status, luck := s.merger.Status(), repo.NewRand(uint64(w.loaded.Load()))
	line := fmt.Sprintf("%8.0f %7d %5d", float64(status.IndexBytes)/float64(w.loaded.Load()), status.Most, status.Runs)
	moments := layers.NewMoments(s.db, s.merger.Index, 0)
	for shard := range s.shards {
		moments.Serving(uint16(shard), true)
	}
	moment := moments.Take()
	defer moment.Release()
	defer moments.Serving(0, false) // It lets go of its snapshot.
	var views []store.View
	for shard := range store.Shard(s.shards) {
		views = append(views, store.View{Shard: shard, Reader: moment})
	}

	somePost := func() string { return string(w.someRecord(repo.Like, &luck).Subject) }
	list := func(prefix []byte) func(*layers.Reading) {
		return func(rows *layers.Reading) {
			found := 0
			rows.Scanner().Scan(layers.Range{Prefix: prefix, Reverse: true}, func(layers.IndexEntry, store.Shard) bool {
				found++
				return found < pageSize
			})
			require.NotZero(b, found)
		}
	}
	word := func(choose func([]string, func(a, b string) int) string) func(*layers.Reading) {
		all := distinctWords(string(w.someRecord(repo.Post, &luck).Text) + " the")
		return list(wordPrefix(nil, wordHash(soughtTerms([]string{choose(all, func(a, b string) int { return len(a) - len(b) })})[0])))
	}
	for _, draw := range []func() func(*layers.Reading){
		func() func(*layers.Reading) {
			var asked subjects
			for range pageSize {
				asked.Posts = append(asked.Posts, somePost())
			}
			return func(rows *layers.Reading) { require.NotZero(b, rows.Sums(asked.keys())[0]) }
		},
		func() func(*layers.Reading) { return list(reactionPrefix(nil, postKey(nil, likeTag, somePost()))) },
		func() func(*layers.Reading) { return word(slices.MinFunc) }, // Longer words are rarer.
		func() func(*layers.Reading) { return word(slices.MaxFunc) },
	} {
		var took []time.Duration
		var ofIndex, ofStore int64
		s.cache.Empty()
		for n := range 2 * times { // The first half fills the caches as far as they ever are.
			if n == times {
				took, ofIndex, ofStore = nil, s.indexFS.reads.Load(), s.storeFS.reads.Load()
			}
			read, began := draw(), time.Now()
			rows := layers.Read(views, modelApp)
			read(rows)
			require.NoError(b, rows.Close())
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		line += fmt.Sprintf("  %5.2f %6.1f %5.1f", took[times/2].Seconds()*1e3,
			float64(s.indexFS.reads.Load()-ofIndex)/times, float64(s.storeFS.reads.Load()-ofStore)/times)
	}
	return line
}
