package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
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
	until, err := s.erasure.Call(ctx, s.cluster.ShardOf(did), remainsRequest{s.schedule.To, did})
	return &Remains{Gone: until.IsZero() && err == nil, Until: until, Error: textOf(err)}
}

func (s *Source) erasureOf(h store.Header, number uint32) archive.Erasure {
	return archive.Erasure{History: fmt.Sprintf("%s-%d", s.cluster.ID(), h.Changes.Trusted+h.Changes.Era), Number: number}
}

type remainsRequest struct{ In, DID string }

// heldUntil runs on the shard's leader. It returns zero if the account is gone.
func (s *Source) heldUntil(ctx context.Context, shard int, req remainsRequest) (until time.Time, _ error) {
	a, err := s.archive(ctx, req.In)
	if err != nil {
		return until, err
	}
	var last archive.ID
	err = s.readCurrent(ctx, s.cluster.Replicas().Lead(uint16(shard)), shard, func(v store.View) error {
		state, err := v.State(req.DID)
		header, headerErr := v.Header()
		if err = errors.Join(err, headerErr); err == nil { // An erasure without a number is still to come.
			last, err = a.LastHolding(ctx, shard, s.erasureOf(header, cmp.Or(state.ErasedAs, math.MaxUint32)), v.HasUploaded)
		}
		return err
	})
	if last == "" || err != nil {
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
		if clean = whole.ID() > last; !clean {
			if lastBegins = m.Began; i == len(ids)-1 {
				lastBegins = whole.Began.Add(s.schedule.wholeEvery())
			}
		}
		return clean
	})
	if err != nil {
		return until, err
	} else if last > slices.Max(append(ids, "")) { // It is unfinished, and may begin a chain.
		lastBegins = last.Time().Add(s.schedule.wholeEvery())
	}
	now := s.date()
	return now.Add(max(0, lastBegins.Add(s.schedule.Keep).Sub(now)) + s.schedule.Every).UTC().Truncate(time.Second), nil
}
