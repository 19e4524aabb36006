package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

const (
	windowSeconds = 10
	worstWindows  = 3 // how many the report lists
)

// Span is a stretch of time.
type Span struct{ From, To time.Time }

// Upsets are the times at which a run harmed more than single repos.
type Upsets struct {
	Nodes  []Span // commits under way in these are timed apart
	Stream []Span // the relay failed, so commits under way in these count as damaged
	// Measured excuse nothing, and get figures of their own.
	Measured []NamedSpan
}

// NamedSpan is a span whose figures begin with its name.
type NamedSpan struct {
	Name string
	Span
}

// Window is the lag over ten seconds' worth of timed commits. Seconds of the
// other kind (with or without a fault) are skipped, so To-From can be more.
type Window struct {
	From    int     `json:"from_s"` // since the traffic began
	To      int     `json:"to_s"`
	Fault   bool    `json:"fault"`
	Commits int     `json:"commits"`
	P99     float64 `json:"p99_s"`
	Max     float64 `json:"max_s"`
	Slowest string  `json:"slowest"` // the commit that set Max
}

// Timing is the part of a report that comes from when things arrived.
type Timing struct {
	Windows []Window `json:"worst_windows,omitempty"`
	// LoadedShare is, for each ten seconds, the share of commits whose repo was
	// loaded. ListingShare is what it would have been had each host's repos been
	// loaded at the same pace in listing order.
	LoadedShare  []float64 `json:"loaded_share_by_10s,omitempty"`
	ListingShare []float64 `json:"listing_order_share_by_10s,omitempty"`
}

// second is the timed commits of one kind that were scheduled in one second.
type second struct {
	index   int
	lags    []float64
	max     float64
	repo    sim.Repo
	slowest fate
}

type series map[int]*second

func (s series) add(index int, repo sim.Repo, f fate) {
	sec := s[index]
	if sec == nil {
		sec = &second{index: index, max: math.Inf(-1)}
		s[index] = sec
	}
	lag := f.seen.Sub(f.sent).Seconds()
	sec.lags = append(sec.lags, lag)
	if lag > sec.max {
		sec.max, sec.repo, sec.slowest = lag, repo, f
	}
}

// windows slides a window along the series by one second, and returns the
// positions worst first.
func (s series) windows(fault bool) []Window {
	var seconds []*second
	for _, sec := range s {
		seconds = append(seconds, sec)
	}
	slices.SortFunc(seconds, func(a, b *second) int { return a.index - b.index })
	var windows []Window
	var lags []float64
	for i := 0; i < len(seconds) && (i == 0 || i+windowSeconds <= len(seconds)); i++ {
		part := seconds[i:min(i+windowSeconds, len(seconds))]
		lags = lags[:0]
		for _, sec := range part {
			lags = append(lags, sec.lags...)
		}
		worst := slices.MaxFunc(part, func(a, b *second) int { return cmp.Compare(a.max, b.max) })
		windows = append(windows, Window{
			From: part[0].index, To: part[len(part)-1].index + 1, Fault: fault,
			Commits: len(lags), P99: Round(percentile(lags, 0.99)), Max: Round(worst.max),
			Slowest: fmt.Sprintf("%s rev %s sent %s", describe(worst.repo), worst.slowest.rev, worst.slowest.sent.UTC().Format(clock)),
		})
	}
	slices.SortStableFunc(windows, func(a, b Window) int { return cmp.Compare(b.P99, a.P99) })
	return windows
}

// percentile sorts values and returns the nearest-rank percentile.
func percentile(values []float64, p float64) float64 {
	slices.Sort(values)
	return values[int(math.Ceil(p*float64(len(values))))-1]
}

// Round keeps four decimals, which is all that a report can vouch for.
func Round(v float64) float64 { return math.Round(v*1e4) / 1e4 }

// Timing measures lag and repairs over a run whose traffic began at run.From,
// and reports snapshots that were not owed.
func (l *Ledger) Timing(run Span, upsets Upsets, log *RequestLog, fig Figures) Timing {
	healthy, faulty := series{}, series{}
	unsent, sent := series{}, series{} // the healthy commits' lag, before and after the relay had them
	var all, repairs []float64
	var commits, timedCommits, replayed float64
	var total, loaded, listed []float64 // by window
	inListingOrder := l.listingOrderLoads(run.To)
	for _, repo := range l.net.Changed() {
		h := l.view(repo.Index)
		repoFates := fates(repo.Timeline(), h, log.exportsOf(repo.Index), upsets.Stream, run.To)
		if a, folded, found := needlessSnapshot(repoFates, h); found {
			l.verdict.Failf("feed %s: %s: snapshot %q..%q at %s folds %d commits that the stream brought intact, the first sent at %s",
				l.name, describe(repo), a.since, a.rev, a.at().UTC().Format(clock), len(folded), folded[0].sent.UTC().Format(clock))
		}
		for _, f := range repoFates {
			index := max(0, int(f.sent.Sub(run.From)/time.Second))
			w := index / windowSeconds
			for len(total) <= w {
				total, loaded, listed = append(total, 0), append(loaded, 0), append(listed, 0)
			}
			commits++
			total[w]++
			if f.excuse != notLoaded {
				loaded[w]++
			}
			if f.sent.UnixNano() > inListingOrder[repo.Index] {
				listed[w]++
			}
			switch {
			case f.excuse == timed && f.during(upsets.Nodes):
				timedCommits++
				faulty.add(index, repo, f)
				if began := upsets.Nodes[slices.IndexFunc(upsets.Nodes, f.meets)].From; began.After(f.sent) {
					fig.Raise("lag_max_s", began.Sub(f.sent).Seconds()) // This much was no fault's doing.
				}
			case f.excuse == timed:
				timedCommits++
				healthy.add(index, repo, f)
				before, after := f, f
				before.seen = f.sent.Add(repo.SentLate(f.rev))
				after.sent = before.seen
				unsent.add(index, repo, before)
				sent.add(index, repo, after)
				all = append(all, f.seen.Sub(f.sent).Seconds())
			case f.excuse != damaged && f.via == KindCommit:
				replayed++
			case f.excuse == damaged && f.via != "" && !f.exposed.IsZero():
				repairs = append(repairs, f.seen.Sub(f.exposed).Seconds())
			case f.excuse == damaged && f.via != "":
				fig.Raise("silent_repair_max_s", f.seen.Sub(f.sent).Seconds())
			}
		}
	}

	fig["commits"], fig["replayed_commits"] = commits, replayed
	fig.Ratio("timed_share", timedCommits, commits)
	if len(all) > 0 {
		fig["lag_p50_s"] = percentile(all, 0.5)
	}
	if len(repairs) > 0 {
		fig["repair_p50_s"], fig["repair_max_s"] = percentile(repairs, 0.5), slices.Max(repairs)
	}
	for name, part := range map[string]series{"simulator_late_p99_s": unsent, "lag_p99_from_sending_s": sent} {
		for _, w := range part.windows(false) {
			fig.Raise(name, w.P99)
		}
	}
	var t Timing
	t.Windows = append(
		summarise(healthy.windows(false), fig, "lag_p99_worst_window_s", "lag_max_s"),
		summarise(faulty.windows(true), fig, "fault_lag_p99_s", "fault_lag_max_s")...)
	var loadedSum, listedSum float64
	for w := range total {
		t.LoadedShare = append(t.LoadedShare, Round(loaded[w]/max(1, total[w])))
		t.ListingShare = append(t.ListingShare, Round(listed[w]/max(1, total[w])))
		loadedSum, listedSum = loadedSum+loaded[w], listedSum+listed[w]
	}
	fig.Ratio("loaded_share", loadedSum, commits)
	fig.Ratio("loaded_share_over_listing_order", loadedSum-listedSum, commits)
	return t
}

// LagDuring raises the figure of each measured span to the greatest lag of the timed commits that were under way in it.
func (l *Ledger) LagDuring(end time.Time, upsets Upsets, log *RequestLog, fig Figures) {
	if l.detail != Heads || len(upsets.Measured) == 0 {
		return
	}
	worst := make([]time.Duration, len(upsets.Measured))
	for _, repo := range l.net.Changed() {
		for _, f := range fates(repo.Timeline(), l.view(repo.Index), log.exportsOf(repo.Index), upsets.Stream, end) {
			for i, m := range upsets.Measured {
				if lag := f.seen.Sub(f.sent); lag > worst[i] && f.excuse == timed && f.meets(m.Span) {
					if worst[i] = lag; fig.Raise(m.Name+"_lag_max_s", lag.Seconds()) {
						log.Culprits[m.Name+"_lag_max_s"] = fmt.Sprintf("feed %s, %s sent %s", l.name, describe(repo), f.sent.UTC().Format(clock))
					}
				}
			}
		}
	}
}

// summarise sets the worst p99 and the maximum, and returns the worst few
// windows that do not overlap.
func summarise(windows []Window, fig Figures, p99Name, maxName string) []Window {
	var worst []Window
	for _, w := range windows {
		fig.Raise(p99Name, w.P99)
		fig.Raise(maxName, w.Max)
		overlaps := func(o Window) bool { return w.From < o.To && o.From < w.To }
		if len(worst) < worstWindows && !slices.ContainsFunc(worst, overlaps) {
			worst = append(worst, w)
		}
	}
	return worst
}

// loadedAt returns when a repo first came on the feed, or never.
func (l *Ledger) loadedAt(repo int, never time.Time) time.Time {
	if h := l.view(repo); len(h.arrivals) > 0 {
		return h.arrivals[0].at()
	}
	return never
}

// listingOrderLoads deals each host's true load times out to its repos in the
// order of its listing, which is the order of their numbers.
func (l *Ledger) listingOrderLoads(end time.Time) (unixNanos []int64) {
	hostOf := make([]int32, l.net.NumRepos())
	times := make([][]int64, len(l.net.Hosts()))
	for i, host := range l.net.Hosts() {
		times[i] = make([]int64, 0, host.Repos)
	}
	for i := range hostOf {
		hostOf[i] = int32(l.net.Repo(i).State().Host)
		times[hostOf[i]] = append(times[hostOf[i]], l.loadedAt(i, end).UnixNano())
	}
	for _, t := range times {
		slices.Sort(t)
	}
	unixNanos = make([]int64, len(hostOf))
	for i, host := range hostOf {
		unixNanos[i], times[host] = times[host][0], times[host][1:]
	}
	return unixNanos
}

// Backfill measures the first loads. Its rate runs from started to the last
// repo's arrival, and is given again for the time in which traffic flowed.
func (l *Ledger) Backfill(started time.Time, traffic Span, fig Figures) {
	var repos, records, during float64
	var first, last time.Time
	for i := range l.net.NumRepos() {
		at := l.loadedAt(i, time.Time{})
		base, size := l.net.Repo(i).Base()
		if at.IsZero() || base == 0 {
			continue
		}
		repos, records = repos+1, records+float64(size)
		if at.After(traffic.From) && at.Before(traffic.To) {
			during += float64(size)
		}
		if first.IsZero() || at.Before(first) {
			first = at
		}
		if at.After(last) {
			last = at
		}
	}
	fig["backfill_records"] = records
	fig.Ratio("backfill_share", repos, float64(l.net.Reachable()))
	if records > 0 {
		fig["backfill_first_s"], fig["backfill_s"] = first.Sub(started).Seconds(), last.Sub(started).Seconds()
		fig["backfill_records_per_s"] = records / fig["backfill_s"]
	}
	length := traffic.To.Sub(traffic.From).Seconds()
	fig.Ratio("backfill_under_traffic_records_per_s", during, length)
	fig.Ratio("backfill_under_traffic_share", min(max(0, last.Sub(traffic.From).Seconds()), length), length)
}
