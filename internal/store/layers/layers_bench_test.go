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

func (s *stager) NewID() uint64                           { s.lastID++; return s.lastID }
func (s *stager) Writes() (*store.Writes, error)          { return s.writes, nil }
func (s *stager) Earlier([]byte, []Layer) ([]byte, error) { return nil, nil }

func (s *stager) draw(repo uint32) {
	rng := rand.New(rand.NewPCG(1, uint64(repo)))
	words, be, tid := rand.NewZipf(rng, 1.2, 6, 1e6), binary.BigEndian, uint64(1)<<60
	const scatter = 0x9e3779b97f4a7c15
	s.names = s.names[:0]
	for range 20_000 {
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
	d := NewDraft(0, repo, s)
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
	s.draw(1)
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
		s.draw(1000 + repo)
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
