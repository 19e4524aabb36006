package engine

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/store/identitycache"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const usualIdentityCacheBytes = 4 << 30 // 51 million identities. It takes only what they need.

func (n *Node) identitiesOf(s int) *identitycache.Cache {
	return syncx.LoadOrNew[identitycache.Cache](&n.identities, s)
}

// loadIdentities starts to read the identities into memory. The node's start does not wait for that.
func (n *Node) loadIdentities(shards int) {
	for s := range shards {
		n.identitiesOf(s).SetSize(n.cfg.IdentityCacheBytes / int64(shards))
		n.identitiesOf(s).ExpectLoad()
	}
	n.wg.Go(func() {
		var g errgroup.Group
		g.SetLimit(max(4, runtime.GOMAXPROCS(0)))
		for s := range shards {
			g.Go(func() error { return n.identitiesOf(s).Load(n.local(s), func() bool { return n.ctx.Err() != nil }) })
		}
		if err := g.Wait(); err != nil {
			n.cfg.Logger.Warn("could not read the repos' identities ahead", "err", err)
		}
	})
}
