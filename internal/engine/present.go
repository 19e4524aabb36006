package engine

// The step that brings a recovered shard up to date. Its leader takes it before anything else, and the
// recovery needs that leader to open the shard. See journal/what-goes-back-with-a-shard.md.

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// witnessPatience is how long a shard is waited for before the list is made again, since it may have been lost too.
const witnessPatience = 10 * time.Second

type presentCall = *rpc.Method[none, shard.Present]

func (n *Node) registerPresent() presentCall {
	return askLeader(n, "shard.witness", func(_ context.Context, l *shard.Leader, _ none) (shard.Present, error) {
		return shard.ReadPresent(n.local(l.ID()))
	})
}

// newLeader fails with [settings.ErrMixedScope] if the node must stop.
func (n *Node) newLeader(s int, lead *replica.Lead) (*shard.Leader, error) {
	present, err := n.askPresent(lead.Context(), s)
	if present != nil {
		err = present.PutScope(n.local(s), lead)
	}
	if err != nil {
		return nil, err
	} else if n.settings.ScopeHasChanged(s) {
		return nil, settings.ErrMixedScope
	}
	l, err := shard.New(n.env, s, lead, n.cluster.Overtaken)
	if err == nil && present != nil {
		l.DropRevived(present)
	}
	return l, err
}

// askPresent returns nil if no shard knows better.
func (n *Node) askPresent(ctx context.Context, outdated int) (*shard.Present, error) {
	for {
		witnesses := n.cluster.WitnessesFor(outdated)
		if witnesses == nil {
			return n.confirmedPresent(ctx)
		}
		answers, all := make([]shard.Present, n.Shards()), shard.PresentOf(0, nil, nil)
		asking, cancel := context.WithTimeout(ctx, witnessPatience)
		err := errors.Join(syncx.Together(witnesses, func(s int) (err error) {
			answers[s], err = n.present.Call(asking, s, none{})
			return err
		})...)
		if cancel(); err == nil {
			for _, answer := range answers {
				all.Add(answer)
			}
			return &all, nil
		} else if !syncx.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
		n.cfg.Logger.Warn("a recovered shard waits for the others to say which apps and consumers the mirror has", "shard", outdated, "err", err)
	}
}
