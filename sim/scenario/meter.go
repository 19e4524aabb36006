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
	loaded            int // repos
	bulkBusy          float64
}

func (m *meter) sample(cluster *nodes.Cluster, stats sim.Stats, loaded int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := sample{at: time.Now(), commits: stats.Commits, requests: stats.Requests, loaded: loaded, bulkBusy: spare.Busy()}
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
	stretch, end := min(loadStretch, repos/4), m.samples[reached(repos)]
	fig["requests_per_loaded_repo"] = float64(end.requests) / float64(repos)
	if end.cpu == 0 {
		return
	}
	cost := func(name string, from, to sample) {
		fig.Ratio(name+"_cpu_us", float64((to.cpu - from.cpu).Microseconds()), float64(to.loaded-from.loaded))
		if to.written > from.written {
			fig.Ratio(name+"_written_bytes", float64(to.written-from.written), float64(to.loaded-from.loaded))
		}
	}
	cost("load_first", sample{}, m.samples[reached(stretch)])
	cost("load_middle", m.samples[reached((repos-stretch)/2)], m.samples[reached((repos+stretch)/2)])
	cost("load_last", m.samples[reached(repos-stretch)], end)
	for name, unit := range map[string]string{"cpu": "cpu_us", "written": "written_bytes"} {
		if last, ok := fig["load_last_"+unit]; ok {
			fig.Ratio("load_"+name+"_growth", last, fig["load_first_"+unit])
		}
	}
}

// memoryGrowth returns the most that a node has grown since markMemory, if there was one.
func (m *meter) memoryGrowth() (bytes int64, marked bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.growth, m.marked != nil
}
