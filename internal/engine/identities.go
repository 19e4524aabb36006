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

// Identity is the key and host that the mirror holds for a DID.
type Identity struct {
	DID  string `json:"did"`
	Key  string `json:"key"` // a multikey
	Host string `json:"host"`
}

func identityOf(did string, id store.Identity) Identity {
	if id.Key == "" {
		return Identity{}
	}
	return Identity{did, id.Key, id.Host}
}

// Identities returns what a replica's disk holds for each DID, or the zero
// Identity. It asks nobody else, and may be a moment out of date.
func (n *Node) Identities(ctx context.Context, dids []string) ([]Identity, error) {
	n.env.Pacer.FavourReaders(len(dids))
	ids := make([]Identity, len(dids))
	// What is in memory is answered on this goroutine. On a busy node, one for
	// each shard would wait far longer for a core than it needs it.
	picks := make([][]int, n.Shards())
	for i, did := range dids {
		s := n.cluster.ShardOf(did)
		if picks[s] == nil {
			picks[s] = make([]int, 0, 1+2*len(dids)/len(picks))
		}
		picks[s] = append(picks[s], i)
	}
	for s := range picks {
		if picks[s] != nil && n.cluster.HasReady(s) {
			n.identitiesOf(s).GetEach(dids, picks[s], func(i int, id store.Identity) { ids[i] = identityOf(dids[i], id) })
		}
	}
	var missing []int
	for i := range ids {
		if ids[i].DID == "" {
			missing = append(missing, i)
		}
	}
	rest := make([]string, len(missing))
	for j, i := range missing {
		rest[j] = dids[i]
	}
	read, err := gather(ctx, n, n.calls.identities.CallEach, rest, same, same)
	if err != nil {
		return nil, err
	}
	for j, i := range missing {
		ids[i] = read[j]
	}
	return ids, nil
}

func (n *Node) readIdentities(_ context.Context, s int, dids []string) (ids []Identity, err error) {
	cache := n.identitiesOf(s)
	mark := cache.Mark()
	err = n.committed(s, func(v store.View) (err error) {
		ids, err = mapErr(dids, func(did string) (Identity, error) {
			id, err := cache.Read(v, mark, did)
			return identityOf(did, id), err
		})
		return err
	})
	return ids, err
}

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
