package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	lookupBatch   = 1000
	lookupClients = 8 // a node
	lookupRetry   = 20 * time.Millisecond
	// lookupStride is prime, so a batch repeats no account, and large, so it has no neighbours.
	lookupStride = 1_000_003
)

// lookups asks the first Count nodes, or all, at once for the identities of random accounts.
// It records the slowest one's rate in the last fifth of the step.
func (r *run) lookups(ctx context.Context, s Step) error {
	end := time.Now().Add(s.For.D())
	measured := s.For.D() / 5
	asked := len(r.members())
	if s.Count > 0 {
		asked = min(asked, s.Count)
	}
	answered := make([]atomic.Int64, asked)
	batch := min(lookupBatch, r.net.NumRepos())
	client := func(ctx context.Context, n member, rng *rand.Rand) error {
		// Judging a reply costs more than giving it, and this one machine asks all the nodes.
		// So the replies that count are judged when the step is over.
		var replies [][]byte
		for more := true; more; {
			reply, err := r.askIdentities(ctx, n, rng.IntN(r.net.NumRepos()), batch)
			if err == nil {
				replies = append(replies, reply)
			} else if !s.Starting || !syncx.Sleep(ctx, lookupRetry) {
				return fmt.Errorf("%s: %w", n, err)
			}
			left := time.Until(end)
			if more = left > 0; more && left < measured && err == nil {
				answered[n.Index].Add(int64(batch))
				continue
			}
			for _, reply := range replies {
				if err := r.judgeIdentities(reply, batch); err != nil {
					return fmt.Errorf("%s %w", n, err)
				}
			}
			replies = nil
		}
		return nil
	}
	if s.Starting {
		first := make(chan time.Duration, 1)
		go func() { first <- r.untilNextCommit(ctx, end) }()
		defer func() { r.figures.Raise("first_commit_s", (<-first).Seconds()) }()
	}
	err := r.each(ctx, func(ctx context.Context, n member) error {
		if n.Index >= asked {
			return nil
		}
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

// untilNextCommit is the time from the nodes' start until the timing consumer gets a commit, or else until end.
func (r *run) untilNextCommit(ctx context.Context, end time.Time) time.Duration {
	for before := r.lag.Totals().Commits; r.lag.Totals().Commits == before && time.Now().Before(end) && syncx.Sleep(ctx, lookupRetry); {
	}
	return time.Since(r.restarted)
}

func (r *run) askIdentities(ctx context.Context, n member, start, count int) ([]byte, error) {
	dids := make([]string, count)
	for i := range dids {
		dids[i] = r.net.Repo((start + i*lookupStride) % r.net.NumRepos()).DID()
	}
	body, err := r.client.Open(ctx, n.URL+"/v1/identities", map[string][]string{"dids": dids})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func (r *run) judgeIdentities(text []byte, count int) error {
	var reply struct {
		Identities []struct{ DID, Key, Host string }
	}
	if err := json.Unmarshal(text, &reply); err != nil {
		return fmt.Errorf("gives no identities: %w", err)
	} else if len(reply.Identities) != count {
		return fmt.Errorf("knows %d of %d identities", len(reply.Identities), count)
	}
	hosts := r.net.Hosts()
	for _, id := range reply.Identities {
		repo, ok := r.net.Lookup(id.DID)
		if !ok || id.Key == "" || id.Host != hosts[repo.State().Host].URL && len(repo.History(0)) == 0 {
			return fmt.Errorf("gives a wrong identity: %+v", id)
		}
	}
	return nil
}
