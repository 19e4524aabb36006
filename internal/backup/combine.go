package backup

import (
	"fmt"
	"io"
	"slices"

	"github.com/larkfeed/atmirror/internal/orders"
)

// Combination is several backups of one cluster, such as the salvages of its disks and its last backup. Each shard comes whole from one.
type Combination struct {
	info   Info
	from   []*Chain // by shard
	orders []orders.Order
}

// Combine takes each shard from the backup that lacks least of it, or else from the latest. It merges the orders of all.
func Combine(chains []*Chain, latest bool) (*Combination, error) {
	first, rule := chains[0].newest(), soundestFirst
	if latest {
		rule = latestFirst
	}
	c := &Combination{info: first.Info, from: make([]*Chain, first.Shards)}
	c.info.Base, c.info.Loss, c.info.Short, c.info.ShardsBegan, c.info.Orders = nil, Loss{}, nil, nil, nil
	for _, chain := range chains {
		f := chain.newest()
		if f.Cluster != first.Cluster || f.Shards != first.Shards {
			return nil, fmt.Errorf("%s and %s are of different clusters, or a restore lies between them", first.Name(), f.Name())
		} else if c.info.DataFormat = max(c.info.DataFormat, f.DataFormat); f.Began.After(c.info.Began) {
			c.info.Began = f.Began
		}
	}
	for shard := range c.from {
		if err := c.take(shard, chains, rule); err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return c, nil
}

func (c *Combination) take(shard int, chains []*Chain, rule func(a, b grade) int) error {
	var grades []grade
	for _, chain := range chains {
		f := chain.newest()
		dump, err := f.dump(shard)
		if err != nil {
			return fmt.Errorf("%s: %w", f.Name(), err)
		}
		grades = append(grades, f.Loss.grade(shard, dump.Applied()))
	}
	best := choose(shard, grades, rule, &c.info.Loss)
	f := chains[best].newest()
	if c.from[shard], c.info.ShardsBegan = chains[best], append(c.info.ShardsBegan, f.Began); slices.Contains(f.Short, shard) {
		c.info.Short = append(c.info.Short, shard)
	}
	for i, chain := range chains {
		dumps, err := chain.dumps(shard)
		if err != nil {
			return err
		}
		list, err := ordersAmong(wholeRows(dumps), shard, grades[i].applied < grades[best].applied)
		if c.orders = append(append(c.orders, list...), chain.newest().Orders[shard]...); err != nil {
			return err
		}
	}
	return nil
}

// Loss is what the shards lack.
func (c *Combination) Loss() Loss { return c.info.Loss }

// ShardsFrom lists those that are taken from one of the backups.
func (c *Combination) ShardsFrom(chain *Chain) (shards []int) {
	for shard, from := range c.from {
		if from == chain {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Combined is the whole backup that they amount to. [BeginRestore] also takes their orders from it.
type Combined struct {
	io.ReadCloser
	orders []orders.Order
}

// Open returns it, to be closed.
func (c *Combination) Open() *Combined { return &Combined{Piped(c.writeWhole), c.orders} }

func (c *Combination) writeWhole(w io.Writer) error {
	out := newWriter(w, c.info)
	for shard, chain := range c.from {
		dumps, err := chain.dumps(shard)
		if err == nil {
			err = out.shard(func() error { return dumps[len(dumps)-1].Rewrite(out, wholeRows(dumps)) })
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return out.finish()
}
