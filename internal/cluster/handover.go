package cluster

import (
	"context"
	"maps"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

// Handover passes a job to a member that has shown that it would do it better.
type Handover[Job, Req, Resp any] struct {
	duties  *Duties[Job]
	trial   *rpc.NodeMethod[Req, Resp]
	decline *rpc.NodeMethod[struct{}, struct{}]
}

// RegisterHandover adds the trial by which members show that. Call it before Start.
func RegisterHandover[Job, Req, Resp any](d *Duties[Job], name string, trial func(context.Context, Req) (Resp, error)) *Handover[Job, Req, Resp] {
	return &Handover[Job, Req, Resp]{
		duties: d, trial: rpc.RegisterNode(d.c.calls, name, trial),
		decline: rpc.RegisterNode(d.c.calls, name+".decline", func(context.Context, struct{}) (struct{}, error) {
			d.Decline()
			return struct{}{}, nil
		}),
	}
}

// Offer goes through the members that would have this node's job next, until better accepts one.
// That one then has it, since this node and those between decline. If there is none, nothing changes.
func (h *Handover[Job, Req, Resp]) Offer(ctx context.Context, job int, better func(try func(Req) (Resp, error)) bool) bool {
	d := h.duties
	for passed := []NodeID{d.c.id}; ctx.Err() == nil && d.Mine(job); {
		answers := maps.Clone(*d.answers.Load())
		for _, id := range passed {
			answers[id] = absent
		}
		heir, _ := d.c.view.Load().onDuty(job, answers)
		if heir == 0 {
			break
		}
		if better(func(req Req) (Resp, error) {
			result := h.trial.CallEach(ctx, []NodeID{heir}, func(NodeID) Req { return req })[0]
			return result.Resp, result.Err
		}) {
			h.decline.CallEach(ctx, passed, nothing)
			return true
		}
		passed = append(passed, heir)
	}
	return false
}
