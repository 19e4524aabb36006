package engine

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	usualIdentityCacheBytes = 4 << 30 // 51 million identities. It takes only what they need.
	identitiesHeadStart     = 4 * time.Second
)

func (n *Node) identitiesOf(s int) *store.IdentityCache {
	return syncx.LoadOrNew[store.IdentityCache](&n.identities, s)
}

// loadIdentities starts to read the identities into memory, and gives that a
// head start: once the node is catching up with the stream, a scan hardly gets a core.
func (n *Node) loadIdentities(ctx context.Context, shards int) {
	for s := range shards {
		n.identitiesOf(s).SetSize(n.cfg.IdentityCacheBytes / int64(shards))
	}
	ctx, loaded := context.WithTimeout(ctx, identitiesHeadStart)
	n.wg.Go(func() {
		n.readAhead(shards, max(4, runtime.GOMAXPROCS(0)), func(s int, stopped func() bool) error {
			return n.identitiesOf(s).Load(n.local(s), stopped)
		})
		loaded()
		n.readAhead(shards, 1, func(s int, stopped func() bool) error { return n.local(s).Warm(stopped) })
	})
	<-ctx.Done()
}

// readAhead scans some shards at a time, until the node stops.
func (n *Node) readAhead(shards, atOnce int, scan func(s int, stopped func() bool) error) {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for s := range shards {
		g.Go(func() error { return scan(s, func() bool { return n.ctx.Err() != nil }) })
	}
	if err := g.Wait(); err != nil {
		n.cfg.Logger.Warn("could not read the repos' identities and states ahead", "err", err)
	}
}
