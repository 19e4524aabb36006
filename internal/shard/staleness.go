package shard

import (
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/staleness"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify"
)

// These are for all shards together.
const (
	// tallyRowsPerSecond paces the count of unloaded repos by host. It is a tenth of that while no repo changes its condition.
	tallyRowsPerSecond = 10_000
	sampledHosts       = 1024
)

// Staleness is what a shard lacks, as of the last second.
type Staleness struct {
	staleness.Report
	// Unloaded has the repos that wait for their first fetch.
	Unloaded staleness.HostSample
}

// stalenessWatch keeps that up to date.
type stalenessWatch struct {
	tracker *staleness.Tracker
	latest  atomic.Pointer[Staleness]

	// These describe the last count of unloaded repos.
	counted     store.Tallies
	countedAt   time.Time
	countedRows int
}

func (l *Leader) watchStaleness(h *store.Header) {
	l.staleness.tracker = staleness.NewTracker(max(1, l.env.Shards), h.ActiveRepos, h.Repos[store.Behind]+h.Repos[store.Parked], &l.env.Stats.Stats, time.Now())
	l.staleness.latest.Store(&Staleness{Report: staleness.Report{Active: h.ActiveRepos}})
}

// Staleness costs nothing.
func (l *Leader) Staleness() *Staleness { return l.staleness.latest.Load() }

func (r *repo) standing() staleness.Standing {
	standing := staleness.Standing{Cause: staleness.CauseOf(&r.State), Host: r.Host, Waiting: r.Inbox, Fetch: r.Behind}
	if r.Loaded() {
		standing.Rev = r.Rev
	}
	if standing.Cause != "" {
		standing.Held = r.l.madeAt(r.Rev)
	}
	if standing.Cause != "" && r.missed > r.Rev {
		standing.Lacks = r.l.madeAt(r.missed)
	} else if standing.Cause != "" && r.Newest() > r.Rev {
		standing.Lacks = r.l.madeAt(r.Newest())
	}
	return standing
}

// noteWaiting takes an event that must wait. The commit before it may be far older.
func (r *repo) noteWaiting(ev *verify.Event) {
	if r.missed = ev.Rev; ev.Since > r.Rev {
		r.missed = ev.Since
	}
}

// madeAt returns when a revision was made, by this node's clock, or zero if that is not known.
func (l *Leader) madeAt(rev atp.Rev) time.Time {
	if atp.IsCounter(rev) || l.awaitsWitness() {
		return time.Time{}
	}
	return time.Now().Add(-max(l.env.Wall.Agreed().Sub(rev.Time()), 0))
}

// awaitsWitness reports whether the machine's date may be wrong, and a server is about to tell.
func (l *Leader) awaitsWitness() bool {
	return l.env.Wall.Heard().IsZero() && time.Since(l.clock.at) < staleness.Promised
}

// surveyStaleness is called once a second.
func (l *Leader) surveyStaleness() error {
	w := &l.staleness
	report := w.tracker.Report(time.Now())
	if w.tracker.Widen() {
		l.spawn(l.recallBehind)
	}
	var tallies store.Tallies
	l.log.Locked(func(h *store.Header) { tallies, h.ActiveRepos = h.Repos, report.Active })
	unloaded, err := l.countUnloaded(tallies)
	w.latest.Store(&Staleness{report, unloaded})
	return err
}

// countUnloaded returns the last count again until the next is due.
func (l *Leader) countUnloaded(tallies store.Tallies) (staleness.HostSample, error) {
	w, shards := &l.staleness, max(1, l.env.Shards)
	rest := time.Duration(w.countedRows*shards) * time.Second / tallyRowsPerSecond
	if tallies == w.counted {
		rest *= 10
	}
	if tallies[store.Waiting] == 0 {
		return staleness.HostSample{}, nil
	} else if time.Since(w.countedAt) < rest {
		return l.Staleness().Unloaded, nil
	}
	unloaded := staleness.HostSample{}
	w.counted, w.countedAt, w.countedRows = tallies, time.Now(), 0
	err := l.view.EachTally(func(host []byte, t store.Tally, repos int64) {
		if w.countedRows++; t == store.Waiting && repos > 0 {
			unloaded[string(host)] = float64(repos)
		}
	})
	return unloaded.Cut(max(sampledHosts/shards, 4), "shard"), err
}

// recallBehind shows the tracker those repos of its sample that are behind already. It reads only their states.
func (l *Leader) recallBehind() error {
	const recalledAtOnce = 4096
	for l.awaitsWitness() && syncx.Sleep(l.ctx, time.Second) {
	}
	for _, tally := range []store.Tally{store.Behind, store.Parked} {
		for after := ""; l.ctx.Err() == nil; {
			dids, err := l.view.Troubled(tally, after, recalledAtOnce)
			if err != nil {
				return err
			}
			for _, after = range dids {
				if l.staleness.tracker.Follows(after) {
					l.send(after, message{(*repo).recall, func(*entry.Ticket) {}})
				}
			}
			if len(dids) < recalledAtOnce {
				break
			}
		}
	}
	return nil
}

// recall leaves a frame that cannot be read to the inbox's review.
func (r *repo) recall() {
	if oldest, _ := r.l.view.Inbox(r.ID, "", 1); len(oldest) > 0 {
		if ev, err := verify.ParseEvent(oldest[0].Frame); err == nil {
			r.noteWaiting(ev)
		}
	}
	r.l.staleness.tracker.Recall(r.DID, r.standing(), time.Now())
}
