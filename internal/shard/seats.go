package shard

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// readersLinger covers the gap between one client's requests.
	readersLinger = 250 * time.Millisecond
	// oldFrame is the wait after which a frame belongs to a backlog.
	oldFrame = 250 * time.Millisecond
)

// seats keeps a backlog of frames from taking every core while identities are
// being asked for.
//
// A backlog has thousands of repos at work. A request then waits behind them
// each time that it wakes, and Go polls the network only every 10 ms unless a
// core is idle. The backlog ends in any case, so it gives way: only a few repos
// work on it at a time. Live frames take no seat.
type seats struct {
	free      *semaphore.Weighted
	lastAsked atomic.Pointer[time.Time]
}

func newSeats(cores int64) *seats { return &seats{free: semaphore.NewWeighted(max(2, cores*5/8))} }

// FavourReaders makes backlogs leave some cores idle for a moment.
func (p *Pacer) FavourReaders() { p.seats.lastAsked.Store(new(time.Now())) }

// take waits until one more repo may work on a backlog.
func (s *seats) take(ctx context.Context) (leave func(), err error) {
	if at := s.lastAsked.Load(); at == nil || time.Since(*at) > readersLinger {
		return func() {}, nil
	}
	return hold(ctx, s.free, 1)
}
