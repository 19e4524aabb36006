package backup

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var errLossAccepted = errors.New("a shard was recovered in part during the backup: begin it again")

// awaitWhole refuses a shard that lacks what it had, since it would displace the last whole backup. A refill may be about to end, so it waits a little.
func (s *Source) awaitWhole(ctx context.Context, shard int) error {
	for began := time.Now(); ; {
		if err := s.cluster.CheckWhole(shard); err == nil || time.Since(began) > patience/3 || !syncx.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func (s *Source) shortShards() (shards []int) {
	for shard := range s.cluster.Shards() {
		if s.cluster.Recovered(shard).Accepted {
			shards = append(shards, shard)
		}
	}
	return shards
}

// shortfalls says which restored shards are to search for what they lack, and whether reads may go without it meanwhile.
func (i *Info) shortfalls() map[int]cluster.Recovered {
	shards := map[int]cluster.Recovered{}
	for _, shard := range i.Short {
		shards[shard] = cluster.Recovered{Accepted: true}
	}
	for _, shard := range i.Loss.Partial {
		shards[shard] = cluster.Recovered{Refilling: true}
	}
	return shards
}
