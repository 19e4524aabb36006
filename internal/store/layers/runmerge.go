package layers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Adjacent runs are merged for one of three reasons:
//
//   - That makes a run runGrowth times as large as the largest of them. Each row is thus written once for each such factor.
//   - Readers have spent as much on looking in each of them, rather than in one, as the merge costs. So an index
//     that nobody reads costs few writes, and one that is much read soon has few runs.
//   - Deleted rows must leave the disk.
const (
	runGrowth = 7
	// Small runs have filters, so they wait until they are gatheredRuns, or come to gatheredRunBytes.
	gatheredRuns, gatheredRunBytes = 16, 512 << 20
	// readWorth is how many bytes can be merged for the cost of reading a page.
	readWorth = 512
	// With crowdedRuns any merge is due, and with strainedRuns backfill must wait.
	crowdedRuns, strainedRuns = 32, 56
	// A run is written anew once so much of it is of dropped apps, or replicas that have gone.
	mostDeadShare = 0.2
	// The store is flushed for the sake of replaced files after reclaimEvery, or once they are this large.
	reapBytes = 512 << 20
)

// runWorkers has the largest merge that each takes. So none waits for one that is very much larger.
var runWorkers = [...]int64{quickBytes, 4 << 30, 32 << 30, 256 << 30, 2 << 40, math.MaxInt64}

// census is an edition, and what still counts of its rows.
type census struct {
	*edition
	since []uint64 // by shard; see run.counts
	apps  map[uint32]shardSet
	// unsure has the shards that cannot be read. They keep all their rows.
	unsure shardSet
}

// census first forgets the shards whose covers have gone. Release it.
func (x *Index) census() (c census) {
	_ = x.edit(func(m *manifest, _ *store.Writes) (err error) { // The edit is only for those.
		var snapshot *pebble.Snapshot
		snapshot, c.edition = x.snapshot(x.db)
		defer snapshot.Close()
		c.since, c.apps, err = make([]uint64, len(m.Shards)), map[uint32]shardSet{}, errUnchanged
		for s, known := range m.Shards {
			if known.Stamp == 0 {
				continue
			} else if c.count(store.View{Shard: store.Shard(s), Reader: snapshot}) {
				c.since[s] = known.Since
			} else {
				m.Shards[s], err = indexed{}, nil
			}
		}
		return err
	})
	return c
}

// count reports whether a shard may still have its cover. A snapshot brings a shard's apps before that.
func (c *census) count(v store.View) bool {
	found, err := readCover(v)
	if err == nil && c.covered(v.Shard, found) == 0 {
		return false
	}
	apps, unread := v.Apps()
	if err != nil || unread != nil {
		c.unsure.add(v.Shard)
	}
	for _, a := range apps {
		shards := c.apps[a.ID]
		shards.add(v.Shard)
		c.apps[a.ID] = shards
	}
	return true
}

func (c *census) keeps(app uint32) shardSet {
	shards := slices.Clone(c.apps[app])
	for s := range c.unsure.all {
		shards.add(s)
	}
	return shards
}

// deadShare is about the part of a run that no longer counts.
func (c *census) deadShare(r *run) float64 {
	var dead, all float64
	for app, shards := range r.Apps {
		keeps := c.keeps(app)
		for s := range shards.all {
			if all++; !keeps.has(s) || !r.counts(c.since, s) {
				dead++
			}
		}
	}
	return dead / max(all, 1)
}

// toRewrite returns how many of the first runs must be merged, to take rows off the disk.
func (c *census) toRewrite(now actor.Time, pressed bool) int {
	for i, r := range slices.Backward(c.Runs) {
		dead, old := c.deadShare(r), r.Since.Add(RewriteAfter) <= now
		if dead >= mostDeadShare || dead > 0 && (pressed || old) || r.Purge != 0 && pressed || old && (i > 0 || !r.Clean) {
			return i + 1
		}
	}
	return 0
}

// roomFor is what a merge of some runs needs at once.
func roomFor(runs []*run) int64 {
	var all, parts int64
	for _, r := range runs {
		all, parts = all+r.bytes(), parts+r.Parts[0].Bytes
	}
	return min(all, parts+max(leastPartBytes, all/mostParts))
}

// readsToPay is how many pages must have been read in vain before a merge is made for readers' sake. One that adds
// little to its largest input costs more, since new runs soon take the place of those that it saves.
func readsToPay(size, largest int64) float64 {
	return float64(size+leastMergeBytes) / readWorth * math.Sqrt(max(1, float64(largest)/float64(size-largest+leastMergeBytes)))
}

// chooseRuns returns the most adjacent runs that are due for a merge, of up to largest bytes in all.
func chooseRuns(runs []*run, busy map[uint64]bool, largest, room int64) (widest []*run) {
	var cheapest []*run
	best, crowded := 0.0, len(runs)-len(busy) >= crowdedRuns
	for from := range runs {
		var size, most, reads, mostReads int64
		for to := from; to < len(runs) && to-from < mostInputs && !busy[runs[to].ID]; to++ {
			these, its, itsReads := runs[from:to+1], runs[to].bytes(), runs[to].reads.Load()
			if size, most, reads, mostReads = size+its, max(most, its), reads+itsReads, max(mostReads, itsReads); size > largest || roomFor(these) > room {
				break
			}
			grows := size >= runGrowth*most && (size >= gatheredRunBytes || len(these) >= gatheredRuns || crowded) || len(these) >= runGrowth && size <= leastMergeBytes
			if (grows || float64(reads-mostReads) >= readsToPay(size, most)) && len(these) > len(widest) {
				widest = these
			}
			if worth := float64(len(these)-1) / float64(size+leastMergeBytes); worth > best {
				cheapest, best = these, worth
			}
		}
	}
	if widest == nil && crowded {
		return cheapest
	}
	return widest
}

// runMerge makes one run of adjacent ones. After each part, the manifest has the output so far and the rest of the inputs.
type runMerge struct {
	*runWriter
	inputs []*run
	since  []uint64
	held   []*file // of the inputs
	room   int64
}

func (m *Merger) newRunMerge(c census, inputs []*run) *runMerge {
	job := &runMerge{inputs: inputs, since: c.since, held: filesOf(inputs), room: roomFor(inputs)}
	var size int64
	for _, f := range job.held {
		f.users.Add(1)
		size += f.bytes
	}
	w := m.newRunWriter(size)
	job.runWriter, w.keeps, w.onPart = w, c.keeps, job.install
	w.Clean, w.Since = inputs[0] == c.Runs[0], actor.At(time.Now())
	for _, r := range inputs {
		w.Newest = max(w.Newest, r.Newest)
		if w.reads.Store(max(w.reads.Load(), r.reads.Load())); !w.Clean {
			w.Since = min(w.Since, r.Since)
			w.Purge = min(cmp.Or(w.Purge, r.Purge), cmp.Or(r.Purge, w.Purge))
		}
	}
	return job
}

func (job *runMerge) run(ctx context.Context) error {
	defer func() {
		sched.Done(ctx)
		job.close()
		releaseAll(job.held)
	}()
	r := new(AppRows)
	defer r.Close() // Its errors are returned below.
	var layers []Layer
	for _, in := range job.inputs {
		if layers = append(layers, in.layer()); in.Purge != 0 {
			purged := roaring64.New()
			if _, err := purged.ReadFrom(bytes.NewReader(in.Parts[0].file.purged)); err != nil {
				return err
			}
			for all := purged.Iterator(); all.HasNext(); {
				if repo := all.Next(); in.counts(job.since, store.Shard(repo)) { // A shard that has gone back may have that repo again.
					job.purged.Add(repo)
				}
			}
		}
	}
	if job.purged.IsEmpty() {
		job.Purge = 0
	}
	inputs := r.mergeInputs(layers, mostAhead)
	for i := range inputs {
		inputs[i].since, inputs[i].from = job.since, job.inputs[i].Parts[0].From
	}
	if err := job.write(ctx, newMergeRows(inputs), func() {}); err != nil {
		return err
	}
	return job.install(nil)
}

// install leaves the inputs their keys from next on, or with nil none.
func (job *runMerge) install(next []byte) error {
	var left []*run
	for i := 0; next != nil && i < len(job.inputs); i++ {
		left = append(left, job.inputs[i].from(next))
	}
	err := job.Index.edit(func(m *manifest, _ *store.Writes) error {
		m.Runs = slices.DeleteFunc(m.Runs, func(r *run) bool { return r.ID == job.ID })
		at := slices.IndexFunc(m.Runs, func(r *run) bool { return r.ID == job.inputs[0].ID })
		if at < 0 {
			return errUnchanged // The index has been dropped meanwhile.
		}
		m.Runs = slices.Replace(m.Runs, at, at+len(job.inputs), append(job.sofar(), left...)...)
		return nil
	})
	if still := filesOf(left); err == nil {
		releaseAll(slices.DeleteFunc(job.held, func(f *file) bool { return slices.Contains(still, f) }))
		job.held = still
	}
	return err
}

// runPlanner belongs to mergeRuns.
type runPlanner struct {
	*Merger
	running map[*runMerge]*workerPool
	retryAt time.Time
}

// mergeRuns keeps the index's runs few, until ctx ends.
func (m *Merger) mergeRuns(ctx context.Context) {
	p := runPlanner{Merger: m, running: map[*runMerge]*workerPool{}}
	pools := []*workerPool{{largest: math.MaxInt64, free: 1, urgency: rewrite}}
	for _, largest := range runWorkers {
		pools = append(pools, &workerPool{largest: largest, free: 1})
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { m.Index.reapWhenDue(ctx) })
	type result struct {
		*runMerge
		err error
	}
	results, tick := make(chan result, len(pools)), time.NewTicker(planEvery)
	defer tick.Stop()
	for {
		p.plan(pools, func(job *runMerge) {
			workers.Go(func() { results <- result{job, job.run(m.Sched.For(ctx, sched.Merge))} })
		})
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-m.Index.changed:
		case r := <-results:
			p.running[r.runMerge].free++
			if delete(p.running, r.runMerge); r.err != nil && ctx.Err() == nil && !errors.Is(r.err, errUnchanged) && !errors.Is(r.err, ErrIndexDropped) {
				p.retryAt = time.Now().Add(retryMergeAfter)
				m.Index.failed.Add(1)
				m.OnIndexFailure(r.err)
			}
		}
	}
}

func (p *runPlanner) plan(pools []*workerPool, start func(*runMerge)) {
	x := p.Index
	if len(x.look().Runs) == 0 || time.Now().Before(p.retryAt) {
		return
	}
	c := x.census()
	defer c.release()
	busy, room := map[uint64]bool{}, p.mostRoom()
	reserve := func(runs []*run) {
		for _, r := range runs {
			busy[r.ID] = true
		}
	}
	for job := range p.running {
		reserve(job.inputs)
		busy[job.ID], room = true, room-job.room
	}
	first := c.Runs[:min(mostInputs, max(c.toRewrite(actor.At(time.Now()), x.pressed.Load() > 0), p.lapsingRuns(c.Runs)))]
	if x.settled.Load() > 0 && len(c.Runs) > 1 {
		first = c.Runs[:min(mostInputs, len(c.Runs))]
	}
	for _, pool := range pools {
		var inputs []*run
		switch {
		case pool.urgency != rewrite:
			inputs = chooseRuns(c.Runs, busy, pool.largest, room)
		case roomFor(first) > p.mostRoom():
			x.failed.Add(1)
		case slices.ContainsFunc(first, func(r *run) bool { return busy[r.ID] }) || roomFor(first) > room:
			if pool.free > 0 { // Other merges must not keep it from beginning.
				reserve(first)
			}
		default:
			inputs = first
		}
		if len(inputs) > 0 && pool.free > 0 {
			job := p.newRunMerge(c, inputs)
			reserve(inputs)
			p.running[job], pool.free, room = pool, pool.free-1, room-job.room
			start(job)
		}
	}
}

func (x *Index) reapWhenDue(ctx context.Context) {
	for last := time.Now(); syncx.Sleep(ctx, planEvery); {
		all, size := x.retiredBytes()
		if all > 0 {
			x.reapUpTo(0)
			x.reapFlushed()
		}
		if _, left := x.retiredBytes(); left == 0 || left < size {
			last = time.Now()
		} else if left >= reapBytes || x.pressed.Load() > 0 || time.Since(last) >= reclaimEvery {
			_ = x.reap(ctx) // It is tried again.
			last = time.Now()
		}
	}
}
