package shard

import (
	"runtime"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
)

const (
	// entryEvery spaces a shard's log entries. All shards close theirs on the
	// same multiples of it, so that they share one sync and one packet a peer.
	entryEvery = 20 * time.Millisecond
	// The spacing grows by as much again for each stretchRate commits a second and
	// core, which are a fifth of what a core can do, up to maxStretch times in all.
	stretchRate = 1000
	maxStretch  = 5
	rateWindow  = 250 * time.Millisecond
)

// spacing trades lag for CPU as a node gets busy. An entry costs about as much
// as a signature, however little it holds. That is free while cores are idle,
// and later it is what makes commits queue.
type spacing struct {
	mu      sync.Mutex
	since   time.Time
	commits int64 // as of since
	stretch time.Duration
}

// every takes the node's count of commits, and says how far apart entries should be.
func (s *spacing) every(commits int64, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if elapsed := now.Sub(s.since); elapsed >= rateWindow {
		perCore := float64(commits-s.commits) / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0))
		s.since, s.commits, s.stretch = now, commits, min(time.Duration(perCore/stretchRate), maxStretch-1)
	}
	return entryEvery * (1 + s.stretch)
}

// scheduleLocked sets when the open entry closes. Only one that has nothing but
// live commits is stretched, because other work waits for its entries.
func (p *proposer) scheduleLocked(liveCommit bool) {
	e := p.open
	if e.touched = time.Now(); !liveCommit {
		p.closeWithinLocked(entryEvery, e.touched)
	} else if e.due == 0 {
		p.closeWithinLocked(p.env.spacing.every(p.env.Stats.Commits.Load(), e.touched), e.touched)
	}
}

// hurry ends the stretching of an entry that somebody waits for.
func (p *proposer) hurry(t *ticket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil && p.open.ticket == t {
		p.closeWithinLocked(entryEvery, time.Now())
	}
}

// closeWithinLocked has the open entry close by the next multiple of every.
func (p *proposer) closeWithinLocked(every time.Duration, now time.Time) {
	now = clock.Steady(now)
	wait := every - time.Duration(now.UnixNano())%every
	due := now.UnixNano() + int64(wait)
	if p.open.due != 0 && p.open.due <= due {
		return
	}
	if p.open.due = due; p.timer == nil {
		p.timer = time.AfterFunc(wait, p.tick)
	} else {
		p.timer.Reset(wait)
	}
}
