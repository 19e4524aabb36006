package sweep

import (
	"cmp"
	"container/heap"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/hosts/beat"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	tick = 200 * time.Millisecond

	// A node begins so many first listings a second, so many of each other kind of work, and so many of what is in no hurry.
	firstStarts, otherStarts, slowStarts = 2000, 250, 20
	// A node with manyHosts gathers their routine work, as a batch costs the cluster little more than one task.
	manyHosts, batchStarts = 1000, 50
	// So many strangers may be awaited at once. It is far more than have sockets, so that those that hang hold up few others.
	maxStrangers = 16_384

	// A node has the shards work on this many rows at once. A call counts as leastRows for each shard, and at most as a full page.
	rowsAtOnce, leastRows, fullPage = 16_000, 32, 1000

	// A node that has just started hears no commit because it is not reading the
	// stream yet. For so long, that does not count as calm.
	startUp = 15 * time.Second
)

// Config is how a node reaches hosts and shards.
type Config struct {
	List   Lister
	Ask    Asker
	Mirror Mirror
	Log    *slog.Logger
	// Chosen says that only some repos are mirrored.
	Chosen bool
	// SavesScope, if set, reports whether the cluster's version has Saved.ForChosen.
	SavesScope func() bool
}

// Node schedules the hosts that one node owns.
type Node struct {
	Config

	origin  time.Time
	stream  atomic.Int64 // from origin to the latest commit of any host
	returns atomic.Int64 // counts the calls of Relist
	held    atomic.Int64 // the hosts that have a loaded repo
	awaited atomic.Int64 // the attempts that were begun at strangers

	// Each kind of work waits for its start in a line of its own, so dead hosts hold up no others.
	firsts, repeats, retries, strangers, rounds, smallRounds *line

	gentle    *rate.Limiter
	questions *rate.Limiter
	rows      *semaphore.Weighted
	warnings  rate.Sometimes // Thousands of real hosts are down, but a wrong setting must show.

	mu     sync.Mutex // is taken after a host's
	hosts  map[string]*Host
	timers timers
}

// NewNode returns a node with no hosts. It does nothing until Run is called.
func NewNode(cfg Config) *Node {
	perSecond := func(n int) *rate.Limiter { return rate.NewLimiter(rate.Limit(n), n) }
	lineOf := func(n int) *line { return &line{starts: rate.NewLimiter(rate.Limit(n), max(n, 2*batchStarts))} }
	return &Node{
		Config: cfg, origin: time.Now(), hosts: map[string]*Host{},
		firsts: lineOf(firstStarts), repeats: lineOf(otherStarts), retries: lineOf(otherStarts), rounds: lineOf(otherStarts),
		strangers: lineOf(slowStarts), smallRounds: lineOf(slowStarts),
		gentle: perSecond(gentleRows), questions: perSecond(nodeQuestions), rows: semaphore.NewWeighted(rowsAtOnce),
		warnings: rate.Sometimes{First: 3, Interval: 10 * time.Minute},
	}

}

// Run tends each host when its time comes or it commits, until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var nextBeat time.Time
	for wasCalm := false; syncx.Sleep(ctx, tick); {
		now := time.Now()
		for _, name := range n.Mirror.Committed() {
			n.stream.Store(int64(now.Sub(n.origin)))
			if h := n.host(name); h != nil {
				h.committed(now)
			}
		}
		calm := n.isCalm(now)
		if calm && !wasCalm {
			for _, h := range n.all() {
				h.wakeAt(now)
			}
		}
		wasCalm = calm
		onBeat := !now.Before(nextBeat)
		nextBeat = now.Add(beat.Until(now))
		n.mu.Lock()
		many := len(n.hosts) >= manyHosts
		n.mu.Unlock()
		for _, l := range [...]*line{n.firsts, n.repeats, n.retries, n.strangers, n.rounds, n.smallRounds} {
			l.gathers = many && l != n.firsts
			l.advance(now, onBeat)
		}
		for _, h := range n.takeDue(now) {
			h.tend(now)
		}
	}
}

// countHeld lets small hosts' rounds begin just fast enough for each to have its turn, so that they spread out.
func (n *Node) countHeld(more int64) {
	n.smallRounds.starts.SetLimit(rate.Limit(1 + float64(n.held.Add(more))/evenRound.Seconds()))
}

// isCalm reports whether the whole stream is quiet.
func (n *Node) isCalm(now time.Time) bool {
	return now.Sub(n.origin) >= cmp.Or(time.Duration(n.stream.Load()), startUp)+calmAfter
}

func (n *Node) lastCommit() time.Time { return n.origin.Add(time.Duration(n.stream.Load())) }

func (n *Node) host(name string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.hosts[name]
}

func (n *Node) all() []*Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Collect(maps.Values(n.hosts))
}

func (n *Node) takeDue(now time.Time) (due []*Host) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for len(n.timers) > 0 && !n.timers[0].timer.at.After(now) {
		due = append(due, heap.Pop(&n.timers).(*Host))
	}
	return due
}

// callShards runs a call to the mirror once there is room for so many rows.
func (n *Node) callShards(ctx context.Context, rows int, call func() error) error {
	weight := int64(min(max(rows, leastRows), fullPage))
	if err := n.rows.Acquire(ctx, weight); err != nil {
		return err
	}
	defer n.rows.Release(weight)
	return call()
}

// wakeAt has the host tended at the first tick from then on, unless it is due sooner. Zero means never.
func (h *Host) wakeAt(at time.Time) {
	n := h.node
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case at.IsZero() || n.hosts[h.name] != h:
	case h.timer.at.IsZero():
		h.timer.at = at
		heap.Push(&n.timers, h)
	case at.Before(h.timer.at):
		h.timer.at = at
		heap.Fix(&n.timers, h.timer.index)
	}
}

// timer is a host's place among timers. at is zero while it has none.
type timer struct {
	at    time.Time
	index int
}

// timers is a heap, with the host that is due first on top.
type timers []*Host

func (t *timers) Len() int           { return len(*t) }
func (t *timers) Less(i, j int) bool { return (*t)[i].timer.at.Before((*t)[j].timer.at) }

func (t *timers) Swap(i, j int) {
	s := *t
	s[i], s[j] = s[j], s[i]
	s[i].timer.index, s[j].timer.index = i, j
}

func (t *timers) Push(h any) {
	h.(*Host).timer.index = len(*t)
	*t = append(*t, h.(*Host))
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	h := (*t)[last]
	*t, h.timer = slices.Delete(*t, last, last+1), timer{}
	return h
}
