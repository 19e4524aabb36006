package cluster

import (
	"context"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
)

// BeforeJoining has an empty node vet what a member tells it, and fail to start rather than join. A node that gives up
// only afterwards stays a member, for which restarts wait. If the member cannot tell, the node joins. Call it once, before Start.
func BeforeJoining[Facts any](c *Cluster, name string, tell func(context.Context) Facts, vet func(Facts) error) {
	rpc.HandleAny(c.calls, name, func(ctx context.Context, _ peer.Header, _ struct{}) (facts Facts, err error) {
		if err := c.await(ctx); err != nil {
			return facts, err
		} else if c.Restoring() {
			return facts, errRestoring
		}
		return tell(ctx), nil
	})
	c.vetJoin = func(ctx context.Context, member string) error {
		ctx, cancel := context.WithTimeout(ctx, 2*joinTimeout)
		defer cancel()
		var facts Facts
		if told := c.calls.InvokeAt(ctx, member, c.header(0), name, struct{}{}, &facts) == nil; !told {
			return nil
		}
		c.vetJoin = nil
		return vet(facts)
	}
}
