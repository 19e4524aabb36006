package scenario

import (
	"cmp"
	"context"
	"time"

	"github.com/larkfeed/atmirror/sim/check"
)

// unreadFigure is from a step that is measured as "unread". Those cores are not held against the reads.
const unreadFigure = "unread_cores"

// read has an app's users make one kind of request.
func (r *run) read(ctx context.Context, s Step) error {
	if r.audience == nil {
		r.audience = &check.Audience{Net: r.net, Client: r.client, Feed: r.lag, Verdict: &r.verdict, Seed: r.Seed}
		r.audience.Prepare()
	}
	if s.Demand.Meanwhile {
		r.audience.AskMeanwhile(ctx, *s.Demand, s.For.D())
		return nil
	}
	name, began, cpu := cmp.Or(s.Measure, s.Demand.Kind), time.Now(), r.processes.Usage().CPU
	answered := r.audience.Ask(ctx, *s.Demand, s.For.D(), name, r.figures, r.culprits)
	if cpu > 0 {
		used := (r.processes.Usage().CPU - cpu).Seconds() - r.figures[unreadFigure]*time.Since(began).Seconds()
		r.figures.Ratio(name+"_cpu_us", used*1e6, float64(answered))
	}
	r.eventf("%s: %.0f a second, p50 %.1f ms, p99 %.1f ms, %.0f µs a request, %.1f%% refused, %.1f%% lost", name, r.figures[name+"_per_s"],
		1e3*r.figures[name+"_p50_s"], 1e3*r.figures[name+"_p99_s"], r.figures[name+"_cpu_us"], 100*r.figures[name+"_refused_share"], 100*r.figures[name+"_lost_share"])
	return context.Cause(ctx)
}

func (r *run) judgeAudience(ctx context.Context, final *check.Final) {
	if r.audience != nil {
		r.verdict.Fail(r.audience.Judge(ctx, final, r.figures))
		r.lag.LagPercentiles(r.upsets.Measured, r.figures)
	}
}
