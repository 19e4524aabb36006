package lake

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// sweepEvery is also how long an old manifest stays, which a query needs only while it is planned.
const sweepEvery = time.Minute

func (s *session) keepSweeping() {
	for before := int64(0); ; {
		newest := s.state.Load().Number
		if err := s.sweep(before); err != nil && s.ctx.Err() == nil {
			s.follower.Logger.Warn("the export cannot delete its old files, and will try again", "err", err)
		}
		if before = newest; !syncx.Sleep(s.ctx, min(sweepEvery, s.Keep)) {
			return
		}
	}
}

// sweep deletes the manifests before a number, and the files that nobody needs. It is safe
// also if the session has been overtaken: a successor has a term above its last manifest, and uses no other file that this session does not.
func (s *session) sweep(before int64) error {
	earlier, now := s.state.Load(), time.Now()
	names, err := s.listAll(s.ctx)
	if err != nil {
		return err
	}
	needed := map[string]bool{}
	for name := range s.unfinished.Range { // This comes first, since a file leaves it after its commit.
		needed[name.(string)] = true
	}
	s.committing.Lock()
	m, err := s.state.Load(), s.failed
	horizon := s.horizon(names, now)
	s.swept = horizon
	if s.committing.Unlock(); err != nil {
		return err
	}
	for _, f := range m.Files {
		needed[f.Name] = true
	}
	slices.Sort(names)
	for _, f := range earlier.Files {
		if _, listed := slices.BinarySearch(names, f.Name); !listed && needed[f.Name] {
			s.follower.Logger.Error("a file is gone, so the view is wrong: put it back, or drop the consumer and give the export a new folder", "file", f.Name)
			break
		}
	}
	var strays []file
	err = s.store.remove(s.ctx, slices.DeleteFunc(names, func(name string) bool {
		if number, ok := numberOf(name); ok {
			return number >= before
		} else if _, until, ok := leaseOf(name); ok {
			return until.After(now)
		}
		term, ok := termOf(name)
		at, retired := m.Retired[name]
		if !ok || term > m.Number || needed[strings.TrimSuffix(name, partial)] {
			return true
		} else if retired {
			return !at.Before(horizon)
		} else if term != s.term && s.store.mayReplace() { // A query may have begun on a manifest that has been replaced.
			strays = append(strays, file{Name: name})
			return true
		}
		return false
	}))
	if strays != nil {
		err = errors.Join(err, s.commit(s.ctx, func(next *manifest) { next.retire(strays) }))
	}
	return err
}

// makeRoom is for a disk with no room for a manifest, without which there is no sweep. It deletes what no writer could commit.
func (w *writer) makeRoom(ctx context.Context, last *manifest) error {
	now := time.Now()
	names, err := w.listAll(ctx)
	if err != nil {
		return err
	}
	horizon := w.horizon(names, now)
	return w.store.remove(ctx, slices.DeleteFunc(names, func(name string) bool {
		number, isManifest := numberOf(name)
		at, retired := last.Retired[name]
		needless := strings.HasSuffix(name, partial) || isManifest && number < last.Number || retired && at.Before(horizon)
		return !needless
	}))
}

func (w *writer) listAll(ctx context.Context) (names []string, _ error) {
	for _, dir := range allDirs {
		listed, err := w.store.list(ctx, dir)
		if err != nil {
			return nil, err
		}
		names = append(names, listed...)
	}
	return names, nil
}
