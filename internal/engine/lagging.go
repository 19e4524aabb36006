package engine

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A read prefers the local replica. One whose disk is slow or full would keep
// its readers waiting for what the shard committed long ago, so it passes them
// on to the leader.
const (
	// A follower lags if a barrier takes it longer than barrierPatience. It then answers nothing for laggingFor.
	barrierPatience = 400 * time.Millisecond
	laggingFor      = 3 * time.Second
	// A log is read with no barrier for up to barrierEvery.
	barrierEvery = time.Second
)

// barriers is how a replica's last barriers went, as times since the node started.
type barriers struct{ passed, lagsUntil atomic.Int64 }

func (n *Node) barriersOf(s int) *barriers { return syncx.LoadOrNew[barriers](&n.barriers, s) }

// ledElsewhere reports whether another node is known to lead a shard.
func (n *Node) ledElsewhere(s int) bool {
	replicas := n.cluster.Replicas()
	leader := replicas.Leader(uint16(s))
	return leader != 0 && leader != replicas.ID()
}

// barrier waits until this replica has all that was committed before the call, or asks for the call to go to the leader.
func (n *Node) barrier(ctx context.Context, s int) error {
	b, began := n.barriersOf(s), time.Since(n.started)
	if int64(began) < b.lagsUntil.Load() && n.ledElsewhere(s) {
		return cluster.ErrRetry
	}
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(barrierPatience, func() {
		for !n.ledElsewhere(s) {
			if !syncx.Sleep(waiting, barrierPatience) {
				return
			}
		}
		b.lagsUntil.Store(int64(time.Since(n.started) + laggingFor))
		giveUp()
	}).Stop()
	err := n.cluster.Replicas().Confirm(waiting, uint16(s))
	if err == nil {
		b.passed.Store(int64(began))
	} else if waiting.Err() != nil && ctx.Err() == nil {
		return cluster.ErrRetry
	}
	return err
}

// current is confirmed for a call that any replica may answer.
func (n *Node) current(ctx context.Context, s int, fn func(store.View) error) error {
	if err := n.barrier(ctx, s); err != nil {
		return err
	}
	return n.committed(s, fn)
}

// keepUp is a barrier unless one was passed a moment ago.
func (n *Node) keepUp(ctx context.Context, s int) error {
	if time.Since(n.started)-time.Duration(n.barriersOf(s).passed.Load()) < barrierEvery {
		return nil
	}
	return n.barrier(ctx, s)
}
