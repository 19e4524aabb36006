package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

const (
	lookupBatch   = 1000
	lookupClients = 8 // a node
	// lookupStride is prime, so a batch repeats no account, and large, so it has no neighbours.
	lookupStride = 1_000_003
)

// lookups asks every node at once for the identities of random accounts, and
// records the slowest node's rate in the last fifth of the step.
func (r *run) lookups(ctx context.Context, s Step) error {
	end := time.Now().Add(s.For.D())
	measured := s.For.D() / 5
	answered := make([]atomic.Int64, len(r.nodes.Nodes()))
	hosts := r.net.Hosts()
	client := func(ctx context.Context, n *nodes.Node, rng *rand.Rand) error {
		for first := true; first || time.Now().Before(end); first = false {
			var query struct {
				DIDs []string `json:"dids"`
			}
			for start, i := rng.IntN(r.net.NumRepos()), 0; i < min(lookupBatch, r.net.NumRepos()); i++ {
				query.DIDs = append(query.DIDs, r.net.Repo((start+i*lookupStride)%r.net.NumRepos()).DID())
			}
			var reply struct {
				Identities []struct{ DID, Key, Host string }
			}
			if err := r.client.Call(ctx, n.URL+"/v1/identities", query, &reply); err != nil {
				return fmt.Errorf("%s: %w", n, err)
			}
			if len(reply.Identities) != len(query.DIDs) {
				return fmt.Errorf("%s knows %d of %d identities", n, len(reply.Identities), len(query.DIDs))
			}
			for _, id := range reply.Identities {
				repo, ok := r.net.Lookup(id.DID)
				if !ok || id.Key == "" || id.Host != hosts[repo.State().Host].URL && len(repo.History(0)) == 0 {
					return fmt.Errorf("%s gives a wrong identity: %+v", n, id)
				}
			}
			if left := time.Until(end); left >= 0 && left < measured {
				answered[n.Index].Add(int64(len(query.DIDs)))
			}
		}
		return nil
	}
	err := r.nodes.Each(ctx, func(ctx context.Context, n *nodes.Node) error {
		g, ctx := errgroup.WithContext(ctx)
		for i := range lookupClients {
			g.Go(func() error { return client(ctx, n, rand.New(rand.NewPCG(r.Seed, uint64(n.Index*lookupClients+i)))) })
		}
		return g.Wait()
	})
	for i := range answered {
		r.figures.Lower("identity_lookups_per_s", float64(answered[i].Load())/measured.Seconds())
	}
	return err
}
