package query

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// Only a node that asks a relay about accounts learns that it is mute. It tells all nodes each unheardEvery, and they mark their answers for unheardFor.
const unheardEvery, unheardFor = time.Second, 15 * time.Second

// unheard knows whether some relay may have taken down accounts that are served.
type unheard struct {
	tell *rpc.NodeMethod[none, none]
	told atomic.Pointer[time.Time]
	// stored stands in until a node would have been told that has just begun to answer, or whose word has lapsed. It may have been away.
	stored      func() bool
	firstAnswer atomic.Pointer[time.Time]
}

func (u *unheard) note(context.Context, none) (none, error) {
	u.told.Store(new(time.Now()))
	return none{}, nil
}

func (u *unheard) gaps() Gaps {
	if told := u.told.Load(); told != nil && time.Since(*told) < unheardFor {
		return gapTakedowns
	}
	return 0
}

// gapsOfAnswer is gaps for a read that has just had its answer.
func (u *unheard) gapsOfAnswer() Gaps {
	if gaps := u.gaps(); gaps != 0 {
		return gaps
	}
	first := u.firstAnswer.Load()
	if told := u.told.Load(); first == nil || told != nil && told.After(*first) {
		first = new(time.Now())
		u.firstAnswer.Store(first)
	}
	if u.stored != nil && time.Since(*first) < 3*unheardEvery && u.stored() {
		return gapTakedowns
	}
	return u.gaps()
}

// holdsUnheard reports whether one of this node's replicas has yet to ask all that a relay has failed to answer.
func (q *Service) holdsUnheard() (found bool) {
	for s := 0; s < q.cluster.Shards() && !found; s++ {
		_ = q.scrub.Committed(s, func(v store.View) error { // One that it lacks has no say.
			reviews, err := v.Reviews()
			for _, r := range reviews.ByRelay {
				found = found || r.Unheard
			}
			return err
		})
	}
	return found
}

// WatchRelays has the cluster's answers marked while this node lacks some relay's takedowns. It returns once ctx has ended.
func (q *Service) WatchRelays(ctx context.Context, lacks func() bool) {
	for u := &q.gate.unheard; syncx.Sleep(ctx, unheardEvery); {
		if !lacks() {
			continue
		} else if u.told.Store(new(time.Now())); q.cluster.ActiveVersion() >= version.Seventh {
			telling, cancel := context.WithTimeout(ctx, unheardFor/3)
			u.tell.CallNodes(telling, none{})
			cancel()
		}
	}
}
