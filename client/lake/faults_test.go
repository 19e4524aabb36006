package lake

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// racy checks the condition as a write begins, and stores the file after a wait.
type racy struct {
	folder
	wait func(name string)
}

func (racy) mayReplace() bool { return true }

func (r racy) claim(ctx context.Context, name string, data []byte) error {
	if _, err := os.Stat(r.path(name)); err == nil {
		return fs.ErrExist
	}
	r.wait(name)
	aside := fmt.Sprintf("%s.%p%s", name, &data, partial)
	if err := r.folder.claim(ctx, aside, data); err != nil {
		return err
	}
	return os.Rename(r.path(aside), r.path(name))
}

func takeOver(t *testing.T, st store) (*session, error) {
	follower := &sink.Follower{Workers: 1, Logger: slog.New(slog.DiscardHandler)}
	return newWriter(Sink{Consumer: "lake", Every: DefaultEvery, Keep: DefaultKeep}, follower, st, fullSize).takeOver(t.Context(), "")
}

func TestOfTwoThatWriteOneManifestOnlyTheLastGoesOn(t *testing.T) {
	t.Parallel()
	dir, want := folderOfLayout1(t)
	last, err := readNewest(t.Context(), folder(dir))
	require.NoError(t, err)
	// The winner's write begins before the loser's, and lands while the loser lists the manifests.
	var winner *session
	var running sync.WaitGroup
	began, lands, landed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	resume := make(chan struct{})
	running.Go(func() {
		var err error
		winner, err = takeOver(t, racy{folder(dir), func(name string) {
			switch name {
			case manifestName(last.Number + 1):
				close(began)
				<-lands
			case manifestName(last.Number + 2):
				close(landed)
				<-resume
			}
		}})
		assert.NoError(t, err)
	})
	<-began
	loser, err := takeOver(t, afterClaim{folder(dir), sync.OnceFunc(func() { close(lands); <-landed })})
	close(resume)
	running.Wait()
	loser.end()
	defer winner.end()
	require.ErrorIs(t, err, errOvertaken)
	require.NoError(t, winner.commit(t.Context(), func(*manifest) {}))
	winner.rewinding.Lock()
	defer winner.rewinding.Unlock()
	require.Equal(t, want, viewText(t, winner))
}

func TestTheFilesOfAReplacedManifestStayForItsQueries(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	earlier, s := idleSession(t, dir), idleSession(t, dir)
	require.NoError(t, s.commit(s.ctx, func(*manifest) {}))
	// The second is of a rival that took that manifest's number for its term, and lost.
	stray, later := folder(dir).path(fileName(recordsDir, earlier.term, 1)), folder(dir).path(fileName(recordsDir, s.term+1, 1))
	require.NoError(t, errors.Join(os.WriteFile(stray, nil, 0o600), os.WriteFile(later, nil, 0o600)))
	s.store = racy{folder(dir), func(string) {}}
	for range 2 {
		require.NoError(t, s.sweep(0))
		require.FileExists(t, stray)
		require.FileExists(t, later)
	}
	s.Keep = 0
	require.NoError(t, s.sweep(0))
	require.NoFileExists(t, stray)
	require.NoFileExists(t, later)
}

type afterClaim struct {
	store
	then func()
}

func (a afterClaim) claim(ctx context.Context, name string, data []byte) error {
	defer a.then()
	return a.store.claim(ctx, name, data)
}

func TestTwoSessionsOfOneTermShareNoName(t *testing.T) {
	t.Parallel()
	names := map[string]bool{}
	for range 2 {
		m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
		m.step()
		catchUp(t, quiet(m, dir), m)
		state, err := readNewest(t.Context(), folder(dir))
		require.NoError(t, err)
		require.NotEmpty(t, state.Files)
		for _, f := range state.Files {
			require.False(t, names[f.Name], f.Name)
			names[f.Name] = true
		}
	}
}

// failing gives an error for the first listings.
type failing struct {
	store
	err  error
	left *atomic.Int64
}

func (f failing) list(ctx context.Context, dir string) ([]string, error) {
	if f.left.Add(-1) >= 0 {
		return nil, f.err
	}
	return f.store.list(ctx, dir)
}

func TestAStartOutlastsAStoreThatIsDownButNotOneThatRefuses(t *testing.T) {
	t.Parallel()
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	var left atomic.Int64
	left.Store(3)
	require.ErrorIs(t, quiet(m, dir).run(t.Context(), failing{folder(dir), syscall.EACCES, &left}, fullSize), fs.ErrPermission)
	start(t, quiet(m, dir), failing{folder(dir), syscall.EIO, &left})
	awaitState(t, dir, m)
}

func TestSilentNodesArePassedOverTogether(t *testing.T) {
	t.Parallel()
	var dialled atomic.Bool
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/partial" {
			dialled.Store(true)
		}
		<-r.Context().Done()
	}))
	t.Cleanup(silent.Close)
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	s := quiet(m, dir)
	catchUp(t, s, m)
	m.step()
	s.Nodes = []string{silent.URL, silent.URL + "/", m.url}
	catchUp(t, s, m)
	require.False(t, dialled.Load())
}

func TestABacklogFromWhileTheCommandWasStoppedIsMarked(t *testing.T) {
	t.Parallel()
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	catchUp(t, quiet(m, dir), m)
	for range 150 {
		m.step()
	}
	began, short := time.Now(), new(atomic.Int64)
	start(t, quiet(m, dir), witness{folder(dir), func(next manifest) {
		if at, _ := strconv.Atoi(next.Cursors[0]); 0 < at && at < len(m.log) {
			short.Add(1)
			assert.Contains(t, next.Partial, loading, "at %d", at)
			assert.True(t, next.AsOf.Before(began), "at %d", at)
		}
	}})
	awaitState(t, dir, m)
	require.Positive(t, short.Load())
	state, err := readNewest(t.Context(), folder(dir))
	require.NoError(t, err)
	require.True(t, state.AsOf.After(began))
}

func TestTheMirrorIsAskedAsChangesArriveAndNotOnlyAtTheirCommit(t *testing.T) {
	t.Parallel()
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	s := idleSession(t, dir)
	marks := &marks{session: s, node: m.url, workers: make([]sink.Age, 1)}
	var running sync.WaitGroup
	running.Go(func() { marks.listen(t.Context(), s.arrived) })
	t.Cleanup(running.Wait)
	m.partial = []string{"collections"}
	s.follower.Arrived()
	eventually(t, func() error {
		var next manifest
		if marks.add(&next, 0, sink.Age{AsOf: time.Now()}); !slices.Equal(next.Partial, []string{"collections"}) {
			return errors.New("the reason has not been seen")
		}
		return nil
	})
}

func TestAFolderMendsTheFilesOfLayout1(t *testing.T) {
	t.Parallel()
	dir, want := folderOfLayout1(t)
	old, err := readNewest(t.Context(), folder(dir))
	require.NoError(t, err)
	s, err := takeOver(t, folder(dir))
	require.NoError(t, err)
	eventually(t, func() error {
		if slices.ContainsFunc(s.state.Load().Files, func(f file) bool {
			return f.Unsound || !f.hasTombstones() && slices.ContainsFunc(old.Files, func(o file) bool { return o.Name == f.Name })
		}) {
			return errors.New("an old file is left")
		}
		return nil
	})
	defer s.end()
	require.Equal(t, want, viewText(t, s))
}

func TestErasuresShareARewriteWhileReplacedFilesCrowdTheFolder(t *testing.T) {
	t.Parallel()
	const size, keep = 11 << 20, 15 * time.Minute
	now := time.Unix(1e9, 0)
	m := &manifest{Files: []file{{Name: fileName(recordsDir, 1, 0), Rows: 500, Bytes: size}}, Retired: map[string]time.Time{}, RetiredBytes: map[string]int64{}}
	rewrites := 0
	step := func(at time.Time) {
		for _, c := range fullSize.planWithin(m, at, keep) {
			if c.due {
				rewrites++
				m.At = at
				m.retire(c.inputs, file{Name: fileName(recordsDir, 2, int64(rewrites)), Rows: 500, Bytes: size})
			}
		}
	}
	for i := range int64(20) {
		m.Files = append(m.Files, file{Name: fileName(deletesDir, 1, i), Rows: 1, Bytes: 100, Due: now.Unix() + i})
		step(now.Add(time.Duration(i) * time.Second))
	}
	require.Equal(t, 1, rewrites)
	step(now.Add(keep + time.Second))
	require.Len(t, m.Files, 1, "none waits for longer than keep")
}

func TestTheTimeStandsStillWhileTheNodeCannotTellWhatItLacks(t *testing.T) {
	t.Parallel()
	marks := &marks{session: idleSession(t, t.TempDir()), workers: make([]sink.Age, 2)}
	var next manifest
	marks.add(&next, 0, sink.Age{AsOf: time.Unix(2, 0)})
	require.Zero(t, next.AsOf, "one worker has not caught up")
	marks.add(&next, 1, sink.Age{AsOf: time.Unix(1, 0)})
	require.EqualValues(t, 1, next.AsOf.Unix())
	marks.seen = []string{unknown}
	marks.add(&next, 1, sink.Age{AsOf: time.Unix(3, 0)})
	require.EqualValues(t, 1, next.AsOf.Unix())
}
