package scenario

// These steps measure. When the mirror is too slow for one, it notes how far things got and lets the run
// go on, so that one missed limit does not hide the other figures.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/check"
)

// repairPoll is how exactly a repair is timed.
const repairPoll = 10 * time.Millisecond

// measure carries out a step, and gives the figures of its time under the step's Measure.
func (r *run) measure(ctx context.Context, s Step) error {
	began, before, stats, crossed := time.Now(), r.processes.Usage(), r.net.Stats(), r.processes.BytesAcrossZones()
	err := r.do(ctx, s)
	span, seconds := check.Span{From: began, To: time.Now()}, time.Since(began).Seconds()
	if _, harms := nodeFaults[s.Do]; harms {
		span.To = span.To.Add(r.Check.Settle.D())
	}
	r.upsets.Measured = append(r.upsets.Measured, check.NamedSpan{Name: s.Measure, Span: span})
	requests := r.net.Stats().Requests - stats.Requests
	r.figures[s.Measure+"_requests"] = float64(requests)
	if crossed > 0 {
		r.figures.Ratio(s.Measure+"_zone_bytes_per_commit", float64(r.processes.BytesAcrossZones()-crossed), float64(r.net.Stats().Commits-stats.Commits))
	}
	if after := r.processes.Usage(); before.CPU > 0 {
		r.figures.Ratio(s.Measure+"_cores", (after.CPU - before.CPU).Seconds(), seconds)
		r.figures.Ratio(s.Measure+"_blocks_per_s", float64(max(0, after.Read-before.Read))/blockBytes, seconds)
	}
	r.eventf("%s took %.1f s, with %.2f cores and %d requests to hosts", s.Measure, seconds, r.figures[s.Measure+"_cores"], requests)
	return err
}

func (r *run) wait(ctx context.Context, s Step) error {
	syncx.Sleep(ctx, s.For.D())
	return context.Cause(ctx)
}

// awaitLoaded waits until every repo that can be fetched has come on the feed. Unlike converge, it works under traffic.
func (r *run) awaitLoaded(ctx context.Context, s Step) error {
	want := r.net.Reachable()
	err := r.await(ctx, cmp.Or(s.For, r.Check.Converge).D(), func() error {
		if loaded := r.lag.Totals().Loaded; loaded < want {
			return fmt.Errorf("%d of %d repos are loaded", loaded, want)
		}
		return nil
	})
	if err != nil && ctx.Err() == nil {
		r.eventf("going on, although %v", err)
	}
	return context.Cause(ctx)
}

// timeRepairs injects a fault Count times, Gap apart, and times each repo that it hits until the feed matches the host.
func (r *run) timeRepairs(ctx context.Context, s Step) error {
	figure, patience := s.Measure+"_repair_max_s", cmp.Or(s.For, r.Check.Converge).D()
	harmed := map[int]time.Time{}
	for left, next := max(s.Count, 1), time.Now(); left > 0 || len(harmed) > 0 && time.Since(next) <= patience; {
		if now := time.Now(); left > 0 && !now.Before(next) {
			repos, err := r.net.InjectOnRepos(*s.Fault)
			if err != nil {
				return err
			}
			for _, repo := range repos {
				harmed[repo] = cmp.Or(harmed[repo], now)
			}
			left, next = left-1, next.Add(s.Gap.D())
		}
		if !syncx.Sleep(ctx, repairPoll) {
			break
		}
		maps.DeleteFunc(harmed, func(index int, at time.Time) bool {
			repo := r.net.Repo(index)
			if r.figures.Raise(figure, time.Since(at).Seconds()) {
				r.culprits[figure] = fmt.Sprintf("repo %d %s on host %d", index, repo.DID(), repo.State().Host)
			}
			return r.lag.Behind(repo) == ""
		})
	}
	r.figures[s.Measure+"_unrepaired"] = float64(len(harmed))
	r.eventf("%s is %.2f, with %d repos unrepaired", figure, r.figures[figure], len(harmed))
	return context.Cause(ctx)
}
