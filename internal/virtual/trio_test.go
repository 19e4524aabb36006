package virtual

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

// trio is three nodes, their world and a client, for a run that has no scenario.
type trio struct {
	t      *testing.T
	world  *sim.Network
	nodes  *cluster
	client *check.Client
}

func startTrio(ctx context.Context, t *testing.T, p Plan, cfg sim.Config) *trio {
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
	for range 3 {
		r.nodes.add()
	}
	for _, n := range r.nodes.nodes {
		require.NoError(t, n.Start())
	}
	return r
}

func (r *trio) call(ctx context.Context, node int, path string, in, out any) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	return r.client.Call(ctx, r.nodes.URLs()[node%3]+path, in, out)
}
