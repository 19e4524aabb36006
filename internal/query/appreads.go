package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// AppRef names an app at one version.
type AppRef struct {
	Name    string
	Version int
}

// appRequest is a read of one app's state.
type appRequest[T any] struct {
	App AppRef
	Arg T
}

// countRequest is a read of some counters. If it asks for gaps, they follow the sums as one more number.
type countRequest struct {
	App     AppRef
	Arg     [][]byte
	gapsAsk `cbor:",omitempty"`
}

type appReads struct {
	apps        *rpc.Method[none, []appStatus]
	sum         *rpc.Method[countRequest, []int64]
	get, lookup sizedMethod[appRequest[[]Key], [][]byte]
	scan        sizedMethod[appRequest[scanRequest], scanPage]
	counters    sizedMethod[appRequest[Range], counterPage]
	count       sizedMethod[appRequest[talliesRequest], tallies]
	hits        sizedMethod[appRequest[hitsRequest], heldHits]
	recent      sizedMethod[appRequest[int], [][]byte]
	readLog     *rpc.Method[logRequest, LogPage]
}

// appStatus is an app in one shard.
type appStatus struct {
	App   store.App
	Head  uint64
	Repos uint32 // about how many the shard has
}

func refOf(a store.App) AppRef { return AppRef{a.Name, a.Version} }

func (q *Service) findApp(v store.View, ref AppRef) (store.App, error) {
	apps, err := layers.SharedApps(v)
	for i := range apps {
		if a := &apps[i]; a.Name == ref.Name && a.Version == ref.Version && !a.Consumer {
			return *a, err
		}
	}
	if err != nil {
		return store.App{}, err
	}
	for _, a := range apps {
		if a.Name == ref.Name && a.Version > ref.Version && !a.Consumer && !a.Dropping {
			return store.App{}, fmt.Errorf("the mirror has gone on to version %d of app %s, and this node's program has %d%.0w", a.Version, a.Name, ref.Version, ErrLoading)
		}
	}
	return store.App{}, ErrLoading
}

// completeApp is findApp for a read of the app's state.
func (q *Service) completeApp(v store.View, ref AppRef) (store.App, error) {
	a, err := q.findApp(v, ref)
	if err == nil && !a.Complete {
		err = ErrLoading
	}
	return a, cmp.Or(q.lost(int(v.Shard)), err)
}

// onApp registers a linearizable read of an app's state, whose answer seldom exceeds usual bytes.
func onApp[T, Resp any](q *Service, name string, usual func(T) int, fn func(store.View, store.App, T, *room) (Resp, error)) sizedMethod[appRequest[T], Resp] {
	m := registerSized(q, name, costly, func(r appRequest[T]) int { return usual(r.Arg) }, func(v store.View, r appRequest[T], room *room) (resp Resp, _ error) {
		a, err := q.completeApp(v, r.App)
		if err != nil {
			return resp, err
		}
		return fn(v, a, r.Arg, room)
	})
	m.marks = q
	return m
}

// readSums gives the shares of all the shards that it can answer for as those of the first of them. They all have one request.
func (q *Service) readSums(ctx context.Context, shards []int, reqs []countRequest) ([][]int64, []error) {
	sums := make([][]int64, len(shards))
	return sums, q.pass(ctx, shards, costly, func(p *pass) {
		failed := func() (n int) {
			for _, err := range p.errs {
				if err != nil {
					n++
				}
			}
			return n
		}
		for { // A shard that fails in the middle is left out of the next try.
			var told atomic.Uint32
			groups := p.groups(reqs[0].App, true, func(_ int, v store.View) error {
				gaps, err := reqs[0].answer(v)
				told.Or(uint32(gaps))
				return err
			})
			if groups == nil {
				return
			}
			apps, before := make([]uint32, q.cluster.Shards()), failed()
			for _, g := range groups {
				for _, v := range g.views {
					apps[v.Shard] = g.app
				}
			}
			count := p.moment.Count(apps, reqs[0].Arg)
			if p.eachGroup(groups, func(g *group) error { return count.Read(g.views) }); failed() == before {
				share := count.Sums()
				if gaps := told.Load(); gaps != 0 {
					share = append(slices.Clip(share), int64(gaps))
				}
				sums[slices.Index(p.errs, nil)] = share
				return
			}
		}
	})
}

func usualValueBytes(keys []Key) int { return (4 + len(keys)) * 2 * entryBytes }

func usualRecentBytes(size int) int { return min(size, 64<<10) + entryBytes }

// readKeys reads one kind of row that belongs to a repo.
func readKeys(read func(*layers.AppRows, layers.Space, []byte) ([]byte, error)) func(store.View, store.App, []Key, *room) ([][]byte, error) {
	return func(v store.View, a store.App, keys []Key, room *room) ([][]byte, error) {
		rows, err := layers.OpenAppRows(v)
		if err != nil {
			return nil, err
		}
		defer rows.Close() // Each read returns its errors.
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
			value, err := read(rows, layers.Space{App: a.ID, Repo: s.ID}, k.Key)
			if err != nil {
				return nil, err
			}
			return value, room.use(len(value))
		})
	}
}

func (q *Service) registerAppReads() appReads {
	return appReads{
		apps: OnReplica(q.views, "app.list", func(v store.View, _ none) ([]appStatus, error) {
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
		readLog:  rpc.Register(q.cluster.Calls(), "log.read", rpc.AnyReplica, q.tailLog),
		sum:      rpc.RegisterJoint(q.cluster.Calls(), "app.sum", q.readSums),
		get:      onApp(q, "app.get", usualValueBytes, readKeys((*layers.AppRows).Private)),
		lookup:   onApp(q, "app.lookup", usualValueBytes, readKeys((*layers.AppRows).Indexed)),
		scan:     onGroups(q, "app.scan", usualScanBytes, scanGroup),
		counters: onGroups(q, "app.counters", usualCounterBytes, listCounters),
		count:    onGroups(q, "app.count", usualTalliesBytes, countGroup),
		hits:     onGroups(q, "app.hits", usualHitsBytes, q.findHits),
		recent: onApp(q, "app.recent", usualRecentBytes, func(v store.View, a store.App, size int, room *room) ([][]byte, error) {
			head, err := v.LogHead(a)
			if err != nil {
				return nil, err
			}
			length := min(head-a.Start, uint64(size))
			if err := room.use(int(length)); err != nil {
				return nil, err
			}
			return v.Recent(a.ID, head-length, size)
		}),
	}
}
