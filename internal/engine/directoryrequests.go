package engine

import (
	"context"
	"net/http"
	"sync/atomic"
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

func (n *Node) hostsOf(ctx context.Context, did string) (now string, history []string, _ error) {
	ops, err := n.resolver.Operations(ctx, did, false)
	if err == nil && len(ops) == 0 {
		doc, _ := n.resolver.Resolve(ctx, did, false) // A failure names no host.
		now = doc.Host
	}
	for _, op := range ops {
		if history = append(history, op.Host); !op.Nullified {
			now = op.Host
		}
	}
	return now, history, err
}

// dialDirectory opens the export's stream.
func (n *Node) dialDirectory(ctx context.Context, url string) (*websocket.Conn, error) {
	dialer := machine.WebSocket{Dialer: websocket.Dialer{HandshakeTimeout: time.Minute}, Net: n.cfg.Net, UserAgent: n.hosts.UserAgent()}
	conn, _, err := dialer.Open(ctx, url) //nolint:bodyclose // Open has closed it.
	return conn, err
}

// exportGetter makes the requests of the export's one reader. After a gap every shard's commits wait for
// those, so they go on, at the pace of a poll, while neither a leader nor a deputy keeps the directory's budget.
func (n *Node) exportGetter() identity.Get {
	const deputyWithin = 5 * time.Second
	var ownerless syncx.LongMutex
	var pausedUntil, ownerlessSince atomic.Pointer[time.Time]
	pausedUntil.Store(new(time.Time))
	return func(ctx context.Context, url string, _ bool) (*http.Response, error) {
		for owner := n.hosts.OwnerOf(url); ctx.Err() == nil; syncx.Sleep(ctx, deputyWithin/50) {
			if !n.isAbsent(owner) || n.hosts.HasDeputy(owner) {
				ownerlessSince.Store(nil)
				asking, answered := n.whileLed(ctx, owner)
				resp, err := n.hosts.Get(asking, url, hosts.Backfill)
				if pause := hosts.PauseAskedBy(resp); pause > 0 {
					pausedUntil.Store(new(time.Now().Add(pause)))
				}
				if answered(); err == nil || asking.Err() == nil {
					return resp, err
				}
			} else if since := ownerlessSince.Load(); since == nil {
				ownerlessSince.Store(new(time.Now()))
			} else if time.Since(*since) >= deputyWithin {
				break
			}
		}
		ownerless.Lock()
		defer ownerless.Unlock()
		if !syncx.Sleep(ctx, time.Until(*pausedUntil.Load())) {
			return nil, ctx.Err()
		}
		resp, pause, err := n.hosts.GetOwnerless(ctx, url)
		pausedUntil.Store(new(time.Now().Add(pause)))
		return resp, err
	}
}

// whileLed returns a context that ends with ctx, or if a shard is found to have neither leader nor deputy before stop is called.
func (n *Node) whileLed(ctx context.Context, s int) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	watching, stop := context.WithCancel(ctx)
	n.wg.Go(func() {
		for syncx.Sleep(watching, followerPoll*5) {
			if skipped, _ := deal(watching, n, n.calls.present, map[int]none{s: {}}); len(skipped) > 0 && !n.hosts.HasDeputy(s) {
				cancel()
			}
		}
	})
	return ctx, stop
}
