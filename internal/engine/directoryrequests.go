package engine

import (
	"context"
	"net/http"
	"time"

	"github.com/gorilla/websocket"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/machine"
	"github.com/larkfeed/atmirror/internal/syncx"
)

func (n *Node) newResolver() *identity.Resolver {
	r := identity.NewResolver(n.cfg.PLC, func(ctx context.Context, url string, urgent bool) (*http.Response, error) {
		if urgent {
			return n.hosts.Get(ctx, url, hosts.Repair)
		}
		return n.hosts.Get(ctx, url, hosts.Backfill)
	})
	r.Logger, r.Export, r.Dial, r.GetPage = n.cfg.Logger, n.cfg.PLCExport, n.dialDirectory, n.exportGetter()
	return r
}

// dialDirectory opens the export's stream.
func (n *Node) dialDirectory(ctx context.Context, url string) (*websocket.Conn, error) {
	dialer := machine.WebSocket{Dialer: websocket.Dialer{HandshakeTimeout: time.Minute}, Net: n.cfg.Net, UserAgent: n.hosts.UserAgent()}
	conn, _, err := dialer.Open(ctx, url) //nolint:bodyclose // Open has closed it.
	return conn, err
}

// exportGetter makes the requests of the export's one reader. After a gap every shard's commits wait for
// those, so they go on, at the pace of a poll, while the shard that keeps the directory's budget has no leader.
func (n *Node) exportGetter() identity.Get {
	var ownerless syncx.LongMutex
	var pausedUntil time.Time
	return func(ctx context.Context, url string, _ bool) (*http.Response, error) {
		if owner := n.hosts.OwnerOf(url); !n.isAbsent(owner) {
			asking, answered := n.whileLed(ctx, owner)
			resp, err := n.hosts.Get(asking, url, hosts.Backfill)
			if answered(); err == nil || asking.Err() == nil {
				return resp, err
			}
		}
		ownerless.Lock()
		defer ownerless.Unlock()
		if !syncx.Sleep(ctx, time.Until(pausedUntil)) {
			return nil, ctx.Err()
		}
		resp, pause, err := n.hosts.GetOwnerless(ctx, url)
		pausedUntil = time.Now().Add(pause)
		return resp, err
	}
}

// whileLed returns a context that ends with ctx, or if a shard is found to have no leader before stop is called.
func (n *Node) whileLed(ctx context.Context, s int) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	watching, stop := context.WithCancel(ctx)
	n.wg.Go(func() {
		for syncx.Sleep(watching, followerPoll*5) {
			if skipped, _ := deal(watching, n, n.calls.present, map[int]none{s: {}}); len(skipped) > 0 {
				cancel()
			}
		}
	})
	return ctx, stop
}
