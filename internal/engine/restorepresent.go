package engine

// A backup's shards can be of different ages, above all if some come from salvages. The restore works out what the mirror last
// had, and the first leaders take that as a recovered shard's do. See journal/what-goes-back-with-a-shard.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/export"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/settings"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// loadedShard is what one shard of a backup says, and when it was last written to.
type loadedShard struct {
	shard.Present
	Shard int
	Date  actor.Time
	// Known has its orders with the keys of those that were asked about, and Last the place of its latest exclusion.
	Known []orders.Order
	Last  orders.Place
}

// loadedCall reads the shards that a restore has loaded, which have no leaders yet.
type loadedCall = *rpc.NodeMethod[[]orders.Order, []loadedShard]

func registerLoaded(c *cluster.Cluster, db *pebble.DB) loadedCall {
	return rpc.RegisterNode(c.Calls(), "restore.loaded", func(_ context.Context, like []orders.Order) (all []loadedShard, _ error) {
		homes := settings.ByHome(c, like)
		for s := range c.Shards() {
			if status, has := c.Replicas().Status(uint16(s)); !has || status.Installing || status.Applied == 0 {
				continue
			}
			loaded, err := readLoaded(store.View{Shard: store.Shard(s), Reader: db}, homes[s])
			if err != nil {
				return nil, err
			}
			all = append(all, loaded)
		}
		return all, nil
	})
}

func readLoaded(v store.View, like []orders.Order) (loadedShard, error) {
	h, err := v.Header()
	present, presentErr := shard.ReadPresent(v)
	known, knownErr := v.KnownOrders(like)
	all, allErr := v.Orders(orders.Erasure)
	loaded := loadedShard{Present: present, Shard: int(v.Shard), Date: h.Clock - h.Ahead, Known: known}
	for _, o := range all {
		if o.Status.Excludes() {
			loaded.Last = max(loaded.Last, o.Place)
		}
	}
	return loaded, errors.Join(err, presentErr, knownErr, allErr)
}

// awaitLoaded waits for a node that is away with a shard's only copy, rather than waste the loading.
func awaitLoaded(ctx context.Context, c *cluster.Cluster, nodes loadedCall, like []orders.Order) ([]loadedShard, error) {
	for {
		shards := map[int]loadedShard{}
		var otherVersion error
		for _, result := range nodes.CallNodes(ctx, like) {
			if errors.Is(result.Err, peer.ErrOtherVersion) {
				otherVersion = result.Err
			} else if result.Err != nil && !errors.Is(result.Err, peer.ErrUnreachable) {
				return nil, result.Err
			}
			for _, p := range result.Resp {
				shards[p.Shard] = p
			}
		}
		if len(shards) == c.Shards() {
			return slices.Collect(maps.Values(shards)), nil
		} else if otherVersion != nil {
			return nil, fmt.Errorf("a restore needs the same release on all nodes: %w", otherVersion)
		} else if !syncx.Sleep(ctx, time.Second) || c.Err() != nil {
			return nil, cmp.Or(c.Err(), ctx.Err())
		}
	}
}

// latestPresent returns [cluster.Restore.Present], by the latest shard that knows. A consumer may read only some shards, so it stays if any shard of that backup has it.
func latestPresent(shards []loadedShard, from backup.Info) string {
	slices.SortFunc(shards, func(a, b loadedShard) int { return cmp.Or(cmp.Compare(a.Date, b.Date), a.Shard-b.Shard) })
	present, latest := shard.PresentOf(0, nil, nil), shards[len(shards)-1].Shard
	for _, s := range shards {
		if present.Scope = cmp.Or(s.Scope, present.Scope); !slices.Contains(from.Loss.Apps, s.Shard) {
			present.Apps = s.Apps
		}
		if from.ShardsBegan == nil || from.ShardsBegan[s.Shard].Equal(from.ShardsBegan[latest]) {
			maps.Copy(present.Consumers, s.Consumers)
		}
	}
	maps.DeleteFunc(present.Consumers, func(name string, _ uint64) bool { return strings.HasPrefix(name, export.TemporaryPrefix) })
	if !slices.ContainsFunc(shards, func(s loadedShard) bool { return present.Outdates(s.Present) }) {
		return ""
	}
	text, _ := json.Marshal(present) // Its types cannot fail.
	return string(text)
}

// restoredPresent returns nil once the restored shards agree. It spares the apps of this program.
func (n *Node) restoredPresent() *shard.Present {
	present := shard.PresentOf(0, nil, nil)
	if json.Unmarshal([]byte(n.cluster.RestoredPresent()), &present) != nil {
		return nil
	}
	for _, a := range n.cfg.Apps {
		present.Apps[a.Name] = true
	}
	return &present
}

// confirmedPresent is restoredPresent for a new leader, whose node may not have heard that the cluster has begun to serve.
func (n *Node) confirmedPresent(ctx context.Context) (*shard.Present, error) {
	for n.cluster.RestoredPresent() != "" && n.cluster.EndRecovery(ctx, nil) != nil { // That only fetches the layout.
		if !syncx.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
	return n.restoredPresent(), nil
}

func (n *Node) restoredScope() store.Scope {
	return cmp.Or(n.restoredPresent(), new(shard.Present)).Scope
}

// awaitPresent returns once each restored shard has had a leader that took it.
func (n *Node) awaitPresent(ctx context.Context) (err error) {
	if n.cluster.RestoredPresent() != "" {
		_, err = n.present.CallAll(ctx, none{})
	}
	return err
}
