// Package dispatch decides which wanted repo a node works on next.
//
// The queue itself is on disk, as rows in the repos' shards. Memory holds only
// a queue for each host and class that has rows: a place in each shard's rows,
// and the next few DIDs. Every step takes constant time.
//
// Three bounds apply. A job needs a permit, of which its host has only so many
// open. The node has slots, and starts nothing while they are
// taken, so jobs that block after their download hold back the rest. A job that
// has waited a moment for its permit or its host gives up its slot, so a slow
// host holds up only itself. Last, each queue's window shrinks as the node fills
// with such jobs. Those that wait for the directory or a relay are counted apart, and stop only their own queue.
//
// A downloaded repo's commits wait until it is stored, so first loads get only
// as many slots as the node can work off in about a second. They start with few.
//
// Repairs have a pool of slots of their own. So have the hosts with a long way
// to go, whose allowance is lost for good if a crowd of small ones holds them up.
// And so have the hosts that fail. The queue of one that is down is only a timer.
package dispatch

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// Each pool has up to this many slots, or coreSlots for each core. A job keeps one for slotGrace while it
	// waits, so a pool can start 5,000 slow jobs a second.
	slots, coreSlots     = 256, 32
	firstSlots, minSlots = 64, 8
	slotGrace            = 50 * time.Millisecond
	receiveGrace         = time.Second
	// A job takes a slot for each slotBytes that it has downloaded, and before
	// that as many as its class has lately. So about 64 MB a pool wait to be stored:
	// more would only keep their repos' commits waiting, and cost memory.
	slotBytes = 256 << 10
	maxWeight = 24
	// A job is slow if it spends longer on the node than promptWork, and a second for each promptBytes.
	promptWork  = time.Second
	promptBytes = 8 << 20
	// A queue gets a 16th of the room left under crowdedJobs, and at least one
	// job until the pool has maxJobs. Under half of crowdedJobs it has its whole window.
	// Of jobs that wait aside, it may have half of the room that such leave under crowdedJobs, and at least one.
	crowdedJobs = 2048
	maxJobs     = 8192
	// Once a job has waited aside, so many of its queue count as such from their start.
	waryJobs = 16

	// A queue has at most maxWindow jobs at its host, and asks for at most maxAsking permits at once.
	maxWindow, maxAsking = 1024, 64
)

// Source is a shard's wanted rows, and the work on them.
type Source interface {
	// Wanted returns up to n DIDs that follow after; fewer means the end.
	Wanted(host string, c priority.Class, after string, n int) ([]string, error)
	// Run waits for a permit, calls Admit, and if that succeeds does the work.
	Run(ctx context.Context, j *Job)
}

// Dispatcher runs one node's jobs.
type Dispatcher struct {
	log       *slog.Logger
	mostSlots float64
	crew      syncx.Crew

	mu     sync.Mutex
	shards map[int]*shard
	queues map[queueKey]*queue
	claims map[repoAtHost]*Job

	repairs, questions, long, short pool
	// failing is for the queues whose hosts were down, with repairs apart since first loads may be paused.
	failing, failingRepairs pool
	// weights has the mean slots of each class's recent jobs.
	weights [priority.NumClasses]float64
}

type shard struct {
	ctx    context.Context
	source Source
	busy   sync.WaitGroup
	ended  bool
}

type pool struct {
	size  float64 // in slots
	held  int
	jobs  int // admitted and not finished, except those whose hosts keep silent
	aside int // that wait for another server than their host

	ready  [priority.NumClasses]readyList
	picker priority.Picker
}

type repoAtHost struct{ host, did string }

type queueKey struct {
	host  string
	class priority.Class
}

type queue struct {
	queueKey
	lanes []lane // the least urgent first
	turns int    // that its lanes have had

	listed  *pool // in whose readyList it is; an entry in another pool's is stale
	reading *lane
	failing bool // its host was down, and no job has succeeded since
	asleep  bool // until a timer says that its host may be tried again
	level   uint8
	light   bool // its last job was a small and prompt load of an idle repo

	jobs              int
	out, window       int // jobs asking or at the host, and their bound
	asking, maxAsking int // those that wait for a permit; the bound rises while permits come promptly
	aside             int // those of out that wait for another server
	wary              int // how many more jobs are expected to
}

// rowCursor is a place in one shard's rows. It only moves forward, since the rows
// behind it are tombstones that a read would have to step over.
type rowCursor struct {
	shard *shard
	after string
	again bool // a row may have appeared behind it
}

type item struct {
	shard *shard
	did   string
}

// New returns a dispatcher with no shards.
func New(log *slog.Logger) *Dispatcher {
	d := &Dispatcher{log: log, shards: map[int]*shard{}, queues: map[queueKey]*queue{}, claims: map[repoAtHost]*Job{}}
	d.weights = [...]float64{priority.Repair: 1, priority.Hot: maxWeight, priority.Busy: maxWeight, priority.Backfill: 1, priority.Question: 1}
	for _, p := range d.pools() {
		p.size = firstSlots
	}
	d.repairs.size, d.mostSlots = slots, float64(max(slots, coreSlots*runtime.GOMAXPROCS(0)))
	return d
}

func (d *Dispatcher) pools() [6]*pool {
	return [...]*pool{&d.repairs, &d.short, &d.long, &d.questions, &d.failingRepairs, &d.failing}
}

// Attach lets Notify start jobs for a shard, under ctx. Call detach once ctx
// has ended; it waits for those jobs.
func (d *Dispatcher) Attach(ctx context.Context, id int, source Source) (detach func()) {
	s := &shard{ctx: ctx, source: source}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shards[id] = s
	return func() {
		d.mu.Lock()
		s.ended = true
		if d.shards[id] == s {
			delete(d.shards, id)
		}
		d.mu.Unlock()
		s.busy.Wait()
	}
}

// Notify says that a shard has a new wanted row.
func (d *Dispatcher) Notify(id int, host string, class priority.Class) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s := d.shards[id]; s != nil {
		d.notifyLocked(s, queueKey{host, class})
		d.startLocked()
	}
}

func (s *shard) live() bool { return !s.ended && s.ctx.Err() == nil }

func (d *Dispatcher) notifyLocked(s *shard, key queueKey) {
	rows := key.class
	if slices.Contains(repairRows, rows) {
		key.class = priority.Repair
	}
	q := d.queues[key]
	if q == nil {
		q = &queue{queueKey: key, lanes: lanesOf(key.class), level: longLevel - 1, window: maxWindow, maxAsking: 1}
		d.queues[key] = q
	}
	l := &q.lanes[max(0, slices.Index(repairRows, rows))]
	if i := slices.IndexFunc(l.cursors, func(c rowCursor) bool { return c.shard == s }); i < 0 {
		l.cursors = append(l.cursors, rowCursor{shard: s})
	} else if l.cursors[i].after != "" || i == 0 && q.reading == l {
		l.cursors[i].again = true
	}
	d.reviewLocked(q)
}

func (d *Dispatcher) pool(q *queue) *pool {
	switch {
	case q.class == priority.Question:
		return &d.questions
	case q.failing && q.class == priority.Repair:
		return &d.failingRepairs
	case q.failing:
		return &d.failing
	case q.class == priority.Repair:
		return &d.repairs
	case q.level >= longLevel:
		return &d.long
	}
	return &d.short
}

func (d *Dispatcher) canStartLocked(q *queue) bool {
	p, window := d.pool(q), q.window
	if p.jobs >= crowdedJobs/2 {
		window = min(window, max(1, (crowdedJobs-p.jobs)/16))
	}
	if share := max(1, (crowdedJobs-p.aside)/2); q.aside >= share || q.wary > 0 && q.out >= share {
		return false
	}
	l := q.laneInTurn()
	return !q.asleep && q.out < window && q.asking < q.maxAsking && l != nil && (len(l.next) > 0 || q.reading == nil)
}

// goLocked runs fn for a shard, whose detach waits for it.
func (d *Dispatcher) goLocked(s *shard, fn func()) {
	s.busy.Add(1)
	d.crew.Go(func() {
		defer s.busy.Done()
		fn()
	})
}

// reviewLocked must follow every change to a queue.
func (d *Dispatcher) reviewLocked(q *queue) {
	switch {
	case q.listed == d.pool(q):
	case d.canStartLocked(q):
		q.listed = d.pool(q)
		q.listed.ready[q.class].push(q)
	case q.listed == nil && !q.asleep && q.jobs == 0 && q.laneInTurn() == nil:
		delete(d.queues, q.queueKey)
	}
}

// startLocked fills the free slots.
func (d *Dispatcher) startLocked() {
	for _, p := range d.pools() {
		d.fillLocked(p)
	}
}

func (d *Dispatcher) hasRoomLocked(p *pool) bool {
	// Under pressure, each job that ends looks again.
	return p.held < int(p.size) && p.jobs < maxJobs && (p == &d.repairs || p.jobs == 0 || !memory.Downloads.Pressing())
}

func (d *Dispatcher) fillLocked(p *pool) {
	for d.hasRoomLocked(p) {
		var waiting [priority.NumClasses]bool
		for c := range waiting {
			waiting[c] = !p.ready[c].empty()
		}
		class, ok := p.picker.Pick(waiting)
		if !ok {
			return
		}
		q := p.ready[class].pop()
		if q.listed != p {
			continue
		}
		q.listed = nil
		switch l := q.laneInTurn(); {
		case !d.canStartLocked(q):
		case len(l.next) > 0:
			d.spawnNextLocked(p, q, l)
		case l.cursors[0].shard.live():
			q.reading = l
			p.held++
			from, n := l.cursors[0], 2*min(max(q.jobs, q.maxAsking)+3, maxAsking)
			d.goLocked(from.shard, func() { d.read(p, q, l, from, n) })
		default:
			l.cursors = l.cursors[1:]
		}
		d.reviewLocked(q)
	}
}

// read moves a lane's first cursor on by n rows, and to the back.
func (d *Dispatcher) read(p *pool, q *queue, l *lane, from rowCursor, n int) {
	dids, err := from.shard.source.Wanted(q.host, l.rows, from.after, n)
	if err != nil && from.shard.ctx.Err() == nil {
		d.log.Warn("cannot read wanted repos", "host", q.host, "err", err)
		time.Sleep(promptWork)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	c := l.cursors[0]
	l.cursors = slices.Delete(l.cursors, 0, 1)
	switch {
	case err != nil:
		dids, l.cursors = nil, append(l.cursors, c)
	case len(dids) >= n:
		c.after = dids[len(dids)-1]
		l.cursors = append(l.cursors, c)
	case c.again:
		l.cursors = append(l.cursors, rowCursor{shard: c.shard})
	}
	for _, did := range dids {
		if !d.claimedLocked(q, l, item{c.shard, did}) {
			l.next = append(l.next, item{c.shard, did})
		}
	}
	q.reading = nil
	p.held--
	// Only a job can tell how long a host's way is, so the first does not queue again.
	if q.jobs == 0 && len(l.next) > 0 && p == d.pool(q) && d.hasRoomLocked(p) {
		d.spawnNextLocked(p, q, l)
	}
	d.reviewLocked(q)
	d.startLocked()
}

// claimedLocked says whether the repo has a job. The row may outlive that job,
// so it is looked for again afterwards.
func (d *Dispatcher) claimedLocked(q *queue, l *lane, it item) bool {
	j := d.claims[repoAtHost{q.host, it.did}]
	if j != nil {
		j.again[l.rows] = it.shard
		j.giveWayLocked()
	}
	return j != nil
}
