package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/orders"
)

// A shard's orders are the merge of all the objects in its folder. None is ever written over, and one is deleted only
// by a leader that has read it and then stored all that it knows. So an upload that is late, or missing from a listing, undoes nothing.
const (
	ordersPerObject = 20_000
	objectsAtOnce   = 8
)

func ordersDir(cluster string) string { return "exclusions/orders/" + cluster + "/" }

func shardOrdersDir(cluster string, shard int) string {
	return fmt.Sprintf("%s%04d/", ordersDir(cluster), shard)
}

type ordersObject struct {
	Orders []orders.Order `json:"orders,omitempty"`
	// Whole names an upload of all the shard's orders, which has so many Objects.
	Whole   string `json:"whole,omitempty"`
	Objects int    `json:"objects,omitempty"`
}

// Kept is what one cluster has stored of one shard's orders.
type Kept struct {
	Orders orders.Set
	// Whole is set if they include an upload of all, and no object is damaged.
	Whole bool
	// Additions counts the objects besides that upload's.
	Additions int
	// List is the shard's list from before orders had places, if it has one and they are not whole.
	List *ShardList

	keys []string
}

func (a *Archive) readOrders(ctx context.Context, keys []string) (Kept, error) {
	objects, damaged := make([]ordersObject, len(keys)), make([]bool, len(keys))
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(objectsAtOnce)
	for i, key := range keys {
		g.Go(func() error {
			err := a.getListed(ctx, key, &objects[i])
			if damaged[i] = errors.Is(err, ErrDamaged); damaged[i] {
				objects[i], err = ordersObject{}, nil
			}
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return Kept{}, err
	}
	kept, found := Kept{Orders: orders.Set{}, keys: keys}, map[string]int{}
	for _, o := range objects {
		kept.Orders.Add(o.Orders)
		if found[o.Whole]++; found[o.Whole] == o.Objects {
			kept.Whole, kept.Additions = !slices.Contains(damaged, true), len(keys)-o.Objects
		}
	}
	return kept, nil
}

// getListed reads an object that a listing had. It takes two readings to call it damaged.
func (a *Archive) getListed(ctx context.Context, key string, v any) error {
	err := a.getJSON(ctx, key, v)
	if errors.Is(err, ErrDamaged) {
		err = a.getJSON(ctx, key, v)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("the list of exclusions changed as it was read, so its cluster is still running: try again")
	}
	return err
}

// kept reads a shard's objects, of which list gives those in a folder.
func (a *Archive) kept(ctx context.Context, cluster string, shard int, list func(dir string) ([]string, error)) (Kept, error) {
	keys, err := list(shardOrdersDir(cluster, shard))
	if err != nil {
		return Kept{}, err
	}
	kept, err := a.readOrders(ctx, keys)
	if err != nil || kept.Whole {
		return kept, err
	} else if keys, err = list(listDir(cluster, shard)); err != nil || len(keys) == 0 {
		return kept, err
	}
	kept.List, kept.keys = new(ShardList), slices.Concat(kept.keys, keys)
	if err = a.getListed(ctx, slices.Max(keys), kept.List); errors.Is(err, ErrDamaged) {
		kept.List, err = nil, nil
	}
	return kept, err
}

// KeptOrders returns what a cluster has stored for a shard. If that is not all, its predecessors' follow, back to one who had all.
func (a *Archive) KeptOrders(ctx context.Context, cluster string, shard int) (all []Kept, _ error) {
	list := func(dir string) ([]string, error) { return bucket.Keys(ctx, a, dir) }
	for clusters := []string{cluster}; len(all) < len(clusters); {
		kept, err := a.kept(ctx, clusters[len(all)], shard, list)
		if all = append(all, kept); err != nil || kept.Whole || kept.List != nil {
			return all, err
		} else if len(all) > 1 {
			continue
		}
		claims, err := list(clustersDir)
		if err != nil {
			return nil, err
		}
		for _, key := range slices.Backward(claims) {
			if id := strings.TrimSuffix(key[strings.LastIndexByte(key, '-')+1:], jsonSuffix); id != cluster {
				clusters = append(clusters, id)
			}
		}
	}
	return all, nil
}

// AddOrders stores some of a shard's orders.
func (a *Archive) AddOrders(ctx context.Context, cluster string, shard int, list []orders.Order) error {
	for chunk := range slices.Chunk(list, ordersPerObject) {
		if err := a.putJSON(ctx, shardOrdersDir(cluster, shard)+rand.Text()+jsonSuffix, ordersObject{Orders: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// ReplaceOrders stores all of a shard's orders, which must include those of old, and then deletes the objects that old was read from.
func (a *Archive) ReplaceOrders(ctx context.Context, cluster string, shard int, all []orders.Order, old Kept) error {
	object := ordersObject{Whole: rand.Text(), Objects: len(all)/ordersPerObject + 1}
	for i := range object.Objects {
		object.Orders = all[i*ordersPerObject : min((i+1)*ordersPerObject, len(all))]
		if err := a.putJSON(ctx, shardOrdersDir(cluster, shard)+rand.Text()+jsonSuffix, object); err != nil {
			return err
		}
	}
	return a.Delete(ctx, old.keys...)
}

// addLists returns for how many shards a cluster has stored all.
func (a *Archive) addLists(ctx context.Context, all *Listed, c Cluster) (shards int, _ error) {
	folders := map[string][]string{}
	for _, dir := range []string{listsDir(c.ID), ordersDir(c.ID)} {
		keys, err := bucket.Keys(ctx, a, dir)
		if err != nil {
			return 0, err
		}
		for _, key := range keys {
			folders[path.Dir(key)+"/"] = append(folders[path.Dir(key)+"/"], key)
		}
	}
	for shard := range c.Shards {
		kept, err := a.kept(ctx, c.ID, shard, func(dir string) ([]string, error) { return folders[dir], nil })
		if err != nil {
			return 0, err
		}
		if all.Orders = append(all.Orders, kept.Orders.Sorted()...); kept.List != nil {
			all.Orders, all.Unplaced = append(all.Orders, kept.List.Lines()...), true
		}
		if kept.Whole || kept.List != nil {
			shards++
		}
	}
	return shards, nil
}
