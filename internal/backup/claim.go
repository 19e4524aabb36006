package backup

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// heartbeatEvery has a restored cluster wait 40 s for its folder.
const heartbeatEvery = 10 * time.Second

func (s Schedule) heartbeatEvery() time.Duration {
	if s.To == "" {
		return 0
	}
	return min(heartbeatEvery, s.Every/4)
}

// keepHeartbeat depends on no other shard, so that a cluster in trouble keeps its folder.
func (s *Source) keepHeartbeat(ctx context.Context) {
	for pause := time.Duration(0); syncx.Sleep(ctx, pause); pause = s.schedule.heartbeatEvery() {
		ctx, cancel := context.WithTimeout(ctx, heartbeatEvery)
		if a, err := s.archive(ctx, s.schedule.To); err == nil {
			_ = a.Heartbeat(ctx, s.asWriter()) // The lists meet the same errors, and report them.
		}
		cancel()
	}
}

// claim waits until it is known whether this cluster may write to an archive.
func (s *Source) claim(ctx context.Context, a *archive.Archive) error {
	for {
		if err := a.Claim(ctx, s.asWriter()); !errors.Is(err, archive.ErrUndecided) || !syncx.Sleep(ctx, time.Second) {
			return err
		}
	}
}

// TakeOver makes this the one of its mirror's clusters that writes to an archive.
func (s *Source) TakeOver(ctx context.Context, address string) error {
	a, err := s.archive(ctx, address)
	if err != nil {
		return err
	}
	return a.TakeOver(ctx, s.asWriter())
}
