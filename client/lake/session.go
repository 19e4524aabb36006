package lake

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	random "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/export/table"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// stopGrace is how long a sink that is stopping tries to give up its lease.
const stopGrace = 5 * time.Second

var errOvertaken = errors.New("another export has taken the folder over")

// writer is what lasts from one session to the next.
type writer struct {
	Sink
	follower    *sink.Follower
	store       store
	sizes       sizes
	compression parquet.WriterOption
	name        string
	// arrived is raised by changes that have come.
	arrived syncx.Signal
}

func newWriter(s Sink, follower *sink.Follower, st store, sizes sizes) *writer {
	w := &writer{s, follower, st, sizes, table.Compression(s.Zstd), rand.Text(), syncx.NewSignal()}
	follower.Arrived = w.arrived.Raise
	return w
}

func (w *writer) renewEvery() time.Duration { return min(w.Every, DefaultEvery) }

// session is one turn at writing the folder. It ends at the first commit that fails, since that may still take effect.
type session struct {
	*writer
	ctx        context.Context
	cancel     context.CancelCauseFunc
	background sync.WaitGroup
	// term is the number of the manifest that began it.
	term           int64
	files, version atomic.Int64
	// unfinished has the names of the files that may yet be committed.
	unfinished sync.Map
	// rewinding is read-locked by each compaction.
	rewinding sync.RWMutex

	committing sync.Mutex
	failed     error
	written    []byte    // the last manifest
	swept      time.Time // the last sweep's horizon
	state      atomic.Pointer[manifest]
}

// takeOver waits for the folder's lease. The lease only keeps two sinks from taking turns; nothing rests on it.
func (w *writer) takeOver(ctx context.Context, node string) (*session, error) {
	s := &session{writer: w}
	var last manifest
	var seen time.Time
	err := w.follower.StandBy(ctx, func() (bool, error) {
		m, err := readNewest(ctx, w.store)
		if err != nil {
			return false, sink.Passing(err)
		} else if m.Number == 0 || m.isUnused() && w.checkOwn(m) != nil { // A start with a mistaken flag binds nobody.
			if err := w.follower.CheckNew(ctx, node); err != nil {
				if number, _ := newestNumber(ctx, w.store); number == m.Number { // Otherwise the consumer is a rival's, which has just begun.
					return false, err
				}
				return false, nil
			}
			m.Layout, m.Consumer, m.Collections, m.Cursors, m.Partial = layout, w.Consumer, w.Collections, []string{""}, []string{loading}
		}
		if m.Number != last.Number {
			seen = time.Now()
		}
		last = m
		return m.Writer == "" || m.Writer == w.name || max(time.Since(m.At), time.Since(seen)) > m.Lease, w.checkOwn(m)
	})
	if err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.term = last.Number + 1
	s.files.Store(random.Int64N(firstCounts))
	s.version.Store(last.Version)
	s.state.Store(&last)
	began := time.Now()
	err = s.commit(ctx, func(next *manifest) {
		next.upgrade()
		if next.Writer, next.Lease = w.name, 2*w.renewEvery()+w.sizes.leaseSlack; len(next.Cursors) != w.follower.Workers {
			next.Cursors = w.follower.Redivide(next.Cursors)
		}
	})
	if err == nil {
		// Some stores take both of two writes that overlap. By now a rival's has replaced this one, and a second commit finds that out.
		syncx.Sleep(ctx, time.Since(began))
		err = s.commit(ctx, func(*manifest) {})
	}
	if isFull(err) {
		err = errors.Join(err, w.makeRoom(ctx, s.state.Load()))
	}
	if err != nil {
		return nil, err
	}
	s.background.Go(s.hold)
	s.background.Go(s.keepSweeping)
	s.background.Go(s.keepCompacting)
	return s, nil
}

func (w *writer) checkOwn(m manifest) error {
	sorted := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	switch {
	case m.Layout > layout:
		return fmt.Errorf("%s was written by a later release", w.Folder)
	case m.Consumer != w.Consumer:
		return fmt.Errorf("%s follows the consumer %q: name that one, or a new folder", w.Folder, m.Consumer)
	case !slices.Equal(sorted(m.Collections), sorted(w.Collections)):
		return fmt.Errorf("%s has %s collections: name the same, or a new folder and consumer", w.Folder, cmp.Or(strings.Join(m.Collections, ","), "all"))
	}
	return nil
}

// end takes a nil session too.
func (s *session) end() {
	if s == nil {
		return
	}
	s.cancel(nil)
	s.background.Wait()
	_ = s.commit(s.ctx, func(next *manifest) { next.Writer = "" }) // If this fails, a successor waits for the lease to end.
}

// commit writes the next manifest. It goes on for stopGrace after ctx, so that a sink which stops knows the last one.
func (s *session) commit(ctx context.Context, edit func(next *manifest)) error {
	s.committing.Lock()
	defer s.committing.Unlock()
	if s.failed != nil {
		return s.failed
	}
	ctx, end := sink.WithGrace(ctx, stopGrace)
	defer end()
	next := *s.state.Load()
	next.Number, next.At, next.Version = next.Number+1, time.Now().UTC(), s.version.Load()
	next.Cursors, next.Files = slices.Clone(next.Cursors), slices.Clone(next.Files)
	next.Retired = maps.Collect(maps.All(next.Retired))
	maps.DeleteFunc(next.Retired, func(_ string, at time.Time) bool { return at.Before(s.swept) })
	next.RetiredBytes = maps.Collect(maps.All(next.RetiredBytes))
	maps.DeleteFunc(next.RetiredBytes, func(name string, _ int64) bool { return next.Retired[name].IsZero() })
	edit(&next)
	if err := s.write(ctx, &next); err != nil {
		s.failed = sink.Passing(err)
		s.cancel(s.failed)
		return s.failed
	}
	if last := s.state.Swap(&next); !slices.Equal(last.Partial, next.Partial) {
		s.follower.Logger.Info("the reasons why the view may lack something have changed", "partial", next.Partial)
	}
	return nil
}

func (s *session) write(ctx context.Context, m *manifest) error {
	err := s.checkWritten(ctx, m.Number-1)
	if err == nil {
		s.written, err = m.encode()
	}
	if err == nil {
		err = s.store.claim(ctx, manifestName(m.Number), s.written)
	}
	newest := int64(0)
	if err == nil { // A sink that was paused may find its number free because that manifest has been swept.
		newest, err = newestNumber(ctx, s.store)
	}
	if errors.Is(err, fs.ErrExist) || newest > m.Number {
		return errOvertaken
	}
	return err
}

// checkWritten stops a session whose last manifest a rival has replaced or swept.
func (s *session) checkWritten(ctx context.Context, number int64) error {
	if s.written == nil {
		return nil
	}
	data, err := s.store.read(ctx, manifestName(number))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(data, s.written) {
		return errOvertaken
	}
	return err
}

// retire takes files out of a manifest, and puts others in the place of the first.
func (m *manifest) retire(old []file, replacements ...file) {
	for _, f := range old {
		m.Retired[f.Name], m.RetiredBytes[f.Name] = m.At, f.Bytes
	}
	var kept []file
	for _, f := range m.Files {
		if _, retired := m.Retired[f.Name]; !retired {
			kept = append(kept, f)
		} else {
			kept, replacements = append(kept, replacements...), nil
		}
	}
	m.Files = kept
}

// hold renews the lease while nothing else does.
func (s *session) hold() {
	wait := func() time.Duration { return time.Until(s.state.Load().At.Add(s.renewEvery() + s.sizes.leaseSlack/2)) }
	for syncx.Sleep(s.ctx, min(wait(), s.renewEvery())) {
		if wait() <= 0 {
			_ = s.commit(s.ctx, func(*manifest) {}) // A failure ends the session.
		}
	}
}
