package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
)

// ErrNeedsBase refuses a stream that is not a whole backup.
var ErrNeedsBase = errors.New("this backup holds only the changes since another: give `restore` the file's name, with its bases in the same directory")

// Restoring is a whole backup of which the start has been read.
type Restoring struct{ r *reader }

// BeginRestore reads the start of a whole backup, such as [Chain.WriteWhole] makes of any other.
func BeginRestore(r io.Reader) (*Restoring, error) {
	b, err := newReader(r)
	switch {
	case err != nil:
		return nil, err
	case b.DataFormat > store.Format:
		return nil, fmt.Errorf("the backup has data format %d, and this program reads up to %d: run a newer version", b.DataFormat, store.Format)
	case b.Base != nil:
		return nil, ErrNeedsBase
	}
	return &Restoring{b}, nil
}

// Config is for the cluster that is to hold the backup.
func (r *Restoring) Config() *cluster.Restore {
	return &cluster.Restore{Cluster: r.r.Cluster, Shards: r.r.Shards}
}

// Into loads the rest into that cluster, which has started. It serves only once the checksum has held.
func (r *Restoring) Into(ctx context.Context, c *cluster.Cluster, log *slog.Logger) error {
	b := r.r
	err := b.shards(func(shard int, export io.Reader) error {
		log.Info("restoring", "shard", shard, "of", b.Shards)
		return c.Import(ctx, shard, export)
	})
	if err == nil {
		err = c.EndRestore(ctx, rewound(b.Info, time.Now()))
	}
	if err != nil {
		return fmt.Errorf("the restore failed, so empty every node's data directory before the next try: %w", err)
	}
	return nil
}

// undatable is a sum of [undone] times that has taken Tap's ids about as far as the date would.
const undatable = 150 * 24 * time.Hour

// IsDate reports whether a cluster's Rewound is the time from 1970 to its restore. Formats 1 and 2 added up [undone] times.
func IsDate(rewound time.Duration) bool { return rewound > 10*365*24*time.Hour }

// rewound returns the restored cluster's [cluster.Cluster.Rewound]. Only the date orders restores that know nothing of each other.
func rewound(b Info, now time.Time) time.Duration {
	if sum := b.Rewound + undone(now.Sub(b.Began)); sum >= undatable && !IsDate(b.Rewound) {
		return sum
	}
	return max(time.Duration(now.UnixNano()), time.Duration(b.Began.UnixNano()), b.Rewound+time.Millisecond)
}

// undone is how long a backup's cluster can have run on after it. A day is added
// for wrong clocks, and for a salvaged shard that is older than its backup. Time
// past a month counts for less, so that old backups do not use up the range.
func undone(age time.Duration) time.Duration {
	const day, month = 24 * time.Hour, 30 * 24 * time.Hour
	age = max(age, 0)
	return day + min(age, month) + max(age-month, 0)/32
}
