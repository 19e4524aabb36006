package engine

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// ownerPoll is how often a read that waits for a handle's owner looks whether there still is one.
	ownerPoll = 250 * time.Millisecond
	// ownerPatience is how long it looks for one at first, since a node that has just started has heard of none.
	ownerPatience = time.Second
	// standInFor is how long a node then answers by itself, before it looks again.
	standInFor = 10 * time.Second
)

// standIn takes the place of a shard's lead while that has none, so that one node's reads share their lookups.
type standIn struct {
	lead  chan struct{}
	until time.Time
}

// ShareHandles gives each handle one owner, the leader of the shard that its name falls in. Only that lead remembers
// the handle's answer, so all nodes agree. Call it from [Config.Register].
func (n *Node) ShareHandles(c *handles.Checker) {
	n.cluster.Calls().KeepErrors(handles.ErrBusy, handles.ErrNoAnswer)
	ask := rpc.Register(n.cluster.Calls(), "handles.ask", rpc.Leader, func(ctx context.Context, s int, q handles.Question) (did string, err error) {
		err = n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error {
			did, err = c.Answer(ctx, q, l.Context().Done())
			return err
		})
		return did, err
	})
	n.askManyHandles(c)
	var standIns sync.Map // by shard, unless its leader answered last
	c.Ask = func(ctx context.Context, q handles.Question) (string, error) {
		s, patience := n.ShardOf(q.Handle), ownerPatience
		last, found := standIns.Load(s)
		if found && !n.cluster.Led(s) && time.Now().Before(last.(standIn).until) {
			return c.Answer(ctx, q, last.(standIn).lead)
		} else if found {
			patience = ownerPoll
		}
		for began := time.Now(); n.cluster.Led(s) || time.Since(began) < patience; {
			answers, err := ask.CallAvailable(ctx, map[int]handles.Question{s: q}, ownerPoll)
			if did, answered := answers[s]; answered {
				standIns.Delete(s)
				return did, nil
			} else if err = cmp.Or(err, ctx.Err()); err != nil {
				return "", err
			}
		}
		standIns.CompareAndDelete(s, last)
		next, _ := standIns.LoadOrStore(s, standIn{make(chan struct{}), time.Now().Add(standInFor)})
		return c.Answer(ctx, q, next.(standIn).lead)
	}
}

// askManyHandles sends each node one message for all the handles that it owns.
func (n *Node) askManyHandles(c *handles.Checker) {
	calls := n.cluster.Calls()
	ask := rpc.Register(calls, "handles.askMany", rpc.Leader, func(ctx context.Context, s int, questions []handles.Question) (dids []rpc.Outcome[string], err error) {
		err = n.withLeader(ctx, s, func(ctx context.Context, l *shard.Leader) error {
			dids = nil
			for _, r := range c.AnswerMany(ctx, questions, l.Context().Done()) {
				dids = append(dids, rpc.OutcomeOf(calls, r.Value, r.Err))
			}
			return ctx.Err()
		})
		return dids, err
	})
	c.AskMany = func(ctx context.Context, questions []handles.Question) map[string]query.Result[string] {
		if n.cluster.ActiveVersion() < version.Eighth {
			return nil
		}
		asked := cluster.ByShard(n.cluster, questions, func(q handles.Question) string { return q.Handle })
		answers, _ := ask.CallAvailable(ctx, asked, ownerPoll) // Ask gets the rest.
		results := map[string]query.Result[string]{}
		for s, dids := range answers {
			for i, outcome := range dids {
				did, err := outcome.Open(calls)
				results[asked[s][i].Handle] = query.Result[string]{Value: did, Err: err}
			}
		}
		return results
	}
}
