package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/replica"
)

// StoreSalvage adds a backup to an archive, with each shard from a salvage or from the newest backup there, whichever has
// more of it. So the salvages of several disks add up. It returns the shards that it took, and what the result lacks.
func StoreSalvage(ctx context.Context, a *archive.Archive, salvage io.Reader) (_ Saved, taken []int, loss Loss, _ error) {
	in, err := newReader(salvage)
	if err == nil {
		err = a.Claim(ctx, archive.Cluster{ID: in.Cluster, Origin: in.Origin, Shards: in.Shards, Rewound: in.Rewound})
	}
	if err != nil {
		return Saved{}, nil, loss, err
	}
	var newest *archive.Manifest
	var old Info
	look := func() (err error) {
		if newest, err = newestOf(ctx, a); err == nil {
			old, err = infoOf(newest)
		}
		return err
	}
	adds := func(shard int, applied uint64) bool {
		return old.Cluster != in.Cluster || old.Shards != in.Shards || in.Loss.grade(shard, applied).compare(old.Loss.grade(shard, newest.Shards[shard].Last().Applied)) < 0
	}
	m := &archive.Manifest{Begun: archive.Begun{Cluster: in.Cluster, Began: in.Began}, Origin: in.Origin, Apps: in.Apps, Rewound: in.Rewound, Shards: make([]archive.Chain, in.Shards)}
	if err = look(); err == nil {
		id := max(archive.IDAt(in.Began), newest.ID.Next())
		err = in.shards(func(shard int, stream io.Reader) error {
			dump, err := replica.ReadDump(stream, uint16(shard))
			if err != nil || !adds(shard, dump.Applied()) {
				return err
			}
			m.Shards[shard] = archive.Chain{{Dir: archive.NewDir(shard, id), Began: in.Began, Applied: dump.Applied(), DataFormat: in.DataFormat}}
			return writePart(ctx, a, m.Shards[shard], dump, stream)
		})
	}
	if before := old.Cluster; err == nil {
		// Another disk's salvage may have ended meanwhile.
		if err = look(); err == nil && before == in.Cluster && old.Cluster != in.Cluster {
			err = errors.New("the backup that the salvage was to add to is no longer the newest")
		}
	}
	if err != nil {
		return Saved{}, nil, loss, err
	}
	loss = in.Loss.withoutShards()
	for shard, chain := range m.Shards {
		if chain != nil && adds(shard, chain.Last().Applied) {
			taken = append(taken, shard)
			loss.takeShard(shard, &in.Loss)
		} else {
			m.Shards[shard] = newest.Shards[shard]
			loss.takeShard(shard, &old.Loss)
		}
	}
	m.ID = max(archive.IDAt(time.Now()), newest.ID.Next())
	m.Loss, _ = json.Marshal(loss) // Its types cannot fail.
	err = a.Finish(ctx, m)
	return Describe(a, m), taken, loss, err
}
