package scenario

// These steps steer the traffic by what the nodes have shown that they can apply.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/check"
)

const (
	// The best rate is taken over a longer time than the others, or a rush on the feed after a stall would set it.
	goodputWindow, bestWindow = 5 * time.Second, 10 * time.Second
	// leastOffer, in commits a second, is where the search for the nodes' best rate begins.
	leastOffer = 1000
	steerEvery = 250 * time.Millisecond
)

// flow is the commits that had been sent, and those that the timing consumer had, at each moment.
type flow []sample

// windows calls visit with the samples of every stretch of a length.
func (f flow) windows(length time.Duration, visit func(window flow, applied, sent float64)) {
	for i, from := range f {
		j := sort.Search(len(f), func(j int) bool { return f[j].at.Sub(from.at) >= length })
		if j == len(f) {
			return
		}
		seconds := f[j].at.Sub(from.at).Seconds()
		visit(f[i:j+1], float64(f[j].applied-from.applied)/seconds, float64(f[j].commits-from.commits)/seconds)
	}
}

func (f flow) best() (rate float64) {
	f.windows(bestWindow, func(_ flow, applied, _ float64) { rate = max(rate, applied) })
	return rate
}

// behind reports whether more commits were waiting than a second at the best rate would apply.
func (s sample) behind(best float64) bool {
	return float64(s.commits-s.applied) > max(best, leastOffer)
}

func (m *meter) flow() flow {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.samples
}

// steer offers times the best rate so far, until done says so.
func (r *run) steer(ctx context.Context, times float64, done func(behind bool) bool) error {
	for syncx.Sleep(ctx, steerEvery) {
		f := r.meter.flow()
		best := f.best()
		r.net.Steer(times * max(best, leastOffer))
		if len(f) > 0 && done(f[len(f)-1].behind(best)) {
			r.eventf("the best rate so far is %.0f commits/s", best)
			return nil
		}
		select {
		case <-r.played:
			return fmt.Errorf("the traffic ran out, with a best rate of %.0f commits/s", best)
		default:
		}
	}
	return context.Cause(ctx)
}

// overload offers more than the nodes apply, until they have been behind for the step's length.
func (r *run) overload(ctx context.Context, s Step) error {
	since := time.Now()
	return r.steer(ctx, s.Times, func(behind bool) bool {
		if !behind {
			since = time.Now()
		}
		return time.Since(since) >= s.For.D()
	})
}

// catchUp offers less, until they are not behind. After For the run goes on regardless.
func (r *run) catchUp(ctx context.Context, s Step) error {
	began := time.Now()
	return r.steer(ctx, s.Times, func(behind bool) bool {
		r.figures[s.Measure+"_s"] = time.Since(began).Seconds()
		return !behind || time.Since(began) > cmp.Or(s.For, r.Check.Converge).D()
	})
}

// goodput compares the windows of a span throughout which the nodes were behind with their best window of the run.
func (f flow) goodput(span check.NamedSpan, fig check.Figures, culprits map[string]string) {
	best := f.best()
	fig["best_commits_per_s"] = best
	f.windows(goodputWindow, func(window flow, applied, sent float64) {
		from, to := window[0].at, window[len(window)-1].at
		if from.Before(span.From) || to.After(span.To) || slices.ContainsFunc(window, func(s sample) bool { return !s.behind(best) }) {
			return
		}
		fig.Raise(span.Name+"_offered_share", sent/best)
		name := span.Name + "_goodput_share"
		if fig.Lower(name, applied/best); fig[name] == applied/best {
			culprits[name] = fmt.Sprintf("%.0f commits/s from %s, against %.0f", applied, from.UTC().Format(time.TimeOnly), best)
		}
	})
}

func steers(steps []Step) bool { return anyStep(steps, "overload") || anyStep(steps, "catch-up") }
