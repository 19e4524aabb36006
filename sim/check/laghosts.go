package check

import (
	"fmt"
	"slices"
	"time"
)

// onTime is the lag that the mirror promises.
const onTime = 5 * time.Second

// LagByHost times each host by itself in the measured spans. No fault excuses a commit of a loaded repo here.
func (l *Ledger) LagByHost(end time.Time, spans []NamedSpan, log *RequestLog, fig Figures) {
	type key struct{ span, host int }
	sent, fetches := map[key][]Span{}, make([]float64, len(spans))
	for _, repo := range l.net.Changed() {
		exports, host := log.exportsOf(repo.Index), repo.State().Host
		repoFates := fates(repo.Timeline(), l.view(repo.Index), exports, nil, end)
		for i, m := range spans {
			for _, f := range repoFates {
				if f.excuse != notLoaded && m.holds(f.sent) {
					sent[key{i, host}] = append(sent[key{i, host}], Span{f.sent, f.seen})
				}
			}
			for _, r := range exports {
				if m.holds(r.At) {
					fetches[i]++
				}
			}
		}
	}
	for i, m := range spans {
		fig[m.Name+"_fetches"] = fetches[i]
	}
	for k, commits := range sent {
		m := spans[k.span]
		for name, value := range timeHost(m.From, commits) {
			if fig.Raise(m.Name+name, value.Seconds()) {
				log.Culprits[m.Name+name] = fmt.Sprintf("host %d, with %d commits", k.host, len(commits))
			}
		}
	}
}

func (s Span) holds(t time.Time) bool { return !t.Before(s.From) && t.Before(s.To) }

// timeHost takes one host's commits, each from its sending until it was seen, and returns figures by the ends of their names.
func timeHost(began time.Time, commits []Span) map[string]time.Duration {
	slices.SortFunc(commits, func(a, b Span) int { return a.From.Compare(b.From) })
	var worst, thenWorst, lateUntil time.Duration
	first := commits[0]
	for _, c := range commits {
		lag := c.To.Sub(c.From)
		if worst = max(worst, lag); c.From.After(first.To) {
			thenWorst = max(thenWorst, lag)
		}
		if lag > onTime {
			lateUntil = max(lateUntil, c.To.Sub(began))
		}
	}
	return map[string]time.Duration{
		"_host_first_s": first.To.Sub(first.From), "_host_then_lag_s": thenWorst, "_host_lag_s": worst, "_host_late_until_s": lateUntil,
	}
}
