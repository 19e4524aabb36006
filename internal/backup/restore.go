package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/version"
)

// ErrNeedsBase refuses a stream that is not a whole backup.
var ErrNeedsBase = errors.New("this backup holds only the changes since another: give `restore` the file's name, with its bases in the same directory")

// ErrNeedsExclusions refuses to restore, without a list, a salvage that may have lost some of the operator's orders.
var ErrNeedsExclusions = errors.New("this salvage may have lost orders to erase, untrack or hide, so it is restored only with a list of exclusions, even an empty one")

// Restoring is a whole backup of which the start has been read, or one in an archive.
type Restoring struct {
	// CheckLoaded, if set, may refuse the restore once every shard is loaded.
	CheckLoaded func() error

	info   Info
	r      *reader
	orders []orders.Order // see [Combined]
	stored *Stored
	loader *loader
}

// BeginRestore reads the start of a whole backup, such as [Chain.WriteWhole] makes of any other.
func BeginRestore(r io.Reader) (*Restoring, error) {
	b, err := newReader(r)
	if err != nil {
		return nil, err
	} else if b.Base != nil {
		return nil, ErrNeedsBase
	}
	from := &Restoring{info: b.Info, r: b}
	if combined, is := r.(*Combined); is {
		from.orders = combined.orders
	}
	for shard := range b.Shards {
		from.orders = append(from.orders, b.Orders[shard]...)
	}
	return from, checkFormat(b.Info)
}

func checkFormat(b Info) error {
	if b.DataFormat > version.Newest {
		return fmt.Errorf("the backup has data format %d, and this program reads up to %d: run a newer version", b.DataFormat, version.Newest)
	}
	return nil
}

// Info describes the backup.
func (r *Restoring) Info() Info { return r.info }

// LostExclusions reports whether the backup is a salvage that may lack some of the operator's orders.
func (r *Restoring) LostExclusions() bool { return r.info.Loss.Exclusions }

// KeptExclusions returns those that the backup's mirror has kept beside it or where its schedule points, and those of the files that gave way to it.
func (r *Restoring) KeptExclusions(ctx context.Context, schedule Schedule) (Kept, error) {
	addresses := []string{schedule.withDefaults().To}
	if r.stored != nil {
		addresses = append(addresses, r.stored.Address)
	}
	kept, err := KeptExclusions(ctx, schedule.Open, addresses, r.info.Cluster, r.info.Origin)
	kept.Orders = append(kept.Orders, r.orders...)
	return kept, err
}

// Config is for the cluster that is to hold the backup.
func (r *Restoring) Config() *cluster.Restore {
	return &cluster.Restore{Cluster: r.info.Cluster, Origin: r.info.Origin, Shards: r.info.Shards, Version: r.info.DataFormat, Short: r.info.shortfalls()}
}

// Register must be called before that cluster starts, if the backup is in an archive.
func (r *Restoring) Register(c *cluster.Cluster, open bucket.Opener) {
	r.loader = registerLoader(c, open)
}

// Into loads the rest into that cluster, which has started. It serves only once the checksum has held.
func (r *Restoring) Into(ctx context.Context, c *cluster.Cluster, log *slog.Logger) (err error) {
	if r.stored != nil {
		err = r.stored.load(ctx, c, r.loader, log)
	} else {
		err = r.r.shards(func(shard int, stream io.Reader) error {
			log.Info("restoring", "shard", shard, "of", r.info.Shards)
			return c.Import(ctx, shard, stream)
		})
	}
	if err == nil && r.CheckLoaded != nil {
		err = r.CheckLoaded()
	}
	if err == nil {
		err = c.EndRestore(ctx, rewound(r.info, time.Now()))
	}
	if err != nil {
		return fmt.Errorf("the restore failed, so empty every node's data directory before the next try: %w", err)
	}
	return nil
}

// Formats 1 and 2 moved Tap's ids by a sum of [undone] times. From undatable on, that has taken them about as far as
// the date would. So the ids of such data keep to a date that is idsAhead later, which passes sums of up to unpassable.
// No room is left above larger ones. The two dates' ids do not meet before the higher pass 2^53, in 2064.
const (
	year       = 365 * 24 * time.Hour
	undatable  = 150 * 24 * time.Hour
	unpassable = 290 * 24 * time.Hour
	idsAhead   = 48 * year
	// aheadMark is added to the Rewound of such data.
	aheadMark = 150 * year
)

// IsDate reports whether a cluster's Rewound has the date of its restore. Formats 1 and 2 added up [undone] times.
func IsDate(rewound time.Duration) bool { return rewound > 10*year }

// DateOf returns that date.
func DateOf(rewound time.Duration) time.Time { return time.Unix(0, int64(rewound%aheadMark)) }

// IDsAhead returns how far ahead of the date Tap's ids are in such a cluster.
func IDsAhead(rewound time.Duration) time.Duration { return rewound / aheadMark * idsAhead }

// rewound returns the restored cluster's [cluster.Cluster.Rewound]. Only the date orders restores that know nothing of each other.
func rewound(b Info, now time.Time) time.Duration {
	date := max(time.Duration(now.UnixNano()), time.Duration(b.Began.UnixNano()), b.Rewound%aheadMark+time.Millisecond)
	if sum := b.Rewound + undone(now.Sub(b.Began)); b.Rewound >= aheadMark || sum >= undatable && sum < unpassable {
		return date + aheadMark
	}
	return date
}

// undone is how long a backup's cluster can have run on after it. A day is added
// for wrong clocks, and for a salvaged shard that is older than its backup. Time
// past a month counts for less, so that old backups do not use up the range.
func undone(age time.Duration) time.Duration {
	const day, month = 24 * time.Hour, 30 * 24 * time.Hour
	age = max(age, 0)
	return day + min(age, month) + max(age-month, 0)/32
}
