package scenario

import (
	"sort"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// meter keeps the nodes' costs over time.
type meter struct {
	mu      sync.Mutex
	samples []sample
	marked  map[int]int64 // each node's memory at markMemory
	growth  int64
}

type sample struct {
	at      time.Time
	cpu     time.Duration // of all nodes
	commits int64
}

func (m *meter) sample(cluster *nodes.Cluster, commits int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := sample{at: time.Now(), commits: commits}
	for _, n := range cluster.Nodes() {
		u := n.Usage()
		s.cpu += u.CPU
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

// memoryGrowth returns the most that a node has grown since markMemory, if there was one.
func (m *meter) memoryGrowth() (bytes int64, marked bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.growth, m.marked != nil
}
