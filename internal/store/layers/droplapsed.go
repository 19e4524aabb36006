package layers

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A purge takes back no addition that has lapsed, and leaves its row to the merges. One that is made while the date is
// in doubt keeps that row, and may use up the purge's mark. So an erasure looks for the rows themselves.

// ErrUndated says that rows which may have lapsed cannot be dropped yet.
var ErrUndated = errors.New("a sure date, to drop the lapsed keys of expiring counters: the relay or the directory must answer, and this machine's clock must not be slow")

// DropLapsed returns once the shard's closed layers hold no row that AddUntil would have passed over at a date.
// Any row might be one if the date is zero. It reports false as DropPurged does.
func (m *Merger) DropLapsed(ctx context.Context, s store.Shard, date time.Time) (dropped bool, err error) {
	defer m.press(s)()
	return m.newSearch(date).rewrite(ctx, &m.failures, func(search *lapseSearch) (room int64, _ error) {
		snapshot := m.DB.NewSnapshot()
		defer snapshot.Close()
		v := store.View{Shard: s, Reader: snapshot}
		apps, err := v.Apps()
		if err != nil || len(apps) == 0 {
			return 0, err
		}
		r, err := OpenAppRows(v)
		if errors.Is(err, store.ErrUpgrading) { // Format 1 had no such rows.
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		var ids []uint32
		for _, a := range apps {
			ids = append(ids, a.ID)
		}
		for _, l := range r.list.closed {
			if search.finds(r, unlisted{s, l.layerID}, l, ids) {
				room = max(room, l.bytes, 1)
			}
		}
		return room, r.Close()
	})
}

// CleanseIndex is [Index.Cleanse], and DropLapsed for the index's files.
func (m *Merger) CleanseIndex(ctx context.Context, date time.Time) (done bool, err error) {
	x := m.Index
	if done, err = x.Cleanse(ctx); !done || x == nil {
		return done, err
	}
	done, err = m.newSearch(date).rewrite(ctx, &x.failed, func(search *lapseSearch) (room int64, _ error) {
		c, r := x.census(), new(AppRows)
		defer c.release()
		for i, run := range c.Runs {
			if search.finds(r, run.ID, run.layer(), slices.Collect(maps.Keys(run.Apps))) {
				room = roomFor(c.Runs[:i+1])
			}
		}
		x.changed.Raise()
		return room, r.Close()
	})
	if !done {
		return false, err
	}
	return x.Cleanse(ctx) // It waits for the replaced files to go.
}

// lapseSearch reads each layer or run once, and has those written anew that hold a row of its minute or before.
type lapseSearch struct {
	*Merger
	minute uint32
	holds  map[any]bool // by the key for Merger.lapsing
}

func (m *Merger) newSearch(date time.Time) *lapseSearch {
	s := &lapseSearch{m, minuteOf(date.Add(-keepLapsed)), map[any]bool{}}
	if date.IsZero() {
		s.minute = math.MaxUint32
	}
	return s
}

func (s *lapseSearch) isDated() bool { return s.droppableMinute() >= s.minute }

// rewrite calls look until that finds nothing, and so needs no room.
func (s *lapseSearch) rewrite(ctx context.Context, failures *atomic.Int64, look func(*lapseSearch) (room int64, _ error)) (done bool, _ error) {
	defer func() {
		for key := range s.holds {
			s.lapsing.Delete(key)
		}
	}()
	for failed := failures.Load(); ; {
		switch room, err := look(s); {
		case err != nil || room == 0:
			return err == nil, err
		case !s.isDated():
			return false, ErrUndated
		case failures.Load() != failed || room > s.mostRoom():
			return false, nil
		case !syncx.Sleep(ctx, planEvery/10):
			return false, ctx.Err()
		}
	}
}

func (s *lapseSearch) finds(r *AppRows, key any, l Layer, apps []uint32) bool {
	holds, known := s.holds[key]
	if !known {
		holds = slices.ContainsFunc(apps, func(app uint32) bool { return r.hasLapsed(l, app, s.minute) })
		s.holds[key] = holds
	}
	if holds && s.isDated() {
		s.lapsing.Store(key, nil)
	}
	return holds
}

func (r *AppRows) hasLapsed(l Layer, app, minute uint32) bool {
	start := Space{App: app}.start(nil, kindExpiring).Clip()
	for rows := r.merged([]Layer{l}, kv.Span{Lo: start, Hi: start.End()}, leastAhead); rows.next(); {
		if l.run == nil && lapsed(rows.Key, minute) || l.run != nil && lapsed(nameOf(rows.Key), minute) {
			return true
		}
	}
	return false
}

// lapsingRuns counts the first runs, up to the last that must be written anew.
func (m *Merger) lapsingRuns(runs []*run) int {
	for i, r := range slices.Backward(runs) {
		if _, due := m.lapsing.Load(r.ID); due {
			return i + 1
		}
	}
	return 0
}
