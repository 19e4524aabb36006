package layers

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	planEvery    = 500 * time.Millisecond
	reclaimEvery = 20 * time.Second
	// retryMergeAfter spaces the attempts in a shard after a failure.
	retryMergeAfter = 10 * time.Second
	// stuckAfter is how long takings fail before the status says so.
	stuckAfter = time.Minute
	// Merges of up to quickBytes have workers of their own, so that they never wait behind those that take minutes.
	quickBytes = 64 << 20
	// Spare merges may write spareRate a second, and save up spareBytes.
	spareRate  = 4 << 20
	spareBytes = 256 << 20
)

// Guard runs fn, by itself, unless the replica's data has been replaced since the Guard was made.
type Guard func(fn func() error) error

// Merger merges the layers of a node's replicas.
type Merger struct {
	DB *pebble.DB
	// Dir is for unfinished tables, on the store's FS. It must be empty or absent.
	FS  vfs.FS
	Dir string
	// Hold fails while the node has no whole replica of the shard.
	Hold func(store.Shard) (Guard, error)
	// Sched, if set, has merges yield to live work.
	Sched *sched.Scheduler
	// Date, if set, lets merges drop what expiring counters no longer count. It is zero while it is in doubt.
	Date func() time.Time
	// OnFailure is told of a merge that failed, and OnIndexFailure of one in the index. They are tried again.
	OnFailure      func(store.Shard, error)
	OnIndexFailure func(error)
	// Index, if set, takes the shards' layers while Indexing reports true.
	Index    *Index
	Indexing func() bool
	// Spared, if set, reports whether other nodes do this one's work where they can.
	Spared func() bool
	// Packing, if set, reports whether merged layers may have packed blocks. Snapshots and backups carry them to other nodes.
	Packing func() bool
	// Reserve, if set, is the free space that the index leaves alone.
	Reserve func(vfs.DiskUsage) uint64
	// SpareRate, if set, replaces spareRate, for a model that cannot wait hours. Below zero there are no spare merges.
	SpareRate atomic.Int64

	status   atomic.Pointer[Status]
	pressed  sync.Map // Shard -> *atomic.Int32; see DropPurged
	lapsing  sync.Map // of unlisted, and of runs' IDs: those that an erasure needs written anew
	failures atomic.Int64
	merged   atomic.Bool // since the last reclaiming
	loan     pebbledb.Loan
	writing  sync.Map // of unlisted
	// Tests put these in the place of leastPartBytes and ingestedBytes.
	leastPart, ingestAbove int64
	oldRows                oldRows // belongs to the one worker that rewrites

	// The rest belongs to Run.
	shards  []*candidate
	lastID  uint64
	running map[job]*workerPool
	takeAt  time.Time // the index takes no layers before
	stuck   error     // why, until a taking succeeds
	stuckAt time.Time
	retryAt map[store.Shard]time.Time
	pace    takingPace
	credit  int64 // for spare merges
}

// job is a merge or a taking.
type job interface {
	// uses returns the layers of a shard that no other job may.
	uses(store.Shard) []Layer
	// room is what it needs of the disk.
	room() int64
}

// Status describes the layers of app rows on a node.
type Status struct {
	// Layers counts them all, and Most those of the shard that has the most.
	Layers int `json:"count"`
	Most   int `json:"most_in_a_shard"`
	// Behind is set while backfill must wait for merges.
	Behind bool `json:"behind,omitempty"`
	// Merges counts those that are under way.
	Merges int `json:"merges"`
	// Format1 counts the shards whose app rows have yet to be rewritten from format 1.
	Format1 int `json:"shards_in_format_1"`
	// Unindexed counts the layers that the index has yet to take. Reads look in each of those, and in each of its Runs.
	Unindexed  int   `json:"unindexed,omitempty"`
	Runs       int   `json:"index_runs,omitempty"`
	IndexBytes int64 `json:"index_bytes,omitempty"`
	// IndexStuck says why the index has taken no layers for a while, if it cannot.
	IndexStuck string `json:"index_stuck,omitempty"`
}

// Status is as of a moment ago.
func (m *Merger) Status() Status { return *cmp.Or(m.status.Load(), &Status{}) }

// Behind reports whether backfill must wait for merges.
func (m *Merger) Behind() bool { return m.Status().Behind }

// workerPool is workers for one kind of merge.
type workerPool struct {
	urgency urgency
	largest int64
	free    int
}

type mergeResult struct {
	job
	err error
}

// Run merges until ctx ends.
func (m *Merger) Run(ctx context.Context, shards int) {
	m.shards = make([]*candidate, shards)
	_ = m.FS.MkdirAll(m.Dir, 0o700) // Merges will report what is wrong with it.
	m.running, m.retryAt, m.credit = map[job]*workerPool{}, map[store.Shard]time.Time{}, spareBytes/8
	cores := runtime.GOMAXPROCS(0)
	workerPools := []*workerPool{
		{take, quickBytes, max(2, cores/4)}, {take, math.MaxInt64, max(1, cores/4)},
		{due, quickBytes, max(1, cores*3/8)}, {due, math.MaxInt64, max(2, cores*3/8)},
		{rewrite, math.MaxInt64, 1}, {spare, math.MaxInt64, 1},
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { m.reclaim(ctx) })
	if m.Index != nil {
		workers.Go(func() { m.mergeRuns(ctx) })
	}
	results, tick := make(chan mergeResult), time.NewTicker(planEvery)
	defer tick.Stop()
	m.surveyAll()
	for {
		m.plan(workerPools, func(j job, run func(context.Context) error) {
			workers.Go(func() {
				select {
				case results <- mergeResult{j, m.Sched.Run(ctx, sched.Merge, run)}:
				case <-ctx.Done():
				}
			})
		})
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			m.credit = min(m.credit+cmp.Or(m.SpareRate.Load(), m.spareRate())/int64(time.Second/planEvery), spareBytes)
			m.surveyAll()
			m.pace.tick(m.Index, m.shards)
		case r := <-results:
			m.running[r.job].free++
			if delete(m.running, r.job); ctx.Err() == nil {
				m.ended(r)
			}
		}
	}
}

func (m *Merger) indexing() bool { return m.Index != nil && m.Indexing() && !m.stalled() }

func (m *Merger) stalled() bool { return time.Now().Before(m.takeAt) }

func (m *Merger) stall(why error) {
	if m.stuck == nil {
		m.stuckAt = time.Now()
	}
	m.stuck, m.takeAt = why, time.Now().Add(retryMergeAfter)
	m.OnIndexFailure(why)
}

// indexFits reports whether the disk has room for all that the index lacks. A merge gives its room back, and a taking does not.
func (m *Merger) indexFits() bool {
	usage, err := m.FS.GetDiskUsage(m.Dir)
	if err != nil || m.Reserve == nil {
		return true
	}
	var lacked int64
	for _, c := range m.shards {
		lacked += planOf(c.layers[c.covered:]).bytes
	}
	return lacked == 0 || uint64(lacked)+m.Reserve(usage) <= usage.AvailBytes
}

// spareRate is lower with an index, since no count or scan reads the layers then.
func (m *Merger) spareRate() int64 {
	if m.indexing() {
		return spareRate / 4
	}
	return spareRate
}

func (m *Merger) ended(r mergeResult) {
	s, its := FailedShard(r.err)
	if job, ok := r.job.(*merge); ok {
		s, its = job.shard, true
		m.merged.Store(true)
	} else if r.err == nil {
		m.stuck = nil
	}
	switch {
	case r.err == nil || errors.Is(r.err, errUnchanged):
	case its:
		m.failed(s, r.err)
	default:
		m.stall(r.err)
	}
	for s := range store.Shard(len(m.shards)) {
		if r.uses(s) != nil {
			m.shards[s] = m.survey(s)
		}
	}
}

// reclaim frees the blob files of the stages that have been merged. Their deletions are so few bytes that Pebble would
// leave them above their rows. Compacting their span copies only keys. That of merged layers would copy them all.
func (m *Merger) reclaim(ctx context.Context) {
	for syncx.Sleep(ctx, reclaimEvery) {
		if m.merged.Swap(false) {
			_ = m.DB.Compact(ctx, []byte{kv.StageSpan >> 8}, []byte{kv.MergedSpan >> 8}, false) // Pebble reports its failures itself.
		}
	}
}

func (m *Merger) failed(s store.Shard, err error) {
	m.retryAt[s] = time.Now().Add(retryMergeAfter)
	m.failures.Add(1)
	m.OnFailure(s, err)
}

// candidate is a shard that may be merged.
type candidate struct {
	planner
	shard   store.Shard
	guard   Guard
	format1 bool // it has app rows of that format
	// vain has, for each urgency, the most room in which it has had no plan. Each job's end brings another look at all shards.
	vain [take]int64
}

func (m *Merger) surveyAll() {
	for s := range m.shards {
		m.shards[s] = m.survey(store.Shard(s))
	}
}

// survey finds no layers in a shard that cannot be merged.
func (m *Merger) survey(s store.Shard) *candidate {
	c := &candidate{planner: planner{busy: m.busyIn(s), now: actor.At(time.Now()), shards: len(m.shards), pressed: m.isPressed(s), stalled: m.stalled()}, shard: s}
	var err error
	if c.guard, err = m.Hold(s); err != nil {
		return c
	}
	snapshot, e := m.Index.snapshot(m.DB)
	defer snapshot.Close()
	defer e.release()
	if err := c.read(store.View{Shard: s, Reader: snapshot}, e); err != nil {
		if c.layers, c.covered = nil, 0; time.Now().After(m.retryAt[s]) {
			m.failed(s, c.guard(func() error { return err }))
		}
	}
	for _, l := range c.layers {
		if _, due := m.lapsing.Load(unlisted{s, l.layerID}); due {
			c.hidden = maps.Collect(maps.All(c.hidden))
			c.hidden[l.layerID] = true
		}
	}
	return c
}

func (c *candidate) read(v store.View, e *edition) error {
	r, err := OpenAppRows(v)
	if c.format1 = errors.Is(err, store.ErrUpgrading); c.format1 {
		return nil
	} else if err != nil {
		return err
	}
	c.layers, c.cuts, c.covered = r.list.closed, r.list.cuts, e.covered(v.Shard, r.list.cover)
	if r.list.open == 0 {
		c.format1 = r.bounded(v.Shard.Key(kv.TagApp)).First()
	} else {
		c.format1 = len(c.layers) > 0 && c.layers[0].tag == kv.TagApp
	}
	if len(c.layers) == 0 {
		return r.Close()
	}
	c.passable = r.passableStages()
	apps, err := v.Apps() // An app in a layer was added before, so it is here unless it has been dropped.
	c.apps = purgeBit
	for _, a := range apps {
		c.apps |= appBit(a.ID)
	}
	if r.fail(err); r.err == nil && c.pressed {
		c.hidden = r.layersWithDropped(apps)
	}
	return r.Close()
}

func (m *Merger) busyIn(s store.Shard) map[layerID]bool {
	busy := map[layerID]bool{}
	for job := range m.running {
		for _, l := range job.uses(s) {
			busy[l.layerID] = true
		}
	}
	return busy
}

// plan starts a merge for each free worker that has one to make, first in the shards with the most layers.
func (m *Merger) plan(workerPools []*workerPool, start func(job, func(context.Context) error)) {
	status := Status{}
	if e := m.Index.look(); e != nil {
		status.Runs, status.Behind = len(e.Runs), len(e.Runs) >= strainedRuns
		for _, r := range e.Runs {
			status.IndexBytes += r.bytes()
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(m.shards), func(c *candidate) bool {
		status.Layers, status.Most = status.Layers+len(c.layers), max(status.Most, len(c.layers))
		status.Behind, status.Unindexed = status.Behind || c.strained(), status.Unindexed+c.unindexed()
		if c.format1 {
			status.Format1++
		}
		return len(c.layers) == 0 || time.Now().Before(m.retryAt[c.shard])
	})
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return len(b.layers) - len(a.layers) })
	room := m.roomLeft()
	m.pace.putOffIf(m.Spared != nil && m.Spared(), status.Behind, candidates)
	taking := m.indexing() && m.pace.due(candidates)
	if taking && !m.indexFits() {
		m.stall(errNoRoom)
		taking = false
	}
	for _, workerPool := range workerPools {
		for workerPool.free > 0 && workerPool.urgency == take && taking && m.pace.due(candidates) {
			t := m.newTaking(candidates, workerPool.largest, room)
			if t == nil {
				break
			}
			m.running[t], workerPool.free, room = workerPool, workerPool.free-1, room-t.bytes
			m.pace.backlog -= t.bytes
			start(t, t.run)
		}
		for workerPool.free > 0 && workerPool.urgency != take && (workerPool.urgency != spare || m.credit > 0 && m.SpareRate.Load() >= 0) {
			c, p := choose(candidates, workerPool.urgency, min(room, workerPool.largest))
			if c == nil {
				break
			}
			job := m.newMerge(c, p)
			if m.running[job] = workerPool; workerPool.urgency == spare {
				m.credit -= p.bytes + leastMergeBytes
			}
			workerPool.free--
			room -= p.bytes
			start(job, func(ctx context.Context) error { return job.run(ctx, c.guard) })
		}
	}
	if m.pace.ticked = false; status.Unindexed == 0 {
		m.stuck = nil
	} else if m.stuck != nil && time.Since(m.stuckAt) >= stuckAfter {
		status.IndexStuck = m.stuck.Error()
	}
	// The inputs stay until a flush and the next reclaiming.
	m.loan.Note(uint64(m.runningBytes()), 2*reclaimEvery)
	status.Merges = len(m.running)
	m.status.Store(&status)
}

// mostRoom returns how much may be merged at once: half the free space.
func (m *Merger) mostRoom() int64 {
	usage, err := m.FS.GetDiskUsage(m.Dir)
	if err != nil {
		return math.MaxInt64
	}
	return int64(usage.AvailBytes / 2)
}

// roomLeft returns what the running merges leave of that.
func (m *Merger) roomLeft() int64 { return m.mostRoom() - m.runningBytes() }

func (m *Merger) runningBytes() (bytes int64) {
	for job := range m.running {
		bytes += job.room()
	}
	return bytes
}

// Borrowed is the most of the disk that merges will soon give back.
func (m *Merger) Borrowed() uint64 {
	if m.Index == nil {
		return m.loan.Bytes()
	}
	retired, _ := m.Index.retiredBytes()
	return m.loan.Bytes() + uint64(retired)
}

// choose returns the first candidate's plan, or for spare merges the best of all.
func choose(candidates []*candidate, u urgency, room int64) (chosen *candidate, best plan) {
	for _, c := range candidates {
		if room <= c.vain[u] {
			continue
		} else if p := c.choose(u, room); p.inputs == nil {
			c.vain[u] = room
		} else if chosen == nil || p.worth() > best.worth() {
			if chosen, best = c, p; u != spare {
				break
			}
		}
	}
	return chosen, best
}

func (m *Merger) newMerge(c *candidate, p plan) *merge {
	for _, l := range c.layers {
		if l.tag == kv.TagMerged {
			m.lastID = max(m.lastID, l.id)
		}
	}
	m.lastID++
	job := &merge{Merger: m, shard: c.shard, replaced: p.inputs}
	job.output = Layer{layerID: layerID{kv.TagMerged, m.lastID}, since: p.inputs[0].since, last: p.inputs[len(p.inputs)-1].last}
	for _, l := range p.inputs {
		if c.busy[l.layerID] = true; p.passed[l.layerID] {
			l.last = 0
			job.passed = append(job.passed, l)
		} else {
			job.inputs, job.output.since = append(job.inputs, l), min(job.output.since, l.since)
		}
	}
	job.bottom = p.inputs[0].is(c.layers[0]) && job.passed == nil
	return job
}

// pause lets live work have the core, which Go would take away only after ten milliseconds.
func pause(ctx context.Context) error {
	runtime.Gosched()
	return sched.Step(ctx)
}
