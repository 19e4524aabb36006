package virtual

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
	"github.com/larkfeed/atmirror/sim/scenario"
)

const likes, posts, follows = "app.bsky.feed.like", "app.bsky.feed.post", "app.bsky.graph.follow"

func TestCollectionSeeds(t *testing.T) { playSeeds(t, "TestCollectionsChild", (defaultSeeds()+2)/3) }

// TestCollectionsChild changes a cluster's collections again and again, while nodes crash and accounts come and go.
func TestCollectionsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d := dice{rand.New(rand.NewPCG(*from, 1))}
		r := startChangingRun(ctx, t, d)
		for range 3 + d.IntN(5) {
			r.setCollections(ctx, oneOf(d, "*", posts, likes, "app.bsky.feed.*", "app.bsky.graph.*,"+posts, "app.test.none"))
			for range d.IntN(3) {
				time.Sleep(d.upTo(oneOf(d, 300*milli, 3*second)).D())
				r.upset(ctx, d)
			}
			time.Sleep(d.upTo(oneOf(d, 100*milli, 5*second)).D())
		}
		r.stopTraffic()
		require.EventuallyWithT(t, func(c *assert.CollectT) { r.compare(ctx, c) }, 15*time.Minute, 2*time.Second)
	})
}

type changingRun struct {
	*trio
	stopTraffic func()
	kept        collections.Filter
	consumers   []*holdings
}

func startChangingRun(ctx context.Context, t *testing.T, d dice) *changingRun {
	p := Plan{Machines: d.machines(), Scenario: scenario.Scenario{Seed: *from, Cluster: scenario.Cluster{App: "larkfeed", Nodes: 3, Shards: oneOf(d, 1, 4)}}}
	cfg := sim.Config{
		Seed: *from, Hosts: []sim.HostGroup{{Count: 2, Latency: oneOf(d, 0, 300*milli), Tear: d.oneIn(2)}},
		Repos:   sim.ReposConfig{Count: 40, MedianRecords: 8, MaxRecords: 100, Active: 8, ActiveRecords: 30, BigRecords: oneOf(d, 0, 0, 4000)},
		Traffic: []sim.Phase{{Rate: 15, For: 30 * minute}},
	}
	for _, kind := range []string{"drop", "rewrite", "create", "export-cut", "export-stale", "rotate-key"} {
		cfg.Faults = append(cfg.Faults, sim.Fault{Kind: kind, At: d.upTo(10 * second), Every: 3*second + d.upTo(10*second)})
	}
	for _, kind := range []string{"deactivate", "takedown", "delete", "host-down"} {
		cfg.Faults = append(cfg.Faults, sim.Fault{Kind: kind, At: d.upTo(10 * second), Every: 8 * second, For: d.upTo(6 * second)})
	}
	cfg.Faults = append(cfg.Faults, sim.Fault{Kind: "takedown", At: d.upTo(10 * second), Repo: "idle"})
	r := &changingRun{trio: startTrio(ctx, t, p, cfg)}
	var playing context.Context
	playing, r.stopTraffic = context.WithCancel(ctx)
	go func() { _ = r.world.Play(playing) }()
	go r.readRecords(ctx, dice{rand.New(rand.NewPCG(*from, 2))})
	r.follow(ctx)
	time.Sleep(d.upTo(8 * second).D())
	return r
}

func (r *changingRun) setCollections(ctx context.Context, list string) {
	r.t.Log(time.Now().Format(time.StampMilli), "keep", list)
	patterns := strings.Split(list, ",")
	for node := 0; r.call(ctx, node, "/v1/collections", map[string]any{"collections": patterns}, nil) != nil; node++ {
		require.True(r.t, syncx.Sleep(ctx, time.Second))
	}
	r.kept, _ = collections.Parse(patterns)
}

// upset restarts some nodes, which keep their first setting, or adds a consumer.
func (r *changingRun) upset(ctx context.Context, d dice) {
	one := d.IntN(3)
	victims := oneOf(d, nil, r.nodes.nodes, r.nodes.nodes[one:one+1], r.nodes.nodes[one:one+1])
	r.t.Log(time.Now().Format(time.StampMilli), "restart", victims)
	if victims == nil {
		r.follow(ctx)
	}
	for _, n := range victims {
		require.NoError(r.t, oneOf(d, n.Kill, n.CutPower, n.Stop)())
	}
	time.Sleep(d.upTo(4 * second).D())
	for _, n := range victims {
		require.NoError(r.t, n.Start(oneOf(d, "", "", "", upgradeEnv)))
	}
}

// readRecords asks for records that have always existed. Any answer will do, except that there is none.
func (r *changingRun) readRecords(ctx context.Context, d dice) {
	for syncx.Sleep(ctx, 100*time.Millisecond) {
		repo := r.world.Repo(d.IntN(40))
		base, _ := repo.Base()
		ops, _ := repo.Diff(0, base)
		if len(ops) == 0 {
			continue
		}
		collection, rkey, _ := strings.Cut(oneOf(d, ops...).Path, "/")
		query := url.Values{"repo": {repo.DID()}, "collection": {collection}, "rkey": {rkey}}
		err := r.call(ctx, d.IntN(3), "/xrpc/com.atproto.repo.getRecord?"+query.Encode(), nil, nil)
		if refusal, ok := errors.AsType[*check.StatusError](err); ok && len(repo.History(0)) == 0 {
			assert.NotEqual(r.t, "RecordNotFound", refusal.Name, query)
		}
	}
}

// holdings is a consumer's copy, on which every op must follow exactly.
type holdings struct {
	mu   sync.Mutex
	revs map[string]string
	cids map[string]map[string]string // by DID and path
}

func (r *changingRun) follow(ctx context.Context) {
	h := &holdings{revs: map[string]string{}, cids: map[string]map[string]string{}}
	r.consumers = append(r.consumers, h)
	consumer := &check.Consumer{Name: fmt.Sprint("c", len(r.consumers)), Detail: check.Full, Client: r.client, Fail: func(err error) { r.t.Error(err) }}
	consumer.Deliver = func(changes []check.Change) {
		h.mu.Lock()
		defer h.mu.Unlock()
		for _, c := range changes {
			if c.Kind == check.KindStatus || c.Kind == check.KindIdentity {
				continue
			}
			assert.Equal(r.t, h.revs[c.DID], c.Since, "%s %s", c.DID, &c)
			if h.revs[c.DID] = c.Rev; c.Since == "" {
				h.cids[c.DID] = map[string]string{}
			}
			held := h.cids[c.DID]
			for _, op := range c.Ops {
				assert.Equal(r.t, held[op.Path], op.Prev, "%s %s: %s %s", c.DID, &c, op.Action, op.Path)
				assert.True(r.t, op.CID != "" == (op.Record != nil) && op.Prev != "" == (op.Old != nil), "%s %s: %+v", c.DID, &c, op)
				if held[op.Path] = op.CID; op.CID == "" {
					delete(held, op.Path)
				}
			}
			if c.Kind == check.KindPurge {
				assert.Empty(r.t, held)
				delete(h.revs, c.DID)
			}
		}
	}
	go consumer.Run(ctx, 0)
}

// compare wants the change to be over, and the consumers and Larkfeed to have just the kept records.
func (r *changingRun) compare(ctx context.Context, c *assert.CollectT) {
	var progress struct{ Changing bool }
	require.NoError(c, r.call(ctx, 0, "/v1/collections", nil, &progress))
	require.False(c, progress.Changing)
	counts := map[string]int64{likes: 0, posts: 0, follows: 0}
	for i := range r.world.NumRepos() {
		repo := r.world.Repo(i)
		state, want := repo.State(), map[string]string{}
		ops, _ := repo.Diff(0, state.Rev)
		for _, op := range ops {
			if collection, _, _ := strings.Cut(op.Path, "/"); state.Status == sim.StatusActive && r.kept.Match(collection) {
				want[op.Path] = op.CID.String()
				counts[collection]++
			}
		}
		for _, h := range r.consumers {
			h.mu.Lock()
			have := map[string]string{}
			maps.Copy(have, h.cids[repo.DID()])
			h.mu.Unlock()
			if state.Status != sim.StatusActive { // It may be behind, or lack records.
				maps.DeleteFunc(have, func(path, _ string) bool { return r.kept.Match(path[:strings.Index(path, "/")]) })
			}
			require.Equal(c, want, have, repo.DID())
		}
	}
	var reply struct{ Collections map[string]int64 }
	require.NoError(c, r.call(ctx, 1, "/larkfeed/counts", map[string]any{"collections": slices.Collect(maps.Keys(counts))}, &reply))
	require.Equal(c, counts, reply.Collections)
}
