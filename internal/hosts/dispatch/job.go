package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

type phase uint8

const (
	asking   phase = iota // for a permit; left by Admit
	atHost                // left by Returned
	yielding              // to more urgent work, before its request
	working               // on what the host sent; left by Fetching
	done
)

// Job is the work on one wanted repo.
type Job struct {
	Host, DID string
	Class     priority.Class

	d     *Dispatcher
	pool  *pool
	q     *queue
	lane  *lane
	shard *shard
	timer *time.Timer

	// Guarded by d.mu.
	phase     phase
	counted   bool  // in its pool's jobs
	receiving bool  // its host has begun to answer
	holds     int   // slots
	bytes     int64 // that the host has sent
	// spent is the time that it has yielded, and worked until since.
	spent time.Duration
	since time.Time
	asked time.Time // when it last turned to its host
	again [priority.MuchAwaited + 1]*shard

	endYield context.CancelFunc
}

func (d *Dispatcher) spawnNextLocked(p *pool, q *queue, l *lane) {
	it := l.next[0]
	if l.next = l.next[1:]; !it.shard.live() || d.claimedLocked(q, l, it) {
		return
	}
	j := &Job{Host: q.host, DID: it.did, Class: q.class, d: d, pool: p, q: q, lane: l, shard: it.shard}
	d.claims[repoAtHost{j.Host, j.DID}] = j
	q.turns++
	q.jobs++
	q.out++
	q.asking++
	j.holdLocked(true)
	j.timer = time.AfterFunc(slotGrace, j.park)
	d.goLocked(it.shard, func() {
		defer j.finish()
		it.shard.source.Run(it.shard.ctx, j)
	})
}

// change runs fn under the lock, and then starts whatever it has made possible.
func (j *Job) change(fn func(q *queue)) {
	j.d.mu.Lock()
	defer j.d.mu.Unlock()
	if j.phase != done {
		fn(j.q)
		j.d.reviewLocked(j.q)
		j.d.startLocked()
	}
}

func (j *Job) holdLocked(hold bool) {
	weight := 0
	if hold && j.phase == working {
		weight = int(min(1+j.bytes/slotBytes, maxWeight))
	} else if hold {
		weight = int(j.d.weights[j.Class])
	}
	j.pool.held += weight - j.holds
	j.holds = weight
}

func (j *Job) park() {
	j.change(func(q *queue) {
		if j.phase == asking {
			q.maxAsking = max(1, q.maxAsking-1)
		}
		if j.phase <= atHost {
			j.holdLocked(false)
		}
		if left := receiveGrace - time.Since(j.asked); j.phase == atHost && !j.receiving && left > 0 {
			j.timer.Reset(left)
		} else if j.phase == atHost && !j.receiving {
			j.countLocked(false)
		}
	})
}

func (j *Job) countLocked(count bool) {
	if count && !j.counted {
		j.pool.jobs++
	} else if j.counted && !count {
		j.pool.jobs--
	}
	j.counted = count
}

// PutOff says, in place of Admit, that the host is down. Run must return, and the queue starts nothing for so long.
func (j *Job) PutOff(wait time.Duration) {
	d := j.d
	j.change(func(q *queue) {
		if q.asleep {
			return
		}
		q.asleep, q.failing, q.maxAsking = true, true, 1
		time.AfterFunc(wait, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			q.asleep = false
			d.reviewLocked(q)
			d.startLocked()
		})
	})
}

// Limit keeps the job's queue to so many jobs, at a host whose owner keeps no window.
func (j *Job) Limit(jobs int) { j.change(func(q *queue) { q.window = jobs }) }

// Admit says that the job has its permit, and how long its host's first load
// still needs. If the node has filled up meanwhile it returns false, and Run
// must return; the repo keeps its place.
func (j *Job) Admit(backlog time.Duration) (admitted bool) {
	j.change(func(q *queue) {
		p := j.pool
		q.level = levelOf(backlog)
		if j.holds > 0 {
			q.maxAsking = min(q.maxAsking+1, maxAsking)
		} else if p.held >= 2*int(p.size) || p.jobs >= maxJobs {
			return
		}
		j.phase, j.asked, admitted = atHost, time.Now(), true
		q.asking--
		j.countLocked(true)
		if j.holds == 0 {
			j.holdLocked(true)
		}
		j.timer.Reset(slotGrace * time.Duration(j.holds)) // A large export is not slow for taking longer.
	})
	return admitted
}

// Yield runs wait, which must come between Admit and the job's request. The job
// keeps its slots meanwhile, so that few are waiting when the node is ready again.
// The wait's context ends if the repo comes to need a repair, which cannot begin while this job lasts.
func (j *Job) Yield(ctx context.Context, wait func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j.change(func(*queue) {
		j.phase, j.since, j.endYield = yielding, time.Now(), cancel
		j.holdLocked(true)
		j.giveWayLocked()
	})
	defer j.change(func(*queue) {
		j.phase, j.asked, j.spent = atHost, time.Now(), j.spent+time.Since(j.since)
		j.timer.Reset(slotGrace * time.Duration(j.holds))
		if err != nil {
			j.again[j.lane.rows] = j.shard // The repair's row may have been an old one.
		}
	})
	return wait(ctx)
}

func (j *Job) giveWayLocked() {
	wanted := func(rows priority.Class) bool { return j.again[rows] != nil }
	if j.phase == yielding && j.Class != priority.Repair && slices.ContainsFunc(repairRows, wanted) {
		j.endYield()
	}
}

// Aside runs wait, which is for another server than the job's host. A queue starts no more jobs while it has its share of such.
func (j *Job) Aside(wait func()) {
	count := func(n int) {
		j.change(func(q *queue) { q.wary, q.aside, j.pool.aside = waryJobs, q.aside+n, j.pool.aside+n })
	}
	count(1)
	defer count(-1)
	wait()
}

// Fetching says that the job waits for its host again.
func (j *Job) Fetching() {
	j.change(func(q *queue) {
		if j.phase == working {
			j.phase, j.asked, j.spent = atHost, time.Now(), j.spent+time.Since(j.since)
			q.out++
			j.timer.Reset(slotGrace)
		}
	})
}

// Receiving says that the host has begun to answer. The job takes its slots
// back for a while: if many are slow at this stage, it is we who are congested.
func (j *Job) Receiving() {
	j.change(func(*queue) {
		if j.phase == atHost {
			j.receiving = true
			j.countLocked(true)
			j.holdLocked(true)
			j.timer.Reset(receiveGrace)
		}
	})
}

// Returned says that the host has answered in full or, if not ok, has failed,
// after sending so many bytes. The job takes slots for them, even if none is free.
func (j *Job) Returned(ok bool, bytes int64) {
	j.change(func(q *queue) {
		if j.phase != atHost {
			return
		}
		j.phase, j.bytes, j.since = working, j.bytes+bytes, time.Now()
		j.timer.Stop()
		j.receiving, q.failing = false, q.failing && !ok
		j.countLocked(true)
		j.holdLocked(true)
		j.d.weights[j.Class] += (float64(j.holds) - j.d.weights[j.Class]) / 8
		q.wary = max(0, q.wary-1)
		q.out--
	})
}

// Stored says that the job only waits for the log now, which has bounds of its own. It gives up its slots.
func (j *Job) Stored() { j.change(func(*queue) { j.releaseLocked() }) }

// releaseLocked may be repeated.
func (j *Job) releaseLocked() {
	if j.phase == working && j.Class != priority.Repair && j.holds > 0 {
		j.resizeLocked()
		j.q.light = j.Class == priority.Backfill && j.bytes < slotBytes && time.Since(j.since) < promptWork/2
	}
	j.holdLocked(false)
}

// resizeLocked halves the pool over a round of slow jobs, and adds half over a round of prompt ones that need the room.
func (j *Job) resizeLocked() {
	p, prompt := j.pool, promptWork+time.Duration(j.bytes/(promptBytes/1000))*time.Millisecond
	if j.spent+time.Since(j.since) > prompt {
		p.size = max(p.size-float64(j.holds)/2, minSlots)
	} else if 2*p.held >= int(p.size) {
		p.size = min(p.size+float64(j.holds)/2, j.d.mostSlots)
	}
}

func (j *Job) finish() {
	j.change(func(q *queue) {
		d := j.d
		j.timer.Stop()
		j.releaseLocked()
		delete(d.claims, repoAtHost{j.Host, j.DID})
		if j.phase != working {
			q.out--
		}
		if j.phase == asking {
			q.asking--
			j.lane.next = slices.Insert(j.lane.next, 0, item{j.shard, j.DID})
		}
		j.countLocked(false)
		for c, s := range j.again {
			if s != nil {
				d.notifyLocked(s, queueKey{j.Host, priority.Class(c)})
			}
		}
		j.phase = done
		q.jobs--
	})
}
