package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	historyPoints = 600
	// recentWindow is what "now" means for a rate or a percentile.
	recentWindow = 10 * time.Second
	paceWindow   = time.Minute
	// The first seconds of a load, spent on listings and keys, say nothing of the rest.
	leastPaceWindow = 20 * time.Second
)

// Point is the whole cluster's activity over a stretch of time.
type Point struct {
	Time        float64 `json:"t"` // its end, in Unix seconds
	CommitsPerS float64 `json:"commits_per_s"`
	RecordsPerS float64 `json:"records_per_s"` // fetched
	// Lag runs from a commit's arrival at its leader until it is durable, any wait for a repair included. The
	// percentiles are estimated from a histogram, and are absent if there was no commit to time.
	LagP50 float64 `json:"lag_p50_s,omitzero"`
	LagP99 float64 `json:"lag_p99_s,omitzero"`
}

// span is what happened between two samples.
type span struct {
	end              time.Time
	length           time.Duration
	commits, records int64
	loads            int64
	lag              []int64
	// late counts the commits that went on waiting past the promised lag.
	late int64
}

func (s *span) add(commits, records int64, lag []int64, sign int64) {
	s.commits, s.records = s.commits+sign*commits, s.records+sign*records
	if s.lag == nil {
		s.lag = make([]int64, len(engine.LagBounds)+1)
	}
	for i := range min(len(lag), len(s.lag)) {
		s.lag[i] += sign * lag[i]
	}
}

func (s *span) point() Point {
	if s.length <= 0 {
		return Point{}
	}
	seconds := s.length.Seconds()
	return Point{float64(s.end.UnixMilli()) / 1000, float64(s.commits) / seconds, float64(s.records) / seconds, s.lagAt(0.5), s.lagAt(0.99)}
}

// lagAt interpolates within a bucket. Past the last bound it returns that bound.
func (s *span) lagAt(quantile float64) float64 {
	lag := s.lagSoFar()
	total := totalOf(lag)
	if total == 0 {
		return 0
	}
	rank, low := quantile*float64(total), 0.0
	for i, bound := range engine.LagBounds {
		n := float64(lag[i])
		if rank <= n {
			return low + (bound.Seconds()-low)*rank/n
		}
		rank, low = rank-n, bound.Seconds()
	}
	return low
}

// lagSoFar counts the late commits that have yet to be timed as just over the promised lag, which is the least that they will take.
func (s *span) lagSoFar() []int64 {
	if s.late == 0 {
		return s.lag
	}
	lag, over := slices.Clone(s.lag), slices.Index(engine.LagBounds, staleness.Promised)+1
	lag[over] += max(0, s.late-totalOf(lag[over:]))
	return lag
}

func totalOf(counts []int64) (total int64) {
	for _, n := range counts {
		total += n
	}
	return total
}

// history remembers the cluster's recent past. Every node keeps its own, by
// sampling all the others, so a node's death leaves no hole in the charts.
type history struct {
	mu      sync.Mutex
	sampled time.Time
	nodes   map[string]nodeSample
	spans   []span
}

type nodeSample struct {
	engine.Stats
	// streaming is when it last had a relay connection, or was first seen.
	streaming time.Time
	whole     time.Time       // the same for a connection to every relay
	answered  bool            // in the latest sample
	flows     map[string]flow // by relay
}

// run samples every second, or less often in a large cluster, where the calls
// would grow with the square of its size.
func (h *history) run(ctx context.Context, node *engine.Node) {
	for {
		sampleCtx, cancel := context.WithTimeout(ctx, surveyTimeout)
		all := node.AllStats(sampleCtx)
		cancel()
		h.record(time.Now(), all)
		if !syncx.Sleep(ctx, time.Duration(max(1, len(all)/4))*time.Second) {
			return
		}
	}
}

func (h *history) record(now time.Time, all map[string]rpc.Result[engine.Stats]) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, nodes := span{end: now, length: now.Sub(h.sampled)}, map[string]nodeSample{}
	for name, result := range all {
		before, stats := h.nodes[name], result.Resp
		sample := nodeSample{stats, before.streaming, before.whole, result.Err == nil, before.flows}
		if sample.answered {
			sample.flows = map[string]flow{}
			for _, stream := range stats.Streams {
				sample.flows[stream.URL] = before.flows[stream.URL].after(stream, now)
			}
		}
		if !before.answered || slices.ContainsFunc(stats.Streams, firehose.Status.Works) {
			sample.streaming = now
		}
		if !before.answered || !slices.ContainsFunc(stats.Streams, func(s firehose.Status) bool { return !s.Works() }) {
			sample.whole = now
		}
		// Counters start again with the process, and a gap would show as a spike.
		if sample.answered && before.answered && stats.Started.Equal(before.Started) {
			s.add(stats.Commits, stats.Records, stats.Lag, +1)
			s.add(before.Commits, before.Records, before.Lag, -1)
			s.loads, s.late = s.loads+stats.Loads-before.Loads, s.late+stats.Late-before.Late
		}
		nodes[name] = sample
	}
	if !h.sampled.IsZero() {
		h.spans = append(h.spans[max(0, len(h.spans)+1-historyPoints):], s)
	}
	h.sampled, h.nodes = now, nodes
}

func (h *history) points() []Point {
	h.mu.Lock()
	defer h.mu.Unlock()
	points := make([]Point, len(h.spans))
	for i := range h.spans {
		points[i] = h.spans[i].point()
	}
	return points
}

// loadPace returns the first loads a second in the last minute, counted from the first of them.
// It is zero until there are enough seconds to tell by.
func (h *history) loadPace() (pace float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var sum span
	for i := len(h.spans) - 1; i >= 0 && sum.length < paceWindow; i-- {
		s := h.spans[i]
		if sum.loads, sum.length = sum.loads+s.loads, sum.length+s.length; s.loads > 0 && sum.length >= leastPaceWindow {
			pace = float64(sum.loads) / sum.length.Seconds()
		}
	}
	return pace
}

// recent returns the activity of the last few seconds, and the nodes that answered.
func (h *history) recent() (Point, map[string]NodeStats) {
	h.mu.Lock()
	defer h.mu.Unlock()
	sum := span{end: h.sampled}
	for i := len(h.spans) - 1; i >= 0 && sum.length < recentWindow; i-- {
		s := h.spans[i]
		sum.add(s.commits, s.records, s.lag, +1)
		sum.length, sum.late = sum.length+s.length, sum.late+s.late
	}
	nodes := map[string]NodeStats{}
	for name, sample := range h.nodes {
		if !sample.answered {
			continue
		}
		silent := map[string]float64{}
		for relay, f := range sample.flows {
			if quiet := f.silence(h.sampled); quiet > 0 {
				silent[relay] = quiet.Seconds()
			}
		}
		nodes[name] = NodeStats{sample.Stats, h.sampled.Sub(sample.streaming).Seconds(), h.sampled.Sub(sample.whole).Seconds(), silent}
	}
	return sum.point(), nodes
}
