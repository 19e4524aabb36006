package judge

import (
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
)

const healthyLag = 5 * time.Second

// Window has the figures from one mark to the next. A commit belongs to the window in which it was scheduled.
type Window struct {
	Mark
	Length         time.Duration
	Commits, Timed int
	P50, P99, Max  time.Duration
	Late           int // commits over MaxLag
	LateByRepair   int // those of them that followed a damaged commit of their repo, and waited for it
	Backfilled     int // records that hosts sent for repos not yet seen
	Refetches      int // fetches of repos that had been seen, and that the network had not damaged
	Folded         int // sound commits that came as part of a snapshot
	Answers        int
	Delays         []Delay // of each of the record's feeds

	lags []time.Duration
}

// Second has the lag of the commits scheduled in one second.
type Second struct {
	Timed     int
	Mean, Max time.Duration
}

func (j *judge) openWindows(marks []Mark) {
	j.Windows = []Window{{Mark: Mark{At: j.rec.Began, Name: "start", MaxLag: healthyLag}}}
	for _, mark := range marks {
		j.Windows = append(j.Windows, Window{Mark: mark})
	}
	end := j.rec.Quiet
	for i := len(j.Windows) - 1; i >= 0; i-- {
		w := &j.Windows[i]
		w.Length, end = max(end.Sub(w.At), 0), min(end, w.At)
	}
}

func (j *judge) windowIndex(t record.Time) int {
	return sort.Search(len(j.Windows)-1, func(i int) bool { return j.Windows[i+1].At > t })
}

func (j *judge) window(t record.Time) *Window { return &j.Windows[j.windowIndex(t)] }

// deadline returns when the mirror must have dealt with what happened at t. If a window with no promise opens first,
// the time starts again with the next promise.
func (j *judge) deadline(t record.Time) record.Time {
	due := never
	for _, w := range j.Windows[j.windowIndex(t):] {
		switch {
		case t == never || w.At >= due:
			return due
		case w.MaxLag == 0:
			due = never
		case due == never:
			due = max(t, w.At) + record.Time(w.MaxLag)
		}
	}
	return due
}

// checkLag times each commit from its schedule until any client saw it. Only the network excuses one: it damaged the
// commit, or had not yet sent the repo's export. No host serves a hidden account, so a commit that is waiting for a
// repair, and is still in time when its account is hidden, is timed from the account's return.
func (j *judge) checkLag(epochs []*epoch) {
	j.Seconds = make([]Second, j.rec.Quiet.Sub(j.rec.Began)/time.Second+1)
	for r, repo := range j.rec.Repos {
		var repaired record.Time // when the repo's latest damaged commit was seen
		for i := 1; i < len(repo.Revs); i++ {
			rev, seen := repo.Revs[i], never
			for _, e := range epochs {
				seen = min(seen, e.seen[r][i])
			}
			j.window(rev.At).Commits++
			if rev.Damaged {
				repaired = seen
			}
			if rev.Damaged || repo.Exported == 0 || rev.At < repo.Exported {
				continue
			}
			inRepair := rev.At < repaired
			if span := repo.Hidden; inRepair && rev.At < span.To && span.From < min(seen, j.deadline(rev.At)) {
				if seen <= span.To {
					continue
				}
				j.window(rev.At).Commits--
				j.window(span.To).Commits++
				rev.At = span.To
			}
			j.timeCommit(repo.DID, rev, seen, inRepair)
		}
		j.timeHiding(int32(r), epochs)
	}
	for i := range j.Windows {
		if w := &j.Windows[i]; w.Timed > 0 {
			slices.Sort(w.lags)
			w.P50, w.P99, w.Max, w.lags = w.lags[w.Timed/2], w.lags[w.Timed*99/100], w.lags[w.Timed-1], nil
		}
	}
}

func (j *judge) timeCommit(did string, rev record.Revision, seen record.Time, inRepair bool) {
	j.Checked["timed commits"]++
	lag := seen.Sub(rev.At)
	i := j.windowIndex(rev.At)
	// A commit that was still in time when a window with no promise opened is that window's.
	if next := i + 1; next < len(j.Windows) && j.Windows[next].MaxLag == 0 && j.Windows[next].At.Sub(rev.At) < min(lag, j.Windows[i].MaxLag) {
		j.Windows[i].Commits--
		j.Windows[next].Commits++
		i = next
	}
	w := &j.Windows[i]
	w.Timed++
	w.lags = append(w.lags, lag)
	if w.MaxLag > 0 && lag > w.MaxLag {
		w.Late++
		if inRepair {
			w.LateByRepair++
		}
		j.violate(Late, rev.At, "%s at %q took %v", did, rev.Rev, lag.Round(time.Millisecond))
	}
	if n := int(rev.At.Sub(j.rec.Began) / time.Second); n >= 0 && n < len(j.Seconds) {
		s := &j.Seconds[n]
		s.Timed++
		s.Mean += (lag - s.Mean) / time.Duration(s.Timed)
		s.Max = max(s.Max, lag)
	}
}
