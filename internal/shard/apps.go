package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrConsumerDiffers reports a name that is taken by a consumer with other settings.
var ErrConsumerDiffers = errors.New("a consumer of this name exists with another filter or detail")

// MaxConsumers bounds the logs that each change is written to.
const MaxConsumers = 64

// ErrTooManyConsumers refuses one more.
var ErrTooManyConsumers = fmt.Errorf("the mirror has %d consumers already; drop one that you no longer run", MaxConsumers)

// appSet is a shard's apps at one moment. A change is published only under the
// set that it was prepared with.
type appSet struct {
	list []*appEntry
	last uint32 // the highest ID ever given
}

// appEntry is one app or consumer.
type appEntry struct {
	id       uint32
	name     string
	version  int
	consumer bool
	handler  app.App // nil if this node lacks it
	lapsed   atomic.Bool
	stacks   rate.Sometimes // a bug that panics on every repo must not fill the disk with them

	// Guarded by the proposer's lock.
	row     store.App
	head    uint64 // of its log, segment included
	segment []byte // items of the open entry
	// overSince is when its backlog passed the limit.
	overSince time.Time
}

func (s *appSet) find(name string, consumer bool) *appEntry {
	if i := slices.IndexFunc(s.list, func(a *appEntry) bool { return a.name == name && a.consumer == consumer }); i >= 0 {
		return s.list[i]
	}
	return nil
}

func (s *appSet) consumers() (n int) {
	for _, a := range s.list {
		if a.consumer {
			n++
		}
	}
	return n
}

func (l *Leader) loadApps(last uint32) (*appSet, error) {
	rows, err := l.view.Apps()
	set := &appSet{last: last}
	for _, row := range rows {
		a := l.newAppEntry(row)
		if a.head, err = l.view.LogHead(row); err != nil {
			break
		}
		set.list = append(set.list, a)
	}
	return set, err
}

func (l *Leader) newAppEntry(row store.App) *appEntry {
	a := &appEntry{id: row.ID, name: row.Name, version: row.Version, consumer: row.Consumer, row: row, head: row.Start}
	a.lapsed.Store(row.Lapsed)
	a.stacks.Interval = time.Minute
	if row.Consumer && l.env.NewConsumer != nil {
		if handler, err := l.env.NewConsumer(row.Spec); err == nil {
			a.handler = handler
		}
	}
	for _, c := range l.env.Apps {
		if !row.Consumer && c.Name == row.Name && c.Version == row.Version {
			a.handler = c.App
		}
	}
	return a
}

// changeApps lets fn add and drop apps, and waits for that to be applied.
func (l *Leader) changeApps(ctx context.Context, fn func(*entry) error) error {
	return l.log.commit(ctx, func(e *entry) error {
		defer func() { l.apps.Store(e.apps) }()
		return fn(e)
	})
}

func (l *Leader) addApp(e *entry, row store.App) {
	e.header.LastApp++
	row.ID, row.Start, row.Acked = e.header.LastApp, e.header.LogFloor+1, e.header.LogFloor+1
	row.Complete = e.header.LastRepo == 0
	e.PutApp(row)
	e.apps = &appSet{list: append(slices.Clone(e.apps.list), l.newAppEntry(row)), last: row.ID}
}

// adoptApps registers this node's apps. An older version that this node no
// longer has is dropped. While the shard has any other app that this node
// lacks, it waits: leading without the app would skip changes.
func (l *Leader) adoptApps() error {
	for warned := false; ; warned = true {
		var missing []string
		for _, a := range l.apps.Load().list {
			newer := func(c app.Config) bool { return !a.consumer && c.Name == a.name && c.Version > a.version }
			if a.handler == nil && slices.ContainsFunc(l.env.Apps, newer) {
				if err := l.drop(l.ctx, a); err != nil {
					return err
				}
			} else if a.handler == nil {
				missing = append(missing, fmt.Sprintf("%s version %d", a.name, a.version))
			}
		}
		if len(missing) == 0 {
			break
		}
		if !warned {
			l.logger.Error("this program lacks an app that the mirror feeds, so the shard stands still: run a program that has the app, or drop it", "apps", missing)
		}
		if !syncx.Sleep(l.ctx, 200*time.Millisecond) {
			return ErrStopped
		}
	}
	for _, c := range l.env.Apps {
		has := func(a *appEntry) bool { return !a.consumer && a.name == c.Name && a.version == c.Version }
		if slices.ContainsFunc(l.apps.Load().list, has) {
			continue
		}
		err := l.changeApps(l.ctx, func(e *entry) error {
			l.addApp(e, store.App{Name: c.Name, Version: c.Version})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// AddConsumer registers a consumer of the feed, unless it exists.
func (l *Leader) AddConsumer(ctx context.Context, name string, spec []byte, rewound time.Duration) error {
	return l.changeApps(ctx, func(e *entry) error {
		if a := e.apps.find(name, true); a == nil {
			if e.apps.consumers() >= MaxConsumers {
				return ErrTooManyConsumers
			}
			l.addApp(e, store.App{Name: name, Consumer: true, Spec: spec, Rewound: rewound})
		} else if !bytes.Equal(a.row.Spec, spec) {
			return ErrConsumerDiffers
		}
		return nil
	})
}

// Drop removes a consumer, or every version of an app, with all its data.
func (l *Leader) Drop(ctx context.Context, name string, consumer bool) error {
	for {
		a := l.apps.Load().find(name, consumer)
		if a == nil {
			return l.log.settle(ctx)
		}
		if err := l.drop(ctx, a); err != nil {
			return err
		}
	}
}

func (l *Leader) drop(ctx context.Context, a *appEntry) error {
	// The log's runs are found through the store, so first it must stop growing.
	if err := l.lapse(ctx, a, true); err != nil {
		return err
	}
	return l.changeApps(ctx, func(e *entry) error {
		e.header.LogFloor = max(e.header.LogFloor, a.head)
		e.DeleteApp(a.id)
		e.apps = &appSet{list: slices.DeleteFunc(slices.Clone(e.apps.list), func(b *appEntry) bool { return a == b }), last: e.apps.last}
		return nil
	})
}

// update changes an app's row, unless the app has been dropped.
func (a *appEntry) update(e *entry, fn func(*store.App)) {
	if slices.Contains(e.apps.list, a) {
		fn(&a.row)
		e.PutApp(a.row)
	}
}
