package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/scrub"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A read prefers the local replica. One whose disk is slow or full would keep
// its readers waiting for what the shard committed long ago, so it passes them
// on to the leader.
const (
	// A follower lags if a barrier takes it longer than barrierPatience, or its log has stalled. It then answers nothing for laggingFor.
	barrierPatience = 400 * time.Millisecond
	laggingFor      = 3 * time.Second
	// A log is read with no barrier for up to barrierEvery.
	barrierEvery = time.Second
)

// Views gives the calls that any replica may answer an up-to-date view of a shard.
type Views struct {
	cluster  *cluster.Cluster
	scrub    *scrub.Service
	started  time.Time
	barriers sync.Map // shard -> *barriers
	recall   syncx.Broadcast
}

// NewViews returns the views of one node's replicas.
func NewViews(c *cluster.Cluster, s *scrub.Service) *Views {
	return &Views{cluster: c, scrub: s, started: time.Now().Add(-barrierEvery)} // No barrier has been passed yet.
}

// Recall has the reads that wait for a client give up their present views, which keep deleted rows on the disk.
func (vs *Views) Recall() { vs.recall.Fire() }

// barriers is how a replica's last barriers went, as times since the node started.
type barriers struct{ passed, lagsUntil atomic.Int64 }

func (vs *Views) barriersOf(s int) *barriers { return syncx.LoadOrNew[barriers](&vs.barriers, s) }

// ledElsewhere reports whether another node is known to lead a shard.
func (vs *Views) ledElsewhere(s int) bool {
	leader := vs.cluster.Locate(s).Leader
	return vs.cluster.Led(s) && leader != 0 && leader != vs.cluster.Node()
}

// barrier waits until this replica has all that was committed before the call, or asks for the call to go to the leader.
func (vs *Views) barrier(ctx context.Context, s int) error {
	b, began := vs.barriersOf(s), time.Since(vs.started)
	if vs.cluster.Replicas().Stalled() {
		b.lagsUntil.Store(int64(began + laggingFor))
	}
	if int64(began) < b.lagsUntil.Load() && vs.ledElsewhere(s) {
		return rpc.ErrRetry
	}
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	defer time.AfterFunc(barrierPatience, func() {
		for !vs.ledElsewhere(s) {
			if !syncx.Sleep(waiting, barrierPatience) {
				return
			}
		}
		b.lagsUntil.Store(int64(time.Since(vs.started) + laggingFor))
		giveUp()
	}).Stop()
	err := vs.cluster.Replicas().Confirm(waiting, uint16(s))
	if err == nil {
		b.passed.Store(int64(began))
	} else if waiting.Err() != nil && ctx.Err() == nil {
		return rpc.ErrRetry
	}
	return err
}

// barrierAll is barrier for some shards.
func (vs *Views) barrierAll(ctx context.Context, shards []int) []error {
	errs := make([]error, len(shards))
	var others sync.WaitGroup
	for i := 1; i < len(shards); i++ {
		others.Go(func() { errs[i] = vs.barrier(ctx, shards[i]) })
	}
	errs[0] = vs.barrier(ctx, shards[0])
	others.Wait()
	return errs
}

// Current shows fn all that was committed to a shard before the call.
func (vs *Views) Current(ctx context.Context, s int, fn func(store.View) error) error {
	if err := vs.barrier(ctx, s); err != nil {
		return err
	}
	return vs.scrub.Committed(s, fn)
}

// keepUp is a barrier unless one was passed a moment ago.
func (vs *Views) keepUp(ctx context.Context, s int) error {
	if vs.keptUp(s) {
		return nil
	}
	return vs.barrier(ctx, s)
}

// keptUp reports whether this replica has all that was committed over MostStale ago.
func (vs *Views) keptUp(s int) bool {
	return time.Since(vs.started)-time.Duration(vs.barriersOf(s).passed.Load()) < barrierEvery && !vs.cluster.Replicas().Stalled()
}

// MostStale bounds how far behind a read can be that does without a barrier of its own.
const MostStale = barrierEvery

// Await runs read whenever a shard changes, until it finds something or time is up. What a replica
// has applied is committed, so finding needs no barrier. Saying that there is nothing, or failing,
// does: a node that is cut off must fall silent.
func (vs *Views) Await(ctx context.Context, s int, wait time.Duration, read func(store.View) (found bool, err error)) error {
	var found bool
	look := func(v store.View) (err error) {
		found, err = read(v)
		return err
	}
	if err := vs.keepUp(ctx, s); err != nil {
		return err
	}
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for {
		changed := vs.cluster.Replicas().Changed(uint16(s))
		if err := vs.scrub.Committed(s, look); err != nil {
			return vs.Current(ctx, s, look)
		} else if found {
			return nil
		}
		select {
		case <-changed:
		case <-timeout.C:
			return vs.Current(ctx, s, look)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// OnReplica registers a linearizable read, which any replica can answer.
func OnReplica[Req, Resp any](vs *Views, name string, fn func(store.View, Req) (Resp, error)) *rpc.Method[Req, Resp] {
	return rpc.Register(vs.cluster.Calls(), name, rpc.AnyReplica, func(ctx context.Context, s int, req Req) (resp Resp, err error) {
		err = vs.Current(ctx, s, func(v store.View) (err error) {
			resp, err = fn(v, req)
			return err
		})
		return resp, err
	})
}
