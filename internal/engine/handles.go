package engine

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/shard"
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
