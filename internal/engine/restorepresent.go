package engine

// A backup's shards can be of different ages, above all if some come from salvages. The restore works out what the mirror last
// had, and the first leaders take that as a recovered shard's do. See journal/what-goes-back-with-a-shard.md.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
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
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// loadedPresent is what one shard of a backup says, and when it was last written to.
type loadedPresent struct {
	shard.Present
	Shard int
	Date  actor.Time
}

type loadedPresents = *rpc.NodeMethod[none, []loadedPresent]

func registerLoadedPresents(c *cluster.Cluster, db *pebble.DB) loadedPresents {
	return rpc.RegisterNode(c.Calls(), "restore.presents", func(context.Context, none) (all []loadedPresent, _ error) {
		for s := range c.Shards() {
			if status, has := c.Replicas().Status(uint16(s)); !has || status.Installing || status.Applied == 0 {
				continue
			}
			v := store.View{Shard: store.Shard(s), Reader: db}
			h, err := v.Header()
			present, presentErr := shard.ReadPresent(v)
			if err = errors.Join(err, presentErr); err != nil {
				return nil, err
			}
			all = append(all, loadedPresent{present, s, h.Clock - h.Ahead})
		}
		return all, nil
	})
}

// judgePresents returns [cluster.Restore.Present]. It waits for a node that is away with a shard's only copy.
func judgePresents(ctx context.Context, c *cluster.Cluster, nodes loadedPresents, from backup.Info) (string, error) {
	for {
		shards := map[int]loadedPresent{}
		for _, result := range nodes.CallNodes(ctx, none{}) {
			if result.Err != nil && !errors.Is(result.Err, peer.ErrUnreachable) {
				return "", result.Err
			}
			for _, p := range result.Resp {
				shards[p.Shard] = p
			}
		}
		if len(shards) == from.Shards {
			present, agreed := latestPresent(slices.Collect(maps.Values(shards)), from)
			if agreed {
				return "", nil
			}
			text, err := json.Marshal(present)
			return string(text), err
		} else if !syncx.Sleep(ctx, time.Second/10) || c.Err() != nil {
			return "", cmp.Or(c.Err(), ctx.Err())
		}
	}
}

// latestPresent goes by the latest shard that knows. A consumer may read only some shards, so it stays if any shard of that backup has it.
func latestPresent(shards []loadedPresent, from backup.Info) (_ shard.Present, agreed bool) {
	slices.SortFunc(shards, func(a, b loadedPresent) int { return cmp.Or(cmp.Compare(a.Date, b.Date), a.Shard-b.Shard) })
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
	return present, !slices.ContainsFunc(shards, func(s loadedPresent) bool { return present.Outdates(s.Present) })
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
