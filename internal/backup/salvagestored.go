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
	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/replica"
)

// mostManifests bounds how often a salvage writes its manifest because others have ended beside it.
const mostManifests = 16

// StoreSalvage adds a backup to an archive, with each shard from a salvage or from the newest backup there, whichever lacks
// less of it. So the salvages of several disks add up. If that passes over later copies, a manifest with those comes first.
// The orders of all go beside them. It returns the shards that it took, and what the result lacks.
//
// Nothing locks an archive. So it looks again after each manifest, and writes another if the newest lacks what another has added.
func StoreSalvage(ctx context.Context, a *archive.Archive, salvage io.Reader) (_ Saved, taken []int, _ Loss, _ error) {
	own, err := uploadSalvage(ctx, a, salvage)
	if err != nil {
		return Saved{}, nil, Loss{}, err
	}
	var written archive.ID
	for range mostManifests {
		offers, err := offersIn(ctx, a, written)
		if err != nil {
			return Saved{}, nil, Loss{}, err
		}
		newest := offers[0]
		next, err := own.addTo(offers, soundestFirst)
		if err != nil {
			return Saved{}, nil, Loss{}, err
		}
		if latest, _ := own.addTo(offers, latestFirst); next.loss.Passed != nil { // It fails only where the other does.
			if i := slices.IndexFunc(offers, latest.sameShards); i >= 0 {
				next.loss.Latest = a.AddressOf(offers[i].ID)
			} else {
				next = latest
			}
		}
		if written != "" && next.sameShards(newest) {
			for shard, chain := range own.Shards {
				if chain != nil && sameChain(chain, next.Shards[shard]) {
					taken = append(taken, shard)
				}
			}
			return Describe(a, newest.Manifest), taken, next.loss, a.CheckParts(ctx, newest.Manifest)
		}
		next.Previous = newest.ID
		next.Loss, _ = json.Marshal(next.loss) // Its types cannot fail.
		if next.ID, err = a.Reserve(ctx, max(archive.IDAt(time.Now()), newest.ID.Next())); err != nil {
			return Saved{}, nil, Loss{}, err
		} else if err := a.CheckParts(ctx, next.Manifest); err != nil {
			return Saved{}, nil, Loss{}, err
		} else if err := a.Finish(ctx, next.Manifest); err != nil {
			return Saved{}, nil, Loss{}, err
		}
		written = next.ID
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

func (o offer) sameShards(other offer) bool {
	return slices.EqualFunc(o.Shards, other.Shards, sameChain)
}

func (o offer) grade(shard int) grade { return o.loss.grade(shard, o.Shards[shard].Last().Applied) }

// uploadSalvage writes its orders, and the shards of which it has a later or sounder copy than the newest backup.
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
	id, shared := max(archive.IDAt(in.Began), newest.ID.Next()), orders.Set{}
	err = in.shards(func(shard int, stream io.Reader) error {
		dump, err := replica.ReadDump(stream, uint16(shard))
		if err != nil {
			return err
		}
		var other archive.Chain
		own, rows, earlier := in.Loss.grade(shard, dump.Applied()), replica.Rows(dump.Each), false
		if newest.fits(offer{Manifest: m}) {
			other, earlier = newest.Shards[shard], own.applied < newest.grade(shard).applied
		}
		if other == nil || own.applied > other.Last().Applied || soundestFirst(own, newest.grade(shard)) < 0 {
			m.Shards[shard] = archive.Chain{{
				Dir: archive.NewSalvageDir(shard, id), Began: in.Began, Applied: dump.Applied(), DataFormat: in.DataFormat, Short: slices.Contains(in.Short, shard),
			}}
			if err := writePart(ctx, a, m.Shards[shard], dump, stream); err != nil {
				return err
			}
			rows = storedRows(ctx, a, shard, m.Shards[shard])
		}
		list, err := ordersAmong(rows, shard, earlier)
		if err != nil {
			return err
		} else if other != nil && m.Shards[shard] != nil && (earlier || own.losesExclusions) {
			more, _ := ordersAmong(storedRows(ctx, a, shard, other), shard, !earlier) // The salvage must not fail with the backup.
			list = append(list, more...)
		}
		list = append(list, in.Orders[shard]...)
		shared.Add(slices.DeleteFunc(slices.Clone(list), func(o orders.Order) bool { return !o.Key().Topic.Shared() }))
		return a.AddOrders(ctx, in.Cluster, shard, slices.DeleteFunc(list, func(o orders.Order) bool { return o.Key().Topic.Shared() }))
	})
	if err == nil {
		err = a.AddOrders(ctx, in.Cluster, 0, shared.Sorted())
	}
	return offer{m, in.Loss}, err
}

// offersIn returns the newest manifest, and those before it back to a backup that is no salvage. It waits until one that was written is listed.
func offersIn(ctx context.Context, a *archive.Archive, written archive.ID) ([]offer, error) {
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
		if last := offers[len(offers)-1]; last.Loss == nil && last.Shards != nil {
			break
		} else if id == newest.ID {
			continue
		} else if o, err := offerOf(a.Manifest(ctx, id)); err == nil {
			offers = append(offers, o)
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrDamaged) {
			return nil, err
		}
	}
	return offers, nil
}

// addTo takes each shard by a rule from some others, or from o.
func (o offer) addTo(others []offer, rule func(a, b grade) int) (offer, error) {
	sum, takesDamage := offer{Manifest: new(*o.Manifest)}, false
	sum.Shards = nil
	for shard := range o.Shards {
		having := slices.DeleteFunc(append(slices.Clone(others), o), func(other offer) bool { return !o.fits(other) || other.Shards[shard] == nil })
		if len(having) == 0 {
			return sum, errors.New("the backup that the salvage was to add to is no longer the newest")
		}
		var grades []grade
		for _, other := range having {
			grades = append(grades, other.grade(shard))
		}
		best := choose(shard, grades, rule, &sum.loss)
		sum.Shards = append(sum.Shards, having[best].Shards[shard])
		takesDamage = takesDamage || grades[best].mayHaveHoles() || grades[best].damagedRepos > 0
	}
	if takesDamage {
		sum.loss.takeRepos(&o.loss)
	}
	return sum, nil
}

// storedRows reads a chain in an archive.
func storedRows(ctx context.Context, a *archive.Archive, shard int, chain archive.Chain) replica.Rows {
	return func(write func([]byte) error) error {
		all := readParts(ctx, a, chain)
		defer all.close()
		dumps, err := all.dumps(shard)
		if err != nil {
			return err
		}
		return wholeRows(dumps)(write)
	}
}
