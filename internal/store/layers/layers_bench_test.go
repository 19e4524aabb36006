package layers

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// stager drafts repos whose rows are shaped like those of a search index with counted, listed likes.
type stager struct {
	writes *store.Writes
	lastID uint64
	names  [][]byte
}

func (s *stager) Packs() bool                             { return true }
func (s *stager) NewID() uint64                           { s.lastID++; return s.lastID }
func (s *stager) Writes() (*store.Writes, error)          { return s.writes, nil }
func (s *stager) Earlier([]byte, []Layer) ([]byte, error) { return nil, nil }

func (s *stager) draw(repo uint32, records int) {
	rng := rand.New(rand.NewPCG(1, uint64(repo)))
	words, be, tid := rand.NewZipf(rng, 1.2, 6, 1e6), binary.BigEndian, uint64(1)<<60
	const scatter = 0x9e3779b97f4a7c15
	s.names = s.names[:0]
	for range records {
		if tid += rng.Uint64N(1<<32) << 10; rng.IntN(8) == 0 {
			for range 20 {
				s.names = append(s.names, be.AppendUint64(be.AppendUint32(nil, uint32(words.Uint64()*scatter>>32)), tid))
			}
			continue
		}
		author := (uint64(repo)*300 + rng.Uint64N(1000)) * scatter
		post := be.AppendUint64(be.AppendUint64(be.AppendUint64(nil, author), ^author), tid-rng.Uint64N(1<<44))
		s.names = append(s.names, post, be.AppendUint64(append([]byte("\xff\xff\xff\xff"), post...), tid))
	}
}

func (s *stager) stage(b *testing.B, repo uint32) []Layer {
	d := NewDraft(s.writes.Shard, repo, s)
	defer d.Close()
	for _, name := range s.names {
		if space := (Space{App: 1, Repo: repo}); len(name) == 24 {
			d.Add(space, name, 1)
		} else {
			d.Index(space, name, []byte{})
		}
	}
	stages, err := d.Finish(false)
	require.NoError(b, err)
	return stages
}

func BenchmarkStage(b *testing.B) {
	s, buf := new(stager), make([]byte, 4<<20)
	s.draw(1, 20_000)
	for b.Loop() {
		s.writes = store.Shard(0).NewWrites().In(buf)
		s.stage(b, 1)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(s.names)), "ns/row")
	b.ReportMetric(float64(s.writes.Len())/float64(len(s.names)), "B/row")
}

func BenchmarkMerge(b *testing.B) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer db.Close()
	s := &stager{writes: store.Shard(0).NewWrites()}
	s.writes.PutApp(store.App{ID: 1, Name: "app"})
	m := merge{Merger: &Merger{DB: db, FS: vfs.Default, Dir: b.TempDir()}}
	for repo := range uint32(32) {
		s.draw(1000+repo, 20_000)
		m.inputs = append(m.inputs, s.stage(b, 1000+repo)...)
	}
	require.NoError(b, s.writes.CommitLocally(m.DB))
	require.NoError(b, db.Flush())
	for b.Loop() {
		m.output, m.paths = Layer{layerID: layerID{kv.TagMerged, 1}}, nil
		require.NoError(b, m.write(b.Context(), m.putInTable))
		require.NoError(b, m.closeTable())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(int64(b.N)*m.output.rows), "ns/row")
	b.ReportMetric(float64(m.output.bytes)/float64(m.output.rows), "B/row")
}

// BenchmarkTaking has the stages of a load: most are small, and most rows are in the large ones.
func BenchmarkTaking(b *testing.B) {
	db, err := pebbledb.Open(pebbledb.Options{Dir: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(b, err)
	defer db.Close()
	x, err := OpenIndex(db, vfs.Default, b.TempDir(), 1<<20, func(err error) { b.Error(err) })
	require.NoError(b, err)
	defer x.Close()
	s, t, rows := new(stager), taking{Merger: &Merger{DB: db, FS: vfs.Default, Index: x}}, int64(0)
	for shard := range store.Shard(64) {
		s.writes = shard.NewWrites()
		s.writes.PutApp(store.App{ID: 1, Name: "app"})
		share := takenShare{shard: shard, guard: func(fn func() error) error { return fn() }}
		for i := range 16 {
			repo := 1 + 16*uint32(shard) + uint32(i)
			s.draw(repo, 20_000/(1+i*i/3))
			share.layers = append(share.layers, s.stage(b, repo)...)
			rows += int64(len(s.names))
		}
		t.shares, t.bytes = append(t.shares, share), t.bytes+planOf(share.layers).bytes
		require.NoError(b, s.writes.CommitLocally(db))
	}
	require.NoError(b, db.Flush())
	for b.Loop() {
		require.ErrorIs(b, t.run(b.Context()), errUnchanged) // No list has these layers, so the run is written and then deleted.
	}
	b.ReportMetric(float64(b.Elapsed())/float64(int64(b.N)*rows), "ns/row")
}
