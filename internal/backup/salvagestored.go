package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

// mostManifests bounds how often a salvage writes its manifest because others have ended beside it.
const mostManifests = 16

// StoreSalvage adds a backup to an archive, with each shard from a salvage or from the newest backup there, whichever has
// more of it. So the salvages of several disks add up. It returns the shards that it took, and what the result lacks.
//
// Nothing locks an archive. So it looks again after each manifest, and writes another if the newest lacks what another has added.
func StoreSalvage(ctx context.Context, a *archive.Archive, salvage io.Reader) (_ Saved, taken []int, _ Loss, _ error) {
	before, err := a.IDs(ctx)
	if err != nil {
		return Saved{}, nil, Loss{}, err
	}
	own, err := uploadSalvage(ctx, a, salvage)
	if err != nil {
		return Saved{}, nil, Loss{}, err
	}
	var written archive.ID
	for range mostManifests {
		offers, err := offersSince(ctx, a, before, written)
		if err != nil {
			return Saved{}, nil, Loss{}, err
		}
		newest := offers[0]
		sum, err := own.addTo(ctx, a, offers)
		if err != nil {
			return Saved{}, nil, Loss{}, err
		} else if written != "" && slices.EqualFunc(sum.Shards, newest.Shards, sameChain) {
			for shard, chain := range own.Shards {
				if chain != nil && sameChain(chain, sum.Shards[shard]) {
					taken = append(taken, shard)
				}
			}
			return Describe(a, newest.Manifest), taken, sum.loss, a.CheckParts(ctx, newest.Manifest)
		}
		sum.Previous = newest.ID
		if sum.ID, err = a.Reserve(ctx, max(archive.IDAt(time.Now()), newest.ID.Next())); err != nil {
			return Saved{}, nil, Loss{}, err
		} else if err := a.CheckParts(ctx, sum.Manifest); err != nil {
			return Saved{}, nil, Loss{}, err
		} else if err := a.Finish(ctx, sum.Manifest); err != nil {
			return Saved{}, nil, Loss{}, err
		}
		written = sum.ID
	}
	return Saved{}, nil, Loss{}, fmt.Errorf("other backups keep ending in %s: run the salvage again when they have", a.Address)
}

func sameChain(a, b archive.Chain) bool { return a.Last().Dir == b.Last().Dir }

// offer is a backup or a salvage from which shards can be taken. Those that it lacks are nil.
type offer struct {
	*archive.Manifest
	loss Loss
}

func offerOf(m *archive.Manifest, err error) (offer, error) {
	if err != nil {
		return offer{}, err
	}
	info, err := infoOf(m)
	return offer{m, info.Loss}, err
}

func (o offer) fits(other offer) bool {
	return o.Cluster == other.Cluster && len(o.Shards) == len(other.Shards)
}

func (o offer) grade(shard int) grade { return o.loss.grade(shard, o.Shards[shard].Last().Applied) }

// uploadSalvage writes the shards of which it may have more than the newest backup.
func uploadSalvage(ctx context.Context, a *archive.Archive, salvage io.Reader) (offer, error) {
	in, err := newReader(salvage)
	if err != nil {
		return offer{}, err
	} else if err := a.Claim(ctx, archive.Cluster{ID: in.Cluster, Origin: in.Origin, Shards: in.Shards, Rewound: in.Rewound}); err != nil {
		return offer{}, err
	}
	newest, err := offerOf(newestOf(ctx, a))
	if err != nil {
		return offer{}, err
	}
	m := &archive.Manifest{Begun: archive.Begun{Cluster: in.Cluster, Began: in.Began}, Origin: in.Origin, Apps: in.Apps, Rewound: in.Rewound, Shards: make([]archive.Chain, in.Shards)}
	id := max(archive.IDAt(in.Began), newest.ID.Next())
	err = in.shards(func(shard int, stream io.Reader) error {
		dump, err := replica.ReadDump(stream, uint16(shard))
		if err != nil || newest.fits(offer{Manifest: m}) && !in.Loss.grade(shard, dump.Applied()).mayBeat(newest.grade(shard)) {
			return err
		}
		m.Shards[shard] = archive.Chain{{
			Dir: archive.NewSalvageDir(shard, id), Began: in.Began, Applied: dump.Applied(), DataFormat: in.DataFormat, Short: slices.Contains(in.Short, shard),
		}}
		if in.Loss.grade(shard, 0).mayHaveHoles() && newest.fits(offer{Manifest: m}) {
			return writeFilledPart(ctx, a, m.Shards[shard], newest.Shards[shard], dump, stream)
		}
		return writePart(ctx, a, m.Shards[shard], dump, stream)
	})
	return offer{m, in.Loss}, err
}

// offersSince returns the newest backup, and then those that an earlier listing lacked. It waits until one that was written is listed.
func offersSince(ctx context.Context, a *archive.Archive, before []archive.ID, written archive.ID) ([]offer, error) {
	ids, err := a.IDsWith(ctx, written)
	if err != nil {
		return nil, err
	}
	newest, err := offerOf(newestOf(ctx, a))
	if err != nil {
		return nil, err
	}
	offers := []offer{newest}
	for _, id := range slices.Backward(ids) {
		if id == newest.ID || slices.Contains(before, id) {
			continue
		} else if o, err := offerOf(a.Manifest(ctx, id)); err == nil {
			offers = append(offers, o)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return offers, nil
}

// addTo takes each shard from the first of some others, or o, that has the most of it.
func (o offer) addTo(ctx context.Context, a *archive.Archive, others []offer) (offer, error) {
	sum := offer{new(*o.Manifest), o.loss.withoutShards()}
	sum.Shards = nil
	for shard := range o.Shards {
		having := slices.DeleteFunc(append(slices.Clone(others), o), func(other offer) bool { return !o.fits(other) || other.Shards[shard] == nil })
		if len(having) == 0 {
			return sum, errors.New("the backup that the salvage was to add to is no longer the newest")
		}
		best, losesOrders, err := fullest(having, func(o offer) grade { return o.grade(shard) }, func(o offer) (store.Header, error) {
			return headerAmong(storedRows(ctx, a, shard, o.Shards[shard]), shard)
		})
		if err != nil {
			return sum, fmt.Errorf("shard %d: %w", shard, err)
		}
		sum.Shards = append(sum.Shards, best.Shards[shard])
		sum.loss.takeShard(shard, &best.loss, losesOrders)
	}
	sum.Loss, _ = json.Marshal(sum.loss) // Its types cannot fail.
	return sum, nil
}
