package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/overlay"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/store/shardbackup"
)

// SalvageDirs is [Source.Salvage] from the data directories of nodes that are not running, and may be unable to. It changes none of their files.
func SalvageDirs(ctx context.Context, w io.Writer, dirs []string, log *slog.Logger) error {
	var disks []*disk
	for _, dir := range dirs {
		d, err := openDisk(dir, log)
		if err != nil {
			return fmt.Errorf("%s: %w", dir, err)
		}
		defer d.close()
		if disks = append(disks, d); d.Cluster != disks[0].Cluster {
			return fmt.Errorf("%s and %s are of different clusters", dirs[0], dir)
		}
	}
	info := Info{Cluster: disks[0].Cluster, Origin: disks[0].Origin, Shards: len(disks[0].Replicas), Began: time.Now().UTC(), Rewound: disks[0].Rewound}
	for _, d := range disks {
		info.DataFormat = max(info.DataFormat, d.Version)
	}
	return salvage(ctx, w, info, log, func(shard int) (survivor, error) {
		var found []survivor
		for _, d := range disks {
			if d.Replicas[shard] != nil {
				s, err := d.survey(ctx, shard)
				if err != nil {
					return s, err
				}
				found = append(found, s)
			}
		}
		return soundestOf(ctx, shard, found)
	})
}

// disk is a stopped node's directory.
type disk struct {
	*cluster.StoppedNode
	db   *pebble.DB
	view *pebble.Snapshot
}

func openDisk(dir string, log *slog.Logger) (*disk, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	fsys := overlay.New(vfs.Default)
	db, err := pebbledb.OpenToSalvage(fsys, filepath.Join(dir, "data"), log)
	if err != nil {
		return nil, err
	}
	node, err := cluster.ReadStopped(fsys, dir, db)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &disk{node, db, db.NewSnapshot()}, nil
}

func (d *disk) close() {
	d.view.Close()
	d.db.Close()
}

func (d *disk) survey(ctx context.Context, shard int) (survivor, error) {
	r, v := d.Replicas[shard], store.View{Shard: store.Shard(shard), Reader: d.view}
	found, err := shardbackup.NewSurvey(v, ctx)
	if err == nil && r.MayBePart {
		err = shardbackup.SurveyEnd(v, found)
	}
	return survivor{Survey: found, applied: r.Applied(), behind: r.Behind, recovered: d.Recovered[shard], open: dumpOf(r, v, d.view)}, err
}

// noSurvivor is an empty shard, in place of one of which nothing is left.
func noSurvivor(shard int) survivor {
	return survivor{Survey: shardbackup.NothingLeft(), open: func(_ context.Context, plan shardbackup.Salvage) (io.ReadCloser, error) {
		return Piped(func(w io.Writer) error {
			return replica.NoReplica(uint16(shard)).Dump(w, func(write func([]byte) error) error { return plan.WriteEmpty(store.Shard(shard), write) })
		}), nil
	}}
}

func dumpOf(r *replica.Stopped, v store.View, view *pebble.Snapshot) func(context.Context, shardbackup.Salvage) (io.ReadCloser, error) {
	return func(ctx context.Context, plan shardbackup.Salvage) (io.ReadCloser, error) {
		return Piped(func(w io.Writer) error {
			return r.Dump(w, func(write func([]byte) error) error { return plan.Write(ctx, v, chunksOf(ctx, view), write) })
		}), nil
	}
}
