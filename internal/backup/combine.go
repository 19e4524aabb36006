package backup

import (
	"fmt"
	"io"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

// Combination is several backups of one cluster, such as the salvages of its disks and its last backup, with the best for each shard.
type Combination struct {
	info Info
	from []*Chain // by shard
	// fillers has, for a shard with holes, the others, the best first.
	fillers map[int][]*Chain
}

// Combine takes each shard from the backup that has the most of it.
func Combine(chains []*Chain) (*Combination, error) {
	first := chains[0].newest()
	c := &Combination{info: first.Info, from: make([]*Chain, first.Shards), fillers: map[int][]*Chain{}}
	c.info.Base, c.info.Loss, c.info.Short, c.info.ShardsBegan = nil, Loss{}, nil, nil
	for _, chain := range chains {
		f := chain.newest()
		if f.Cluster != first.Cluster || f.Shards != first.Shards {
			return nil, fmt.Errorf("%s and %s are of different clusters, or a restore lies between them", first.Name(), f.Name())
		} else if c.info.DataFormat = max(c.info.DataFormat, f.DataFormat); f.Began.After(c.info.Began) {
			c.info.Began = f.Began
		}
	}
	for shard := range c.from {
		grades := map[*Chain]grade{}
		for _, chain := range chains {
			f := chain.newest()
			dump, err := f.dump(shard)
			if err != nil {
				return nil, fmt.Errorf("%s: shard %d: %w", f.Name(), shard, err)
			}
			grades[chain] = f.Loss.grade(shard, dump.Applied())
		}
		best, losesOrders, err := fullest(chains, func(chain *Chain) grade { return grades[chain] }, func(chain *Chain) (store.Header, error) {
			dumps, err := chain.dumps(shard)
			if err != nil {
				return store.Header{}, err
			}
			return headerAmong(wholeRows(dumps), shard)
		})
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		if others := slices.DeleteFunc(slices.Clone(chains), func(chain *Chain) bool { return chain == best }); len(others) > 0 && grades[best].mayHaveHoles() {
			c.fillers[shard] = slices.SortedStableFunc(slices.Values(others), func(a, b *Chain) int { return grades[a].compare(grades[b]) })
		}
		f := best.newest()
		c.from[shard], c.info.ShardsBegan = best, append(c.info.ShardsBegan, f.Began)
		if c.info.Loss.takeShard(shard, &f.Loss, losesOrders); slices.Contains(f.Short, shard) {
			c.info.Short = append(c.info.Short, shard)
		}
	}
	return c, nil
}

// ShardsFrom lists those that are taken from one of the backups.
func (c *Combination) ShardsFrom(chain *Chain) (shards []int) {
	for shard, from := range c.from {
		if from == chain {
			shards = append(shards, shard)
		}
	}
	return shards
}

// WriteWhole writes the whole backup that they amount to.
func (c *Combination) WriteWhole(w io.Writer) error {
	out := newWriter(w, c.info)
	for shard, chain := range c.from {
		dumps, err := chain.dumps(shard)
		if err == nil {
			rows := wholeRows(dumps)
			for _, filler := range c.fillers[shard] {
				rows = filled(shard, rows, filler.rowsOf(shard))
			}
			err = out.shard(func() error { return dumps[len(dumps)-1].Rewrite(out, rows) })
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return out.finish()
}
