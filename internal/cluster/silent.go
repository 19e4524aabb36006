package cluster

import (
	"context"
	"time"
)

// silence is a node that has let a survey run out. The controller's rounds go on without it until it answers again,
// or each would take surveyTimeout just when the others have its work to share out.
type silence struct {
	err   error
	ended chan bool // gets whether the latest call has ended in time
}

// survey is [Cluster.survey] with briefings.
func (ctl *controller) survey(ctx context.Context, l *layout) *picture {
	brief, unasked := ctl.briefer(l), map[NodeID]error{}
	for id, s := range ctl.silent {
		select {
		case inTime := <-s.ended:
			if inTime || l.member(id) == nil {
				delete(ctl.silent, id)
				continue
			}
			ctl.callApart(ctx, id, brief(id), s.err)
		default:
		}
		unasked[id] = s.err
	}
	began := time.Now()
	p := ctl.c.surveyBut(ctx, l, brief, unasked)
	for id, err := range p.errs {
		if unasked[id] == nil && time.Since(began) >= surveyTimeout {
			ctl.callApart(ctx, id, brief(id), err)
		}
	}
	return p
}

func (ctl *controller) callApart(ctx context.Context, id NodeID, b *briefing, err error) {
	s := silence{err, make(chan bool, 1)}
	ctl.silent[id] = s
	ctl.c.busy.Go(func() {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		ctl.c.own.survey.CallEach(ctx, []NodeID{id}, func(NodeID) *briefing { return b })
		s.ended <- time.Since(began) < surveyTimeout
	})
}
