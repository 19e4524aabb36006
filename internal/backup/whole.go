package backup

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// awaitWhole refuses a shard that lacks what it had, since a restore would take it for whole. A refill may be about to end, so it waits a little.
func (s *Source) awaitWhole(ctx context.Context, shard int) error {
	for began := time.Now(); ; {
		if err := s.cluster.CheckWhole(shard); err == nil || time.Since(began) > patience/3 || !syncx.Sleep(ctx, time.Second) {
			return err
		}
	}
}
