package engine

import (
	"context"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/store"
)

// appRef names an app at one version, or a consumer.
type appRef struct {
	Name     string
	Version  int
	Consumer bool
}

// appRequest is a read of one app's state.
type appRequest[T any] struct {
	App appRef
	Arg T
}

type appReads struct {
	apps        *cluster.Method[none, []appStatus]
	sum         *cluster.Method[appRequest[[][]byte], []int64]
	get, lookup *cluster.Method[appRequest[[]Key], [][]byte]
	scan        *cluster.Method[appRequest[Range], []IndexEntry]
	recent      *cluster.Method[appRequest[int], [][]byte]
}

// appStatus is an app in one shard.
type appStatus struct {
	App   store.App
	Head  uint64
	Repos uint32 // about how many the shard has
}

func refOf(a store.App) appRef { return appRef{a.Name, a.Version, a.Consumer} }

// appKey finds an app's ID in one shard. IDs are never reused, so one that is
// out of date only finds nothing.
type appKey struct {
	app   appRef
	shard store.Shard
}

func (n *Node) findApp(v store.View, ref appRef) (store.App, error) {
	// One row is found in the newest table that has it, while a scan opens them all.
	key := appKey{ref, v.Shard}
	if id, known := n.appIDs.Load(key); known {
		if a, err := v.App(id.(uint32)); err != nil || refOf(a) == ref {
			return a, err
		}
		n.appIDs.Delete(key)
	}
	apps, err := v.Apps()
	for _, a := range apps {
		if refOf(a) == ref {
			n.appIDs.Store(key, a.ID)
			return a, err
		}
	}
	switch {
	case err != nil:
		return store.App{}, err
	case ref.Consumer:
		return store.App{}, ErrUnknownConsumer
	}
	return store.App{}, ErrLoading
}

// onApp registers a linearizable read of an app's state, which yields to the stream.
func onApp[T, Resp any](n *Node, name string, fn func(store.View, store.App, T) (Resp, error)) *cluster.Method[appRequest[T], Resp] {
	return cluster.Register(n.cluster, name, cluster.AnyReplica, func(ctx context.Context, s int, r appRequest[T]) (resp Resp, err error) {
		if err := n.barrier(ctx, s); err != nil {
			return resp, err
		}
		release, err := n.env.Pacer.Query(ctx)
		if err != nil {
			return resp, err
		}
		defer release()
		err = n.committed(s, func(v store.View) error {
			a, err := n.findApp(v, r.App)
			if err != nil {
				return err
			} else if !a.Complete {
				return ErrLoading
			}
			resp, err = fn(v, a, r.Arg)
			return err
		})
		return resp, err
	})
}

// readKeys reads one kind of row that belongs to a repo.
func readKeys(read func(store.View, store.Space, []byte, uint64) ([]byte, error)) func(store.View, store.App, []Key) ([][]byte, error) {
	return func(v store.View, a store.App, keys []Key) ([][]byte, error) {
		states := map[string]actor.State{}
		return mapErr(keys, func(k Key) (_ []byte, err error) {
			s, known := states[k.DID]
			if !known {
				s, err = v.State(k.DID)
				states[k.DID] = s
			}
			if err != nil || !s.Served() {
				return nil, err
			}
			return read(v, store.Space{Shard: v.Shard, App: a.ID, Repo: s.ID}, k.Key, s.Stage)
		})
	}
}

func (n *Node) registerAppReads() appReads {
	return appReads{
		apps: onReplica(n, "app.list", func(v store.View, _ none) ([]appStatus, error) {
			apps, err := v.Apps()
			if err != nil {
				return nil, err
			}
			header, err := v.Header()
			if err != nil {
				return nil, err
			}
			return mapErr(apps, func(a store.App) (appStatus, error) {
				head, err := v.LogHead(a)
				return appStatus{a, head, header.LastRepo}, err
			})
		}),
		sum:    onApp(n, "app.sum", func(v store.View, a store.App, keys [][]byte) ([]int64, error) { return v.Sums(a.ID, keys) }),
		get:    onApp(n, "app.get", readKeys(store.View.Private)),
		lookup: onApp(n, "app.lookup", readKeys(store.View.Indexed)),
		scan: onApp(n, "app.scan", func(v store.View, a store.App, r Range) (entries []IndexEntry, err error) {
			err = v.Scan(a.ID, r, func(e IndexEntry) bool {
				if e.DID != "" {
					entries = append(entries, e)
				}
				return len(entries) < r.Limit
			})
			return entries, err
		}),
		recent: onApp(n, "app.recent", func(v store.View, a store.App, size int) (items [][]byte, err error) {
			head, err := v.LogHead(a)
			if err != nil {
				return nil, err
			}
			page, err := v.ReadLog(a.ID, head-min(head-a.Start, uint64(size)), size, false)
			for _, item := range page {
				items = append(items, item.Data)
			}
			return items, err
		}),
	}
}
