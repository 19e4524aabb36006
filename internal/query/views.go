package query

import (
	"context"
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
	// A follower lags if a barrier takes it longer than barrierPatience, if it takes applyPatience over what it knows
	// to be committed, or if its log has stalled. It then answers nothing for laggingFor.
	barrierPatience = 400 * time.Millisecond
	applyPatience   = 100 * time.Millisecond
	laggingFor      = 3 * time.Second
	// If that is its own fault, and not perhaps the leader's, the change log is read there for sparedFor. Each new trial takes the readers' time.
	sparedFor = 10 * time.Second
	// A log is read with no barrier for up to barrierEvery.
	barrierEvery = time.Second
)

// Views gives the calls that any replica may answer an up-to-date view of a shard.
type Views struct {
	cluster  *cluster.Cluster
	scrub    *scrub.Service
	started  time.Time
	barriers [cluster.MaxShards]barriers
	recall   syncx.Broadcast
}

// NewViews returns the views of one node's replicas.
func NewViews(c *cluster.Cluster, s *scrub.Service) *Views {
	return &Views{cluster: c, scrub: s, started: time.Now().Add(-barrierEvery)} // No barrier has been passed yet.
}

// Recall has the reads that wait for a client give up their present views, which keep deleted rows on the disk.
func (vs *Views) Recall() { vs.recall.Fire() }

// barriers is how a replica's last barriers went, as times since the node started.
type barriers struct{ passed, lagsUntil, sparedUntil, renewed atomic.Int64 }

func (vs *Views) barriersOf(s int) *barriers { return &vs.barriers[s] }

// ledElsewhere reports whether another node is known to lead a shard.
func (vs *Views) ledElsewhere(s int) bool {
	leader := vs.cluster.Locate(s).Leader
	return vs.cluster.Led(s) && leader != 0 && leader != vs.cluster.Node()
}

// Spared reports whether the readers of a shard's change log should go to another node that leads it, since this one is slow.
func (vs *Views) Spared(s int) bool {
	behind := int64(time.Since(vs.started)) < vs.barriersOf(s).sparedUntil.Load() || vs.cluster.Replicas().Stalled()
	return (behind || vs.cluster.Spared()) && vs.ledElsewhere(s)
}

// barrier waits until this replica has all that was committed before the call, or asks for the call to go to the leader.
func (vs *Views) barrier(ctx context.Context, s int) error { return vs.barrierAll(ctx, []int{s})[0] }

// barrierAll is one barrier for some shards, with an error or nil for each.
func (vs *Views) barrierAll(ctx context.Context, shards []int) []error {
	replicas, began := vs.cluster.Replicas(), time.Since(vs.started)
	errs, asked := make([]error, len(shards)), make([]int, 0, len(shards))
	for i, s := range shards {
		b := vs.barriersOf(s)
		if replicas.Stalled() {
			b.lagsUntil.Store(int64(began + laggingFor))
		}
		if int64(began) < b.lagsUntil.Load() && vs.ledElsewhere(s) {
			errs[i] = rpc.ErrRetry
		} else {
			asked = append(asked, s)
		}
	}
	outcomes := replicas.ConfirmAll(ctx, asked, func(s int, behind time.Duration) error {
		if now := time.Since(vs.started); (now-began >= barrierPatience || behind >= applyPatience) && vs.ledElsewhere(s) {
			if vs.barriersOf(s).lagsUntil.Store(int64(now + laggingFor)); behind >= applyPatience {
				vs.barriersOf(s).sparedUntil.Store(int64(now + sparedFor))
			}
			return rpc.ErrRetry
		}
		return nil
	})
	for i, s := range shards {
		if errs[i] != nil {
			continue
		}
		if errs[i], outcomes = outcomes[0], outcomes[1:]; errs[i] == nil {
			vs.barriersOf(s).passed.Store(int64(began))
		}
	}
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

// renewEarly passes the next barrier beside the reads of a busy shard's tail, so that no live change waits for it.
func (vs *Views) renewEarly(ctx context.Context, s int) {
	const early = barrierEvery / 4
	b := vs.barriersOf(s)
	if passed := b.passed.Load(); time.Since(vs.started)-time.Duration(passed) > barrierEvery-early && b.renewed.Swap(passed) != passed {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), early)
			defer cancel()
			_ = vs.barrier(ctx, s) // After a failure keepUp makes its own.
		}()
	}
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
// It asks recent first, unless that is nil, which says whether it knows without the store.
func (vs *Views) Await(ctx context.Context, s int, wait time.Duration, recent func() (found, known bool), read func(store.View) (found bool, err error)) error {
	var found bool
	look := func(v store.View) (err error) {
		found, err = read(v)
		return err
	}
	if err := vs.keepUp(ctx, s); err != nil {
		return err
	}
	vs.renewEarly(ctx, s)
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	for {
		changed := vs.cluster.Replicas().Changed(uint16(s))
		known := false
		if recent != nil && !vs.cluster.Closed(s) {
			found, known = recent()
		}
		if !known && vs.scrub.Committed(s, look) != nil {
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
