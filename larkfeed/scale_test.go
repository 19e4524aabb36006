package larkfeed

import (
	"context"
	"flag"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	engineapp "github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/sim/repo"
)

var (
	scaleRecords = flag.Float64("scale.records", 16e6, "how many records the scale model loads")
	scaleShards  = flag.Int("scale.shards", nodeShards, "how many of a node's 64 shards it has")
	scalePacks   = flag.Bool("scale.packs", true, "store the records too, and not only Larkfeed's rows")
)

const (
	nodeShards = 64
	modelApp   = 1
)

// BenchmarkScaleModel loads simulated repos into the real store, with Larkfeed's rows and without Raft.
//
// At each doubling it lets the merges end that are due, and prints what a record has cost since the last, and then what
// cold reads cost: their milliseconds, and their reads of the index and of the store. The last line is for an index of one run, after all spare merges.
// BenchmarkRunsAtFullSize in package layers takes those figures on to sizes that no disk here holds.
//
// With only some of a node's shards it has that share of the memtables, levels and cache. Repos, files and shards are
// as large as real ones, so for the store's writes one shard of 250M records stands for a node with 16 billion.
func BenchmarkScaleModel(b *testing.B) {
	seed := uint64(time.Now().Unix())
	w := newWorkload(seed, int64(*scaleRecords))
	making := w.cpuWithoutAStore(b)
	s := openModelStore(b, *scaleShards)
	fmt.Printf("seed %d; making and packing a record and its rows takes %.2f µs, which is left out\n", seed, making)
	fmt.Println("stands for  records/s  CPU µs  log B  files B  kept B  index B  layers  runs  25 counts           likers              common word         rare word")
	for _, share := range []int64{16, 8, 4, 2, 1} {
		before, records, logged := measure(b), w.loaded.Load(), s.logged.Load()
		s.merger.SpareRate.Store(0)
		require.NoError(b, w.load(w.total/share, s.change))
		took := time.Since(before.at)
		s.settle(b, -1)
		after, n := measure(b), float64(w.loaded.Load()-records)
		fmt.Printf("%9.3fB %10.0f %7.2f %6.0f %8.0f %7.0f %s\n", float64(w.loaded.Load())*nodeShards/float64(*scaleShards)/1e9,
			n/took.Seconds(), (after.cpu-before.cpu)*1e6/n-making, float64(s.logged.Load()-logged)/n,
			float64(after.written-before.written)/n, float64(s.bytes())/float64(w.loaded.Load()), w.coldReads(b, s))
	}
	before := measure(b)
	require.NoError(b, s.merger.Index.Settle(b.Context()))
	fmt.Printf("the last merge wrote %.0f MB a second\n", float64(s.merger.Status().IndexBytes)/1e6/time.Since(before.at).Seconds())
	s.settle(b, math.MaxInt64/2)
	n := float64(w.loaded.Load())
	fmt.Printf("%10s %34.0f %7.0f %s\n", "at rest", float64(measure(b).written-before.written)/n, float64(s.bytes())/n, w.coldReads(b, s))
}

// usage is what the process has used.
type usage struct {
	at      time.Time
	cpu     float64
	written uint64
}

func measure(b *testing.B) usage {
	self, err := procfs.Self()
	if err != nil {
		b.Skip("the scale model needs Linux")
	}
	stat, err := self.Stat()
	require.NoError(b, err)
	io, err := self.IO()
	require.NoError(b, err)
	return usage{time.Now(), stat.CPUTime(), io.WChar}
}

// workload is repos of the real network's sizes.
type workload struct {
	world        repo.World
	app          atmirror.App
	total        int64
	next, loaded atomic.Int64 // repos, and records
}

func newWorkload(seed uint64, records int64) *workload {
	w, r := &workload{world: repo.World{Seed: seed}, app: Config.App}, repo.NewRand(seed)
	for w.total < records {
		size := min(math.Round(45*math.Exp(2.9*math.Sqrt2*math.Erfinv(2*r.Float()-1))), 60_000)
		w.world.Sizes, w.total = append(w.world.Sizes, uint32(size)), w.total+int64(size)
	}
	return w
}

// firstLoad is one repo's change. Its records go to pack, and its rows to draft.
type firstLoad func(space layers.Space, draft *layers.Draft, pack func(atp.Entry)) error

// load passes repos to change, on every core, until so many records are in.
func (w *workload) load(until int64, change func(number int, did string, load firstLoad) error) error {
	var workers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() error {
			for w.loaded.Load() < until {
				i := int(w.next.Add(1) - 1)
				if i >= len(w.world.Sizes) {
					break
				}
				if err := change(i, w.did(i), w.firstLoad(i)); err != nil {
					return err
				}
				w.loaded.Add(int64(w.world.Sizes[i]))
			}
			return nil
		})
	}
	return workers.Wait()
}

func (w *workload) did(i int) string { return string(w.world.AppendDID(nil, i)) }

func (w *workload) firstLoad(i int) firstLoad {
	return func(space layers.Space, draft *layers.Draft, pack func(atp.Entry)) error {
		base, buf, cid := w.world.Base(i), make([]byte, 0, 2048), atp.SumCID(atp.CodecCBOR, nil) // Packs keep no CIDs.
		change := atmirror.Change{Kind: atmirror.Snapshot, DID: w.did(i), Ops: func(yield func(atmirror.Op) bool) {
			for pos := range base.Len() {
				key, rev := base.At(pos)
				e := atp.Entry{Path: key.String(), CID: cid, Record: base.Record(buf, key, rev).Bytes}
				if *scalePacks {
					pack(e)
				}
				if !yield(atmirror.Op{Action: atmirror.Create, Path: e.Path, CID: atmirror.CID(cid), Record: atmirror.Record(e.Record)}) {
					return
				}
			}
		}}
		return w.app.Apply(context.Background(), &change, (*atmirror.Batch)(engineapp.NewBatch(draft, space, nil)))
	}
}

// nowhere takes the stages of the few repos whose rows are sorted before their end.
type nowhere struct{ layers.Ahead }

func (nowhere) Packs() bool                    { return true }
func (nowhere) NewID() uint64                  { return 1 }
func (nowhere) Writes() (*store.Writes, error) { return store.Shard(0).NewWrites(), nil }

// cpuWithoutAStore returns the microseconds that a record takes before anything is sorted or written.
func (w *workload) cpuWithoutAStore(b *testing.B) float64 {
	trial, before := &workload{world: w.world, app: w.app}, measure(b)
	require.NoError(b, trial.load(min(w.total, 3e6), func(_ int, _ string, load firstLoad) error {
		draft, packer, packs := layers.NewDraft(0, 1, nowhere{}), store.NewPacker(1), store.Shard(0).NewWrites()
		defer draft.Close()
		defer packer.Close()
		return load(layers.Space{App: modelApp}, draft, func(e atp.Entry) { packer.Add(packs, e) })
	}))
	return (measure(b).cpu - before.cpu) * 1e6 / float64(trial.loaded.Load())
}
