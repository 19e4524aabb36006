package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// Remains says whether the scheduled backups still have anything of an erased account.
type Remains struct {
	Gone bool `json:"gone"`
	// Until is when the last backup that has it will have been deleted, if none fails.
	Until time.Time `json:"until,omitzero"`
	// Error is set if the archive could not be asked.
	Error string `json:"error,omitempty"`
}

// RemainsOf returns nil if there is no schedule.
func (s *Source) RemainsOf(ctx context.Context, did string) *Remains {
	if s.schedule.To == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listWait)
	defer cancel()
	until, err := s.heldUntil(ctx, did)
	return &Remains{Gone: until.IsZero() && err == nil, Until: until, Error: textOf(err)}
}

// erasureNumber is the highest there is while the erasure has none yet.
func (s *Source) erasureNumber(ctx context.Context, shard int, did string) (number uint32, err error) {
	err = s.readCurrent(ctx, s.cluster.Replicas().Lead(uint16(shard)), shard, func(v store.View) error {
		state, err := v.State(did)
		number = cmp.Or(state.ErasedAs, math.MaxUint32)
		return err
	})
	return number, err
}

func (s *Source) heldUntil(ctx context.Context, did string) (until time.Time, _ error) {
	cluster, shard := s.cluster.ID(), s.cluster.ShardOf(did)
	number, err := s.erasure.Call(ctx, shard, did)
	if err != nil {
		return until, err
	}
	a, err := s.archive(ctx, s.schedule.To)
	if err != nil {
		return until, err
	} else if holds, err := a.Holds(ctx, shard, cluster, number); !holds || err != nil {
		return until, err
	}
	ids, err := a.IDs(ctx)
	var lastBegins time.Time // of the backups that need a part with the account
	sort.Search(len(ids), func(i int) (clean bool) {
		m, readErr := a.Manifest(ctx, ids[i])
		if readErr != nil && !errors.Is(readErr, fs.ErrNotExist) {
			err = readErr
		}
		if readErr != nil || shard >= len(m.Shards) {
			return false
		}
		whole := m.Shards[shard][0]
		if clean = !whole.Predates(cluster, number); !clean {
			if lastBegins = m.Began; i == len(ids)-1 {
				lastBegins = whole.Began.Add(s.schedule.wholeEvery())
			}
		}
		return clean
	})
	if err != nil {
		return until, err
	}
	return time.Now().Add(max(0, time.Until(lastBegins.Add(s.schedule.Keep))) + s.schedule.Every).UTC().Truncate(time.Second), nil
}
