package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLogGone reports a position that a log no longer has, or never had.
var ErrLogGone = fmt.Errorf("%w position in the log", ErrInvalid)

// LogItem is one item of a log.
type LogItem = store.LogItem

// LogPage is a run of one shard's log.
type LogPage struct {
	Items []LogItem
	// After is the position before the first item, and Head the end of the log.
	After, Head uint64
	// Omitted names the repos whose items were passed over. "" is one that is no longer known.
	Omitted []string
}

type logRequest struct {
	App      AppRef
	After    uint64
	MaxBytes int
	Wait     time.Duration
}

// Positions keeps those that readers see from being used twice.
type Positions interface {
	// Shift is added to the stored ones of an app's version.
	Shift(shard int, lane uint32) uint64
	// Await returns nil once a reader may be given all up to one.
	Await(ctx context.Context, shard int, position uint64) error
}

// tailLog waits for items.
func (q *Service) tailLog(ctx context.Context, s int, r logRequest) (page LogPage, err error) {
	if r.After == 0 {
		r.Wait = 0
	}
	// Await alone could miss an order to hide that has just been acknowledged.
	if err := q.views.barrier(ctx, s); err != nil {
		return LogPage{}, err
	}
	var omitted []string
	err = q.views.Await(ctx, s, r.Wait, nil, func(v store.View) (found bool, err error) {
		if page, err = q.readLog(v, r); err != nil {
			return false, err
		} else if r.After != 0 {
			r.After = page.After // It may have passed over hidden items.
		}
		omitted = append(omitted, page.Omitted...)
		return len(page.Items) > 0, nil
	})
	if err == nil {
		err = q.cfg.Positions.Await(ctx, s, page.Head)
	}
	if err != nil {
		return LogPage{}, err
	}
	slices.Sort(omitted)
	page.Omitted = slices.Compact(omitted)
	return page, nil
}

// readLog takes and gives positions as readers see them.
func (q *Service) readLog(v store.View, r logRequest) (LogPage, error) {
	a, err := q.findApp(v, r.App)
	if err != nil {
		return LogPage{}, err
	}
	head, err := v.LogHead(a)
	if err != nil {
		return LogPage{}, err
	}
	shift := q.cfg.Positions.Shift(int(v.Shard), a.Lane)
	page := LogPage{After: cmp.Or(r.After, a.Start+shift), Head: head + shift}
	switch {
	case a.Lapsed:
		return LogPage{}, ErrLoading
	case page.After <= shift:
		return LogPage{}, fmt.Errorf("%w: it is from before a restore, or of another version of the app", ErrLogGone)
	case page.After < a.Start+shift:
		return LogPage{}, fmt.Errorf("%w: it is older than what is kept", ErrLogGone)
	case page.After > page.Head:
		return LogPage{}, fmt.Errorf("%w: it is past the end, or of another version of the app", ErrLogGone)
	}
	for page.After < page.Head {
		all, err := v.ReadLog(a.ID, page.After-shift, min(r.MaxBytes, maxPageBytes), true)
		if errors.Is(err, store.ErrLogPosition) {
			return LogPage{}, fmt.Errorf("%w: it is inside an item", ErrLogGone)
		} else if err != nil {
			return LogPage{}, err
		} else if len(all) == 0 { // The rest has been erased.
			page.After, page.Omitted = page.Head, append(page.Omitted, "")
			break
		}
		tail, err := v.TailOf(all, page.After-shift)
		if err != nil {
			return LogPage{}, err
		}
		page.Items, page.After, page.Omitted = tail.Items, tail.After+shift, append(page.Omitted, tail.Omitted...)
		for i := range page.Items {
			page.Items[i].End += shift
		}
		if tail.After < all[len(all)-1].End {
			break
		}
	}
	return page, nil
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
	if notes := notesOf(ctx); notes != nil { // What a log lacks comes later, so a recent census will do.
		notes.note(r.q.censusAfter(time.Time{}).gaps)
	}
	return readShard(ctx, r.q.gate, r.q.calls.readLog, shard, logRequest{ref, after, maxBytes, wait})
}
