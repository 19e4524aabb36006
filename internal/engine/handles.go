package engine

import (
	"cmp"
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/version"
)

// ownerPoll is how often a read that waits for a handle's owner looks whether there still is one.
const ownerPoll = 250 * time.Millisecond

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
	c.Ask = func(ctx context.Context, q handles.Question) (string, error) {
		if n.cluster.ActiveVersion() < version.Sixth {
			return c.Answer(ctx, q, nil)
		}
		for s := n.ShardOf(q.Handle); n.cluster.Led(s); {
			answers, err := ask.CallAvailable(ctx, map[int]handles.Question{s: q}, ownerPoll)
			if did, answered := answers[s]; answered {
				return did, nil
			} else if err = cmp.Or(err, ctx.Err()); err != nil {
				return "", err
			}
		}
		return c.Answer(ctx, q, make(chan struct{})) // No other question has this lead, so nothing is remembered.
	}
}
