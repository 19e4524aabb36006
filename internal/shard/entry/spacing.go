package entry

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/clock"
)

const (
	// Every spaces a shard's log entries. All shards close theirs on the
	// same multiples of it, so that they share one sync and one packet a peer.
	Every = 20 * time.Millisecond
	// The spacing grows by as much again for each stretchRate commits a second and
	// core, which are a fifth of what a core can do, up to maxStretch times in all.
	stretchRate = 1000
	maxStretch  = 5
	rateWindow  = 250 * time.Millisecond
	// A node that falls behind may apply fewer commits than before. So the spacing also grows for each stretchAge that a commit has waited.
	stretchAge = 250 * time.Millisecond
)

// Spacing trades lag for CPU as a node gets busy. An entry costs about as much
// as a signature, however little it holds. That is free while cores are idle,
// and later it is what makes commits queue.
type Spacing struct {
	// Least replaces Every, unless it is zero.
	Least time.Duration

	mu      sync.Mutex
	since   time.Time
	commits int64 // as of since
	stretch time.Duration
}

// every takes the node's count of commits and the arrival of one, and says how far apart entries with such commits should be.
func (s *Spacing) every(commits int64, arrived, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if elapsed := now.Sub(s.since); elapsed >= rateWindow {
		perCore := float64(commits-s.commits) / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0))
		s.since, s.commits, s.stretch = now, commits, time.Duration(perCore/stretchRate)
	}
	stretch := min(max(s.stretch, now.Sub(arrived)/stretchAge), maxStretch-1)
	if stretch == 0 {
		return s.least() / 2 // A commit that has just missed an entry does not wait for a whole beat.
	}
	return s.least() * (1 + stretch)
}

func (s *Spacing) least() time.Duration { return cmp.Or(s.Least, Every) }

// scheduleLocked sets when the open entry closes. Only one that has nothing but
// live commits is stretched, because other work waits for its entries.
func (l *Log) scheduleLocked(liveCommit bool) {
	e, now := l.open, time.Now()
	if !liveCommit {
		l.closeWithinLocked(l.Spacing.least(), now)
		return
	}
	if e.submitted = append(e.submitted, now); len(e.submitted) == 1 {
		l.closeWithinLocked(l.Spacing.every(l.Stats.Commits.Load(), e.ticket.arrivals[0], now), now)
	}
}

// hurry ends the stretching of an entry that somebody waits for.
func (l *Log) hurry(t *Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open != nil && l.open.ticket == t {
		l.closeWithinLocked(l.Spacing.least(), time.Now())
	}
}

// closeWithinLocked has the open entry close by the next multiple of every.
func (l *Log) closeWithinLocked(every time.Duration, now time.Time) {
	now = clock.Steady(now)
	wait := every - time.Duration(now.UnixNano())%every
	due := now.UnixNano() + int64(wait)
	if l.open.due != 0 && l.open.due <= due {
		return
	}
	if l.open.due = due; l.timer == nil {
		l.timer = time.NewTimer(wait)
		go l.closeWhenDue(l.timer.C)
	} else {
		l.timer.Reset(wait)
	}
}
