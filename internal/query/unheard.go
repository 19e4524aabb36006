package query

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// Only a node that asks a relay about accounts learns that it is mute. It tells all nodes each unheardEvery, and they mark their answers for unheardFor.
const unheardEvery, unheardFor = time.Second, 15 * time.Second

// unheard knows whether some relay may have taken down accounts that are served.
type unheard struct {
	tell *rpc.NodeMethod[none, none]
	told atomic.Pointer[time.Time]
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

// WatchRelays has the cluster's answers marked while this node finds some relays mute. It returns once ctx has ended.
func (q *Service) WatchRelays(ctx context.Context, mute func() []string) {
	for u := &q.gate.unheard; syncx.Sleep(ctx, unheardEvery); {
		if len(mute()) == 0 {
			continue
		} else if u.told.Store(new(time.Now())); q.cluster.ActiveVersion() >= version.Seventh {
			telling, cancel := context.WithTimeout(ctx, unheardFor/3)
			u.tell.CallNodes(telling, none{})
			cancel()
		}
	}
}
