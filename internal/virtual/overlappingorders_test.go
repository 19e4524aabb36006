package virtual

import (
	"context"
	"maps"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/sim"
)

func TestOverlappingOrderSeeds(t *testing.T) { playSeeds(t, "TestOverlappingOrdersChild", 3) }

// TestOverlappingOrdersChild hides, shows, purges and narrows all at once, under a consumer and an app that want only active accounts.
func TestOverlappingOrdersChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		d := dice{rand.New(rand.NewPCG(*from, 71))}
		a.cfg.Shards, a.cfg.Apps[0].ActiveOnly = 2, true
		a.cfg.Apps[0].App = app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
			time.Sleep(3 * time.Millisecond) // So a change of collections lasts.
			return hoard(ctx, c, b)
		})
		a.found("")
		a.awaitServed(a.allDIDs()...)
		n, held := a.nodes[0], a.holdActiveRecords()
		info, err := n.Repo(a.ctx, a.did(0)[0])
		require.NoError(a.t, err)
		host := []string{info.Host}
		for round := range 8 {
			hides, kept := round%2 == 0, oneOf(d, posts, likes)
			orders := []func() error{
				func() error { return n.HideHosts(a.ctx, host, hides) },
				func() error {
					return n.SetCollections(a.ctx, pick(hides, []string{kept}, []string{"*"}))
				},
			}
			for range d.IntN(6) {
				i := d.IntN(a.world.NumRepos())
				order := oneOf(d, n.Hide, n.Unhide, n.Untrack, n.Track, n.Track, func(context.Context, []string) error {
					return a.world.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(i)})
				})
				orders = append(orders, func() error { return order(a.ctx, a.did(i)) })
			}
			if d.oneIn(3) {
				orders[0], orders[1] = orders[1], orders[0]
			}
			var wg sync.WaitGroup
			for _, order := range orders {
				wait := d.upTo(oneOf(d, 5*milli, 20*milli)).D()
				wg.Go(func() { time.Sleep(wait); assert.NoError(a.t, order()) })
			}
			wg.Wait()
			time.Sleep(d.upTo(oneOf(d, 100*milli, 30*second)).D())
		}
		time.Sleep(time.Minute)
		a.within(10*time.Minute, "the agreement of the consumer and the app with the mirror", func() bool {
			var records int64
			for _, did := range a.allDIDs() {
				want := 0
				if info, err := n.Repo(a.ctx, did); err == nil && a.isServed(did) {
					want = int(info.Records)
				}
				if records += int64(want); len(held(did)) != want {
					return false
				}
			}
			return a.firstCount(time.Minute) == records
		})
	})
}

// holdActiveRecords runs a consumer on whose copy every op must follow exactly, and which must hold nothing of a hidden account.
func (a *archived) holdActiveRecords() (held func(did string) map[string]atp.CID) {
	var mu sync.Mutex
	repos := map[string]map[string]atp.CID{}
	sub, err := feed.NewService(a.nodes[0]).Open(a.ctx, feed.Options{Name: "active", Sole: true, Spec: feed.Spec{Detail: changelog.Full, ActiveOnly: true}})
	require.NoError(a.t, err)
	take := func(item changelog.Item) {
		mu.Lock()
		defer mu.Unlock()
		part, err := changelog.DecodePart(item.Data)
		assert.NoError(a.t, err)
		if repos[part.DID] == nil {
			repos[part.DID] = map[string]atp.CID{}
		}
		records := repos[part.DID]
		assert.NoError(a.t, part.EachOp(func(op *atp.Op) {
			assert.Equal(a.t, records[op.Path], op.Prev, "%s of %s: %s %s", part.Kind, part.DID, op.Action, op.Path)
			if records[op.Path] = op.CID; op.Action == atp.Delete {
				delete(records, op.Path)
			}
		}))
		if !item.More && (!part.Active || part.Kind == app.Purge) {
			assert.Empty(a.t, records, "after a %s of %s", part.Kind, part.DID)
		}
	}
	go func() {
		defer sub.Close()
		reader := feed.Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil })
		for chunk, _, err := reader.Next(nil); err == nil; chunk, _, err = reader.Next(nil) {
			for _, item := range chunk.Value {
				take(item)
			}
		}
	}()
	return func(did string) map[string]atp.CID {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(repos[did])
	}
}
