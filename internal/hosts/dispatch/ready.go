package dispatch

import (
	"math/bits"
	"slices"
	"time"
)

// Each level holds hosts whose first load needs about twice as long as the last.
const (
	levels    = 24
	longLevel = 6 // 32 s
)

// A host's small repos are loaded in runs of runJobs, with runAsking at a time. Those share a message to the
// host's owner and, since they were read from one shard, a log entry. A large or slow job ends the run.
const runJobs, runAsking = 128, 8

func levelOf(backlog time.Duration) uint8 {
	return uint8(min(bits.Len64(uint64(backlog/time.Second)), levels-1))
}

// readyList holds the queues of one class that could start a job. It serves the
// host with the longest way to go, since that host decides when the load ends,
// but gives every fourth turn to the other levels in rotation.
type readyList struct {
	levels   [levels]level
	occupied uint32
	turns    uint8
	rotation int
}

type level struct {
	running []*queue // in the middle of a run, the latest last
	waiting []*queue // the others, the first first
}

func (r *readyList) empty() bool { return r.occupied == 0 }

func (r *readyList) push(q *queue) {
	if l := &r.levels[q.level]; q.light && q.turns%runJobs != 0 {
		l.running = append(l.running, q)
	} else {
		l.waiting = append(l.waiting, q)
	}
	r.occupied |= 1 << q.level
}

func (r *readyList) pop() *queue {
	at := bits.Len32(r.occupied) - 1
	if r.turns++; r.turns%4 == 0 {
		if below := r.occupied & (1<<r.rotation - 1); below != 0 {
			at = bits.Len32(below) - 1
		}
		r.rotation = at
	}
	l := &r.levels[at]
	q := l.pop()
	if len(l.running)+len(l.waiting) == 0 {
		r.occupied &^= 1 << at
	}
	return q
}

// pop goes on with a run that has room, or else begins one. With none left to begin, the runs grow wider in turn.
func (l *level) pop() (q *queue) {
	for i, q := range slices.Backward(l.running) {
		if q.asking < runAsking {
			l.running = slices.Delete(l.running, i, i+1)
			return q
		}
	}
	from := &l.waiting
	if len(l.waiting) == 0 {
		from = &l.running
	}
	q, (*from)[0], *from = (*from)[0], nil, (*from)[1:]
	return q
}
