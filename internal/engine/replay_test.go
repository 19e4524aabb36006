package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/sim"
)

// heldReplay loads a network, and adds a consumer whose snapshots wait for
// resume. Each repo is sent on begun before that.
func heldReplay(t *testing.T, network sim.Config) (w *world, begun chan string, resume chan struct{}) {
	begun, resume = make(chan string, 10*network.Repos.Count), make(chan struct{})
	w = newWorld(t, network, func(c *Config) {
		c.Shards = 1
		c.NewConsumer = func([]byte) (app.App, error) {
			return app.Func(func(ctx context.Context, c *app.Change, _ *app.Batch) error {
				if c.Kind == app.Snapshot {
					begun <- c.DID
					select {
					case <-resume:
					case <-ctx.Done():
					}
				}
				return ctx.Err()
			}), nil
		}
	})
	w.converge()
	require.NoError(t, w.node.AddConsumer(t.Context(), "new", nil))
	<-begun
	return w, begun, resume
}

func TestANewConsumerGetsBusyReposFirst(t *testing.T) {
	const repos = 300
	w, begun, resume := heldReplay(t, sim.Config{Seed: 71, Repos: sim.ReposConfig{Count: repos, MaxRecords: 10, Active: 1, ActiveRecords: 10}})
	last := slices.MaxFunc(w.repos(), func(a, b sim.Repo) int { return cmp.Compare(a.DID(), b.DID()) })
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(last.Index)}))
	w.converge(last)
	// They are let through one at a time, so that none overtakes by being quicker.
	before := 1
	for resume <- struct{}{}; <-begun != last.DID(); resume <- struct{}{} {
		before++
		time.Sleep(20 * time.Millisecond)
	}
	close(resume)
	require.Less(t, before, repos*9/10)
	w.awaitConsumers()
	require.Len(t, begun, repos-before-1, "each repo comes once")
}

func TestAFetchOutwaitsAReplay(t *testing.T) {
	w, _, resume := heldReplay(t, small(72, 1))
	require.NoError(t, w.node.Resync(t.Context(), w.net.Repo(0).DID()))
	w.eventually(func() error {
		if w.net.Stats().Exports < 2 {
			return errors.New("the host has not been asked")
		}
		return nil
	})
	time.Sleep(200 * time.Millisecond) // If that is too short for them to meet, the test only proves less.
	require.Zero(t, w.node.Stats().Failures)
	close(resume)
	w.awaitConsumers()
	w.audit()
}

func TestASlowConsumerDoesNotKeepBusyReposFromANewOne(t *testing.T) {
	const repos = 300
	w := newWorld(t, sim.Config{Seed: 73, Repos: sim.ReposConfig{Count: repos, MaxRecords: 10, Active: 1, ActiveRecords: 10}}, func(c *Config) {
		c.Shards, c.LogLimits = 1, shard.LogLimits{Retain: 1 << 20, Pause: 2 << 10, Lapse: 1 << 30, LapseAfter: time.Hour}
	})
	w.converge()
	require.NoError(t, w.node.AddConsumer(t.Context(), "slow", nil))
	w.eventually(func() error {
		if w.node.Stats().Paused != "consumer slow is behind" {
			return errors.New("the replay is not held yet")
		}
		return nil
	})
	require.NoError(t, w.node.AddConsumer(t.Context(), "new", nil))
	last := slices.MaxFunc(w.repos(), func(a, b sim.Repo) int { return cmp.Compare(a.DID(), b.DID()) })
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(last.Index)}))
	w.eventually(func() error {
		if w.consume("new")[last.DID()] == nil {
			return errors.New("the busy repo has not come")
		}
		return nil
	})
	require.Less(t, len(w.consume("new")), repos/2, "the others still wait")
}
