package hosts

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/hosts/limiter/permit"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	testShards = 4
	patience   = time.Minute

	getRepoPath   = "/xrpc/com.atproto.sync.getRepo"
	listReposPath = "/xrpc/com.atproto.sync.listRepos"
	listHostsPath = "/xrpc/com.atproto.sync.listHosts"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

// testCluster is some services, with shards in memory and a mirror that fetches
// each repo that is listed with a new rev.
type testCluster struct {
	t     *testing.T
	nodes []*Service

	mu      sync.Mutex
	shards  [testShards]testShard
	held    map[string]Listed
	fetched map[string]int
	ended   map[string]int // passes, by host
}

type testShard struct {
	c      *testCluster
	id     int
	leader *Service
	stop   func()
	rows   map[string][]byte
	wanted map[string]string // host, by DID
}

func startCluster(t *testing.T, nodes int, cfg Config) *testCluster {
	return startNodes(t, nodes, func(int) Config { return cfg })
}

func startNodes(t *testing.T, nodes int, config func(node int) Config) *testCluster {
	c := &testCluster{t: t, held: map[string]Listed{}, fetched: map[string]int{}, ended: map[string]int{}}
	for i := range c.shards {
		c.shards[i] = testShard{c: c, id: i, rows: map[string][]byte{}, wanted: map[string]string{}}
	}
	for node := range nodes {
		cfg := config(node)
		cfg.Relayed = func(context.Context, string, []Listed, bool, uint64) error { return nil }
		s := newService(cfg, c, c)
		s.add, s.force, s.report = route(c, (*owner).add), route(c, (*owner).force), route(c, (*owner).report)
		s.relay = route(c, (*owner).relayState)
		s.startIn(c)
		c.nodes = append(c.nodes, s)
		t.Cleanup(s.Close)
	}
	for i := range c.shards {
		c.lead(i, i%nodes)
		t.Cleanup(func() { c.shards[i].stop() })
	}
	return c
}

func exchange(o *owner, _ context.Context, req permit.TimedRequest) (permit.TimedReply, error) {
	return o.desk.ExchangeTimed(req), nil
}

// startIn starts a service that is its own only deputy.
func (s *Service) startIn(c *testCluster) {
	s.limiter.ToLeaders = permit.Timed(route(c, exchange).CallEach)
	s.deputies.add = func(uint64) func(context.Context, map[int][]finding) (struct{}, error) { return s.addAsDeputy }
	if s.deputies.force == nil {
		s.deputies.force = func(uint64) func(context.Context, int) (bool, error) { return s.forceAsDeputy }
	}
	s.start()
}

// lead moves a shard to a node.
func (c *testCluster) lead(id, node int) {
	sh := &c.shards[id]
	if sh.stop != nil {
		sh.stop()
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	c.mu.Lock()
	sh.leader = c.nodes[node]
	c.mu.Unlock()
	sh.stop = func() { cancel(); require.NoError(c.t, <-done) }
	go func() { done <- c.nodes[node].Lead(ctx, id, sh) }()
}

func (c *testCluster) eventually(what string, cond func() bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return cond()
	}, patience, 10*time.Millisecond, what)
}

func (*testCluster) Shards() int            { return testShards }
func (*testCluster) ShardOf(key string) int { return int(xxhash.Sum64String(key) % testShards) }
func (*testCluster) Committed() []string    { return nil }

func (c *testCluster) Ended(_ context.Context, host string, _ map[int]sweep.End) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended[host]++
	return nil
}

func (*testCluster) Recheck(context.Context, string) error               { return nil }
func (*testCluster) Count(context.Context, string, []int) (int64, error) { return 0, nil }

func (*testCluster) Held(context.Context, string, int, sweep.HeldQuery) ([]sweep.Held, error) {
	return nil, nil
}

func (c *testCluster) Listed(_ context.Context, host string, repos []Listed) (map[int]sweep.Shown, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range repos {
		if sh := &c.shards[c.ShardOf(r.DID)]; c.held[r.DID] != r {
			c.held[r.DID], sh.wanted[r.DID] = r, host
			sh.leader.Notify(sh.id, host, Backfill)
		}
	}
	return map[int]sweep.Shown{}, nil
}

func (*testShard) Confirm(ctx context.Context) error { return ctx.Err() }

func (sh *testShard) Rows(fn func(string, []byte)) error {
	sh.c.mu.Lock()
	defer sh.c.mu.Unlock()
	for key, value := range sh.rows {
		if value != nil {
			fn(key, value)
		}
	}
	return nil
}

func (sh *testShard) Save(_ context.Context, rows map[string][]byte) error {
	sh.c.mu.Lock()
	defer sh.c.mu.Unlock()
	maps.Copy(sh.rows, rows)
	return nil
}

func (sh *testShard) Keys() KeySupply { return KeysTrickle }

func (sh *testShard) WantedHosts(fn func(string, Class)) error {
	sh.c.mu.Lock()
	defer sh.c.mu.Unlock()
	for _, host := range sh.wanted {
		fn(host, Backfill)
	}
	return nil
}

func (sh *testShard) Wanted(host string, _ Class, after string, n int) (dids []string, _ error) {
	sh.c.mu.Lock()
	defer sh.c.mu.Unlock()
	for did, h := range sh.wanted {
		if h == host && did > after {
			dids = append(dids, did)
		}
	}
	slices.Sort(dids)
	return dids[:min(n, len(dids))], nil
}

func (sh *testShard) Work(ctx context.Context, host, did string, t *Turn) {
	c := sh.c
	c.mu.Lock()
	wanted := sh.wanted[did] == host
	c.mu.Unlock()
	if !wanted {
		return
	}
	body, err := t.GetRepo(ctx, did, 0)
	if err == nil {
		_, err = io.Copy(io.Discard, body)
		body.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		sh.leader.Notify(sh.id, host, t.Class())
		return
	}
	c.fetched[did]++
	delete(sh.wanted, did)
}

// testMethod routes calls as the cluster does, through CBOR.
type testMethod[Req, Resp any] struct {
	c  *testCluster
	fn func(*owner, context.Context, Req) (Resp, error)
}

func route[Req, Resp any](c *testCluster, fn func(*owner, context.Context, Req) (Resp, error)) testMethod[Req, Resp] {
	return testMethod[Req, Resp]{c, fn}
}

func overTheWire[T any](v T) (out T) {
	if err := cbor.Unmarshal(encodeRow(v), &out); err != nil {
		panic(err)
	}
	return out
}

func (m testMethod[Req, Resp]) Call(ctx context.Context, shard int, req Req) (resp Resp, err error) {
	for ; ctx.Err() == nil; syncx.Sleep(ctx, 5*time.Millisecond) {
		m.c.mu.Lock()
		leader := m.c.shards[shard].leader
		m.c.mu.Unlock()
		if leader == nil {
			continue
		}
		if resp, err = atOwner(leader, m.fn)(ctx, shard, overTheWire(req)); !errors.Is(err, rpc.ErrRetry) {
			return overTheWire(resp), err
		}
	}
	return resp, ctx.Err()
}

func (m testMethod[Req, Resp]) CallEach(ctx context.Context, reqs map[int]Req) (_ map[int]Resp, err error) {
	resps := map[int]Resp{}
	for shard, req := range reqs {
		if resps[shard], err = m.Call(ctx, shard, req); err != nil {
			return nil, err
		}
	}
	return resps, nil
}

func (m testMethod[Req, Resp]) CallAll(ctx context.Context, req Req) (resps []Resp, err error) {
	resps = make([]Resp, testShards)
	for shard := range resps {
		if resps[shard], err = m.Call(ctx, shard, req); err != nil {
			return nil, err
		}
	}
	return resps, nil
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}
