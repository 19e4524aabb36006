package virtual

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

// trio is a plan's nodes, as a rule three, their world and a client, for a run that has no scenario.
type trio struct {
	t      *testing.T
	world  *sim.Network
	nodes  *cluster
	client *check.Client
}

func startTrio(ctx context.Context, t *testing.T, p Plan, cfg sim.Config, before ...func(*trio)) *trio {
	network := p.network()
	servers, clients := network.Process(worldMachine), network.Process(clientMachine)
	cfg.Listen = servers.Listen
	world, err := sim.Start(ctx, cfg)
	require.NoError(t, err)
	r := &trio{t: t, world: world}
	r.nodes = &cluster{plan: p, net: network, world: world, logDir: *childDir, crashed: func(err error) { t.Error(err) }, relays: world.RelayURLs()}
	r.client = check.NewClientOn(func(ctx context.Context, _, address string) (net.Conn, error) {
		return clients.Dial(ctx, new(net.Dialer), address)
	}, r.nodes.URLs, "")
	context.AfterFunc(ctx, func() {
		r.nodes.Close()
		r.client.Close()
		world.Close()
		servers.End()
		clients.End()
	})
	for range p.Scenario.Cluster.Nodes {
		r.nodes.add()
	}
	for _, fn := range before {
		fn(r)
	}
	for _, n := range r.nodes.nodes {
		require.NoError(t, n.Start())
	}
	return r
}

func (r *trio) call(ctx context.Context, node int, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	urls := r.nodes.URLs()
	return r.client.Call(ctx, urls[node%len(urls)]+path, in, out)
}

const active = "active"

// differs says how the mirror's state of a repo is not the truth.
func (r *trio) differs(ctx context.Context, repo sim.Repo) error {
	var held struct {
		Rev    string
		Active bool
	}
	truth := repo.State()
	if err := r.call(ctx, 0, "/v1/repos/"+url.PathEscape(repo.DID()), nil, &held); err != nil {
		return fmt.Errorf("repo %d: %w", repo.Index, err)
	} else if held.Active != (truth.Status == active) || held.Active && held.Rev != truth.Rev.String() {
		return fmt.Errorf("repo %d %s is held as %+v, and is %+v", repo.Index, repo.DID(), held, truth)
	}
	return nil
}

// awaitTruth fails unless the repos all match their hosts in time.
func (r *trio) awaitTruth(ctx context.Context, patience time.Duration, repos []sim.Repo, when string) {
	deadline := time.Now().Add(patience)
	for _, repo := range repos {
		for err := r.differs(ctx, repo); err != nil; err = r.differs(ctx, repo) {
			require.True(r.t, time.Now().Before(deadline) && syncx.Sleep(ctx, time.Second), "BROKEN: %s after %s: %v", patience, when, err)
		}
	}
}

func (r *trio) inject(f sim.Fault, repo sim.Repo) {
	f.Repo = strconv.Itoa(repo.Index)
	require.NoError(r.t, r.world.Inject(f))
}

func (r *trio) repos() (all []sim.Repo) {
	for i := range r.world.NumRepos() {
		all = append(all, r.world.Repo(i))
	}
	return all
}
