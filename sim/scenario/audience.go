package scenario

import (
	"cmp"
	"context"
	"maps"
	"math"
	"time"

	"github.com/larkfeed/atmirror/sim/check"
)

const (
	// These figures are from a step that is measured as "unread". What the nodes use in it is not held against the reads.
	unreadCores, unreadBlocks = "unread_cores", "unread_blocks_per_s"
	// blockBytes is the unit in which reads from the disk are given.
	blockBytes = 4 << 10
)

// read has an app's users make one kind of request.
func (r *run) read(ctx context.Context, s Step) error {
	if r.audience == nil {
		r.audience = &check.Audience{Net: r.net, Client: r.client, Feed: r.lag, Verdict: &r.verdict, Seed: r.Seed}
		r.audience.Prepare()
	}
	switch name := cmp.Or(s.Measure, s.Demand.Kind); {
	case s.Demand.Meanwhile:
		r.audience.AskMeanwhile(ctx, *s.Demand, s.For.D())
	case s.Demand.Within > 0:
		r.seekRate(ctx, *s.Demand, s.For.D(), max(s.Count, 1), name)
	default:
		maps.Copy(r.figures, r.ask(ctx, *s.Demand, s.For.D(), name))
	}
	return context.Cause(ctx)
}

func (r *run) ask(ctx context.Context, d check.Demand, length time.Duration, name string) check.Figures {
	fig, began, before := check.Figures{}, time.Now(), r.processes.Usage()
	answered := float64(r.audience.Ask(ctx, d, length, name, fig, r.culprits))
	if after, seconds := r.processes.Usage(), time.Since(began).Seconds(); before.CPU > 0 {
		fig.Ratio(name+"_cpu_us", 1e6*((after.CPU-before.CPU).Seconds()-r.figures[unreadCores]*seconds), answered)
		fig.Ratio(name+"_blocks", max(0, float64(after.Read-before.Read)/blockBytes-r.figures[unreadBlocks]*seconds), answered)
	}
	r.eventf("%s: %.0f a second, p50 %.1f ms, p99 %.1f ms, %.0f µs and %.1f blocks a request, %.1f%% refused, %.1f%% lost", name, fig[name+"_per_s"],
		1e3*fig[name+"_p50_s"], 1e3*fig[name+"_p99_s"], fig[name+"_cpu_us"], fig[name+"_blocks"], 100*fig[name+"_refused_share"], 100*fig[name+"_lost_share"])
	return fig
}

// seekRate tries several rates, and keeps the figures of the highest that stayed within the demand's time.
// If none did, the rate is zero and the other figures are those of the lowest.
func (r *run) seekRate(ctx context.Context, d check.Demand, length time.Duration, trials int, name string) {
	search, lowest := rateSearch{rate: d.Rate, least: d.Rate / 4, step: firstStep}, math.Inf(1)
	for ; trials > 0 && ctx.Err() == nil; trials-- {
		d.Rate = search.rate
		fig, within := r.ask(ctx, d, length, name), d.Within.D().Seconds()
		r.figures.Raise(name+"_most_per_s", fig[name+"_per_s"])
		unanswered := fig[name+"_refused_share"] + fig[name+"_lost_share"]
		met := unanswered == 0 && fig[name+"_p99_s"] <= within
		if met && d.Rate > search.best || search.best == 0 && d.Rate < lowest {
			if maps.Copy(r.figures, fig); !met {
				r.figures[name+"_per_s"] = 0
			}
		}
		lowest = min(lowest, d.Rate)
		swamped := unanswered > 0.05 || fig[name+"_p50_s"] > within
		if swamped && d.Rate == search.least {
			return
		}
		search.note(met, swamped)
	}
}

const firstStep, leastStep = 4, 1.1

// rateSearch goes up after a rate that was met and down after one that was not, by less at each turn.
type rateSearch struct {
	rate, least, step, best float64
	direction               float64 // of the last move
	retried                 bool
}

// note takes the outcome of the present rate. One stall can spoil a short trial, so a near miss is tried again.
func (s *rateSearch) note(met, swamped bool) {
	if s.retried = !met && !swamped && !s.retried; s.retried {
		return
	}
	direction := -1.0
	if met {
		direction, s.best = 1, max(s.best, s.rate)
	}
	if direction == -s.direction && s.rate > s.least || s.step < firstStep {
		s.step = max(math.Sqrt(s.step), leastStep)
	}
	s.rate, s.direction = max(s.rate*math.Pow(s.step, direction), s.least), direction
}

func (r *run) judgeAudience(ctx context.Context, final *check.Final) {
	if r.audience != nil {
		r.verdict.Fail(r.audience.Judge(ctx, final, r.figures))
		r.lag.LagPercentiles(r.upsets.Measured, r.figures)
	}
}
