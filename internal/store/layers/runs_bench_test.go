package layers

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// A record's bytes and the rate of merges are from Larkfeed's BenchmarkScaleModel. The shares are arithmetic.
const (
	modelBytesPerRecord, modelCounterShare       = 48, 0.17
	modelTreeShare                               = 0.004
	modelTreeCache                               = 32 << 30 / 20
	modelLoadRate, modelLiveRate, modelMergeRate = 850_000, 3_000, 110e6 // records, and a worker's bytes, a second
	modelPosts, modelLikes                       = 25, 5                 // in a request, and of a post
)

// BenchmarkRunsAtFullSize plays the real choice of merges on runs that are only sizes. It prints the blocks that
// the counts of 25 posts would read on a node of 32 GB, if nothing but the trees' cache kept any. For a stretch of time, that is their mean.
func BenchmarkRunsAtFullSize(*testing.B) {
	fmt.Println("records  state                       runs  blocks  rewrites")
	for _, records := range []float64{24e6, 1e9, 27e9, 70e9} {
		m := &runModel{}
		var late []float64
		for all := int64(records * modelBytesPerRecord); m.taken < all; {
			m.step(3500*time.Millisecond, modelLoadRate, 0) // A full taking has about 3M records.
			if m.taken > all*3/4 {
				late = append(late, m.blocks())
			}
		}
		slices.Sort(late)
		m.print(records, "last quarter, median", late[len(late)/2])
		m.print(records, "last quarter, most", slices.Max(late))
		m.print(records, "just loaded", m.blocks())
		for _, phase := range []struct {
			name     string
			length   time.Duration
			requests float64
		}{{"first hour, 800 requests/s", time.Hour, 800}, {"first three days", 71 * time.Hour, 800}, {"fourth, 2,500 requests/s", 24 * time.Hour, 2500}} {
			var sum, steps float64
			for end := m.now + phase.length; m.now < end; sum, steps = sum+m.blocks(), steps+1 {
				m.step(5*time.Second, modelLiveRate, phase.requests)
			}
			m.print(records, phase.name, sum/steps)
		}
	}
}

type runModel struct {
	now            time.Duration
	runs           []*run
	merges         [len(runWorkers)]*modelMerge // by pool
	taken, written int64
}

type modelMerge struct {
	inputs []*run
	output *run
	ends   time.Duration
}

func runOfSize(bytes int64) *run {
	r, size := &run{ID: newID(), reads: new(atomic.Int64)}, max(leastPartBytes, bytes/mostParts)
	for ; bytes > 0; bytes -= size {
		r.Parts = append(r.Parts, part{Bytes: min(bytes, size)})
	}
	return r
}

func (m *runModel) step(length time.Duration, records, requests float64) {
	if m.now += length; len(m.runs) < strainedRuns {
		taking := runOfSize(int64(records * length.Seconds() * modelBytesPerRecord))
		m.runs, m.taken = append(m.runs, taking), m.taken+taking.bytes()
	}
	for _, r := range m.runs {
		r.reads.Add(int64(requests * length.Seconds() * modelPosts * m.pages(r)))
	}
	busy := map[uint64]bool{}
	for pool, job := range m.merges {
		if job != nil && job.ends <= m.now {
			at := slices.Index(m.runs, job.inputs[0])
			m.runs, m.merges[pool] = slices.Replace(m.runs, at, at+len(job.inputs), job.output), nil
		} else if job != nil {
			for _, r := range job.inputs {
				busy[r.ID] = true
			}
		}
	}
	for pool, largest := range runWorkers {
		if m.merges[pool] != nil {
			continue
		}
		inputs := slices.Clone(chooseRuns(m.runs, busy, largest, math.MaxInt64))
		var size, reads int64
		for _, r := range inputs {
			busy[r.ID], size, reads = true, size+r.bytes(), max(reads, r.reads.Load())
		}
		if size > 0 {
			m.merges[pool], m.written = &modelMerge{inputs, runOfSize(size), m.now + time.Duration(float64(size)/modelMergeRate*float64(time.Second))}, m.written+size
			m.merges[pool].output.reads.Store(reads)
		}
	}
}

// pages is how many of a run's a post's count reads. With a filter, that is mostly if the run has one of its likes.
func (m *runModel) pages(r *run) float64 {
	size := float64(r.bytes())
	if size >= gatheredRunBytes {
		return 1
	}
	return min(1, 0.02+modelLikes*size/float64(m.taken))
}

func (m *runModel) blocks() (blocks float64) {
	treeMisses := max(0, 1-modelTreeCache/(float64(m.taken)*modelCounterShare*modelTreeShare))
	for _, r := range m.runs {
		blocks += modelPosts * m.pages(r) * (1 + treeMisses)
	}
	return blocks
}

func (m *runModel) print(records float64, state string, blocks float64) {
	fmt.Printf("%6.3fB  %-26s %5d %7.0f %9.1f\n", records/1e9, state, len(m.runs), blocks, float64(m.written)/float64(m.taken))
}
