package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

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

type logRequest struct {
	App      AppRef
	After    uint64
	MaxBytes int
	Wait     time.Duration
}

// tailLog waits for items, and gives them the positions that readers see.
func (q *Service) tailLog(ctx context.Context, s int, r logRequest) (page LogPage, err error) {
	shift := q.cfg.LogShift()
	if r.After != 0 && r.After <= shift {
		return LogPage{}, fmt.Errorf("%w: it is from before a restore", ErrLogGone)
	}
	r.After -= min(r.After, shift)
	if r.After == 0 {
		r.Wait = 0
	}
	err = q.views.Await(ctx, s, r.Wait, func(v store.View) (found bool, err error) {
		page, err = q.readLog(v, r)
		return len(page.Items) > 0, err
	})
	page.After, page.Head = page.After+shift, page.Head+shift
	for i := range page.Items {
		page.Items[i].End += shift
	}
	return page, err
}

func (q *Service) readLog(v store.View, r logRequest) (LogPage, error) {
	a, err := q.findApp(v, r.App)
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
	} else if shard < 0 || shard >= r.q.cluster.Shards() {
		return LogPage{}, fmt.Errorf("%w shard %d", ErrInvalid, shard)
	}
	return r.q.calls.readLog.Call(ctx, shard, logRequest{ref, after, maxBytes, wait})
}
