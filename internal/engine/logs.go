package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLogGone reports a position that a log no longer has, or never had.
var ErrLogGone = errors.New("the log does not hold this position")

// LogItem is one item of a log.
type LogItem = store.LogItem

// LogPage is a run of one shard's log.
type LogPage struct {
	Items []LogItem
	// After is the position before the first item, and Head the end of the log.
	After, Head uint64
}

// appCalls drop and promote the versions of Go apps, and read their logs.
type appCalls struct {
	drop, promote *cluster.Method[appRef, none]
	readLog       *cluster.Method[logRequest, LogPage]
}

type logRequest struct {
	App      appRef
	After    uint64
	MaxBytes int
	Wait     time.Duration
}

func (n *Node) registerAppCalls() appCalls {
	return appCalls{
		drop: onLeader(n, "app.drop", func(ctx context.Context, l *shard.Leader, r appRef) error {
			return l.Drop(ctx, r.Name, r.Version)
		}),
		promote: onLeader(n, "app.promote", func(ctx context.Context, l *shard.Leader, r appRef) error {
			return l.Promote(ctx, r.Name, r.Version)
		}),
		readLog: cluster.Register(n.cluster, "log.read", cluster.AnyReplica, n.tailLog),
	}
}

// tailLog waits for items, and gives them the positions that readers see.
func (n *Node) tailLog(ctx context.Context, s int, r logRequest) (page LogPage, err error) {
	shift := n.LogShift()
	if r.After != 0 && r.After <= shift {
		return LogPage{}, fmt.Errorf("%w: it is from before a restore", ErrLogGone)
	}
	r.After -= min(r.After, shift)
	if r.After == 0 {
		r.Wait = 0
	}
	err = n.await(ctx, s, r.Wait, func(v store.View) (found bool, err error) {
		page, err = n.readLog(v, r)
		return len(page.Items) > 0, err
	})
	page.After, page.Head = page.After+shift, page.Head+shift
	for i := range page.Items {
		page.Items[i].End += shift
	}
	return page, err
}

func (n *Node) readLog(v store.View, r logRequest) (LogPage, error) {
	a, err := n.findApp(v, r.App)
	if err != nil {
		return LogPage{}, err
	}
	page := LogPage{After: cmp.Or(r.After, a.Start)}
	if page.Head, err = v.LogHead(a); err != nil {
		return LogPage{}, err
	}
	switch {
	case a.Lapsed:
		return LogPage{}, ErrLoading
	case page.After < a.Start:
		return LogPage{}, fmt.Errorf("%w: it is older than what is kept", ErrLogGone)
	case page.After > page.Head:
		return LogPage{}, fmt.Errorf("%w: it is past the end", ErrLogGone)
	case page.After == page.Head:
		return page, nil
	}
	page.Items, err = v.ReadLog(a.ID, page.After, min(r.MaxBytes, maxPageBytes), true)
	if errors.Is(err, store.ErrLogPosition) {
		err = fmt.Errorf("%w: it is inside an item", ErrLogGone)
	}
	return page, err
}

// Log returns the app's items after a position in one shard, waiting a while if
// there are none. Position 0 stands for the oldest item that is kept.
func (r *Reader) Log(ctx context.Context, shard int, after uint64, maxBytes int, wait time.Duration) (LogPage, error) {
	ref, err := r.app(ctx)
	if err != nil {
		return LogPage{}, err
	} else if shard < 0 || shard >= r.n.Shards() {
		return LogPage{}, fmt.Errorf("%w shard %d", ErrInvalid, shard)
	}
	return r.n.calls.readLog.Call(ctx, shard, logRequest{ref, after, maxBytes, wait})
}
