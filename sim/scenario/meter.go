package scenario

import (
	"sort"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
	"github.com/larkfeed/atmirror/sim/spare"
)

// meter keeps the nodes' costs over time.
type meter struct {
	mu      sync.Mutex
	samples []sample
	marked  map[int]int64 // each node's memory at markMemory
	growth  int64
}

type sample struct {
	at                time.Time
	cpu               time.Duration // of all nodes
	written           int64         // by all nodes, in their present lives
	commits, requests int64
	applied           int64 // commits on the timed feed
	loaded            int   // repos
	bulkBusy          float64
}

func (m *meter) sample(cluster *nodes.Cluster, stats sim.Stats, feed check.Totals) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := sample{at: time.Now(), commits: stats.Commits, requests: stats.Requests, applied: feed.Commits, loaded: feed.Loaded, bulkBusy: spare.Busy()}
	for _, n := range cluster.Nodes() {
		u := n.Usage()
		s.cpu, s.written = s.cpu+u.CPU, s.written+u.Written
		if mark, ok := m.marked[n.Index]; ok {
			m.growth = max(m.growth, u.RSS-mark)
		}
	}
	m.samples = append(m.samples, s)
}

func (m *meter) markMemory(cluster *nodes.Cluster) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marked = map[int]int64{}
	for _, n := range cluster.Nodes() {
		m.marked[n.Index] = n.Usage().RSS
	}
}

// during returns the CPU time and the commits of a span, to the nearest sample.
func (m *meter) during(span check.Span) (cpu time.Duration, commits int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at := func(t time.Time) sample {
		if i := sort.Search(len(m.samples), func(i int) bool { return m.samples[i].at.After(t) }); i > 0 {
			return m.samples[i-1]
		}
		return sample{}
	}
	from, to := at(span.From), at(span.To)
	return to.cpu - from.cpu, to.commits - from.commits
}

// bulkFigure gives how busy the simulator's cores for exports and checking were. Near 1, they set the pace.
func (m *meter) bulkFigure(span check.Span, fig check.Figures) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var sum, count float64
	for _, s := range m.samples {
		if s.at.After(span.From) && s.at.Before(span.To) {
			sum, count = sum+s.bulkBusy, count+1
		}
	}
	fig.Ratio("simulator_busy_share", sum, count)
}

// loadStretch is how many of a load's first repos are compared with as many of its last, or a quarter if that is fewer.
const loadStretch = 1_000_000

// loadFigures gives what a repo cost in a load of so many.
func (m *meter) loadFigures(repos int, fig check.Figures) {
	m.mu.Lock()
	defer m.mu.Unlock()
	reached := func(loaded int) int {
		return sort.Search(len(m.samples), func(i int) bool { return m.samples[i].loaded >= loaded })
	}
	if len(m.samples) > 0 {
		repos = min(repos, m.samples[len(m.samples)-1].loaded)
	}
	if repos == 0 || len(m.samples) == 0 {
		return
	}
	stretch, end := min(loadStretch, (repos+3)/4), m.samples[reached(repos)]
	fig["requests_per_loaded_repo"] = float64(end.requests) / float64(repos)
	if end.cpu == 0 {
		return
	}
	for _, c := range []struct {
		name, unit string
		of         func(sample) int64
	}{
		{"cpu", "us", func(s sample) int64 { return s.cpu.Microseconds() }},
		{"written", "bytes", func(s sample) int64 { return s.written }},
	} {
		cost := func(from, to sample) float64 {
			return float64(c.of(to)-c.of(from)) / float64(max(1, to.loaded-from.loaded))
		}
		first, last := cost(sample{}, m.samples[reached(stretch)]), cost(m.samples[reached(repos-stretch)], end)
		if first <= 0 || last <= 0 { // The load was too short, or a node has restarted.
			continue
		}
		// The first stretch also pays for finding the hosts, so it would hide a rise.
		least := min(first, last)
		for to := 2 * stretch; to < repos; to += stretch {
			if middle := cost(m.samples[reached(to-stretch)], m.samples[reached(to)]); middle > 0 {
				least = min(least, middle)
			}
		}
		name := c.name + "_" + c.unit
		fig["load_first_"+name], fig["load_least_"+name], fig["load_last_"+name] = first, least, last
		fig["load_"+c.name+"_growth"] = last / least
	}
}

// memoryGrowth returns the most that a node has grown since markMemory, if there was one.
func (m *meter) memoryGrowth() (bytes int64, marked bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.growth, m.marked != nil
}
