package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A restore winds the apps' logs back, to be written differently, and knows nothing of other restores.
// So it moves their positions to the date, and none is given out before its time.

const (
	// logsPace is how many positions a millisecond has in each shard: 256 MB/s. The restores of formats 1 and 2 shared it among all.
	logsPace = 256_000
	// laneWidth keeps the positions of an app's versions apart. No log grows that long.
	laneWidth = 1 << 50
	// datedLaneWidth does that in a restored mirror. The date reaches it in 2112.
	datedLaneWidth = 1 << 60
	// positionPatience is how long a read waits for the date.
	positionPatience = time.Second
)

// LogShift is added to the positions of apps' logs.
func (n *Node) LogShift() uint64 {
	rewound := n.cluster.Rewound()
	if backup.IsDate(rewound) {
		return uint64(backup.DateOf(rewound).UnixMilli()) * logsPace
	}
	return uint64(rewound.Milliseconds()) * logsPace / uint64(n.Shards())
}

// logPositions is the node's [query.Positions].
type logPositions struct {
	*Node
	// firstRead returns a time after the restore, by the monotonic clock.
	firstRead func() time.Time
}

// woundBack returns when a shard was last restored or recovered, or zero, and how long ago that is at least.
func (p logPositions) woundBack(shard int) (at time.Time, ago time.Duration) {
	if rewound := p.cluster.Rewound(); backup.IsDate(rewound) {
		at = backup.DateOf(rewound)
		ago = max(time.Since(at), time.Since(p.firstRead())) // The restore's clock may have been far ahead.
	}
	if r := p.cluster.Recovered(shard); r.At != 0 {
		at = time.UnixMicro(r.Date)
		ago = p.env.Wall.Now().Sub(at)
	}
	return at, ago
}

func (p logPositions) Shift(shard int, lane uint32) uint64 {
	if at, _ := p.woundBack(shard); !at.IsZero() {
		return uint64(at.UnixMilli())*logsPace + uint64(lane)*datedLaneWidth
	}
	return p.LogShift() + uint64(lane)*laneWidth
}

func (p logPositions) Await(ctx context.Context, shard int, position uint64) error {
	at, ago := p.woundBack(shard)
	if at.IsZero() {
		return nil
	}
	wait := time.Duration((position%datedLaneWidth-p.Shift(shard, 0))/logsPace+1)*time.Millisecond - ago
	if wait > positionPatience {
		return fmt.Errorf("%w: after the restore, this shard's log can be read in %v, since another restore could give its positions again", query.ErrLoading, wait.Round(time.Second))
	} else if wait > 0 && !syncx.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}
