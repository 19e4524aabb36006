package lake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func quiet(m *mirror, dir string) Sink {
	return Sink{Folder: dir, Nodes: []string{m.url}, Consumer: "lake", Every: 20 * time.Millisecond, Keep: time.Hour, Logger: slog.New(slog.DiscardHandler)}
}

func eventually(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(testenv.Patience)
	for err := check(); err != nil; err = check() {
		require.True(t, time.Now().Before(deadline) && !t.Failed(), "%v", err)
		time.Sleep(20 * time.Millisecond)
	}
}

// catchUp runs a sink until it has the whole log.
func catchUp(t *testing.T, s Sink, m *mirror) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- s.Run(ctx) }()
	eventually(t, func() error {
		state, err := readNewest(ctx, folder(s.Folder))
		if err == nil && strings.Join(state.Cursors, "") != fmt.Sprint(len(m.log)) {
			err = errors.New("the sink is behind")
		}
		return err
	})
	stop()
	require.NoError(t, <-ended)
}

func TestAFolderThatIsSomethingElsesIsRefused(t *testing.T) {
	t.Parallel()
	m := startMirror(t, testenv.Rand(t))
	own := quiet(m, t.TempDir())
	catchUp(t, own, m)
	other := own
	other.Consumer = "other"
	require.ErrorContains(t, other.Run(t.Context()), `follows the consumer "lake"`)
	other = own
	other.Collections = []string{"a.b.c"}
	require.ErrorContains(t, other.Run(t.Context()), "has all collections")

	for _, name := range []string{"notes.txt", "records/part-000-00000.parquet", fileName(recordsDir, 1, 1)} {
		dir := t.TempDir()
		require.NoError(t, errors.Join(os.Mkdir(filepath.Join(dir, recordsDir), 0o700), os.WriteFile(filepath.Join(dir, name), nil, 0o600)))
		require.ErrorContains(t, quiet(m, dir).Run(t.Context()), "it has "+name+", and no manifest")
	}
}

func TestAMistakenFirstStartDoesNotBindTheFolder(t *testing.T) {
	t.Parallel()
	m := startMirror(t, testenv.Rand(t))
	right := quiet(m, t.TempDir())
	mistaken := right
	mistaken.Consumer = "no such name"
	require.Error(t, mistaken.Run(t.Context()))
	catchUp(t, right, m)
}

func TestAMissingFileIsReported(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	s := idleSession(t, t.TempDir())
	s.follower.Logger = slog.New(slog.NewTextHandler(&log, nil))
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Files = []file{{Name: fileName(recordsDir, 1, 1)}} }))
	require.NoError(t, s.sweep(0))
	require.Contains(t, log.String(), fileName(recordsDir, 1, 1))
}

// careless is a store that ignores the condition of a write.
type careless struct{ store }

func (c careless) claim(ctx context.Context, name string, data []byte) error {
	return errors.Join(c.remove(ctx, []string{name}), c.store.claim(ctx, name, data))
}

func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, prepare(t.Context(), careless{folder(t.TempDir())}), "ignores If-None-Match")
}

// idleSession holds a folder, and does nothing by itself.
func idleSession(t testing.TB, dir string) *session {
	require.NoError(t, prepare(t.Context(), folder(dir)))
	last, err := readNewest(t.Context(), folder(dir))
	require.NoError(t, err)
	s := &session{writer: newWriter(Sink{Keep: time.Hour}, &sink.Follower{Logger: slog.Default()}, folder(dir), fullSize), term: last.Number + 1}
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	s.state.Store(&last)
	require.NoError(t, s.commit(s.ctx, func(*manifest) {}))
	return s
}

func TestASinkThatWakesAfterItsSuccessorNeitherCommitsNorSweepsItsFiles(t *testing.T) {
	t.Parallel()
	for _, swept := range []bool{false, true} {
		dir := t.TempDir()
		paused, successor := idleSession(t, dir), idleSession(t, dir)
		out := successor.newOutput(t.Context(), "")
		out.addTombstone("did:web:a", wholeAccount, "", tombstone{1, 1})
		require.NoError(t, out.close())
		require.NoError(t, successor.commit(t.Context(), func(next *manifest) { next.Files = out.files }))
		if swept { // The paused one's next number is then free again.
			require.NoError(t, successor.sweep(3))
			_, err := os.Stat(folder(dir).path(manifestName(2)))
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
		require.NoError(t, paused.sweep(1))
		require.ErrorIs(t, paused.commit(t.Context(), func(*manifest) {}), errOvertaken)
		newest, err := readNewest(t.Context(), folder(dir))
		require.NoError(t, err)
		require.Equal(t, out.files, newest.Files)
		require.FileExists(t, folder(dir).path(out.files[0].Name))
	}
}

func TestTheManualHasTheView(t *testing.T) {
	page, err := os.ReadFile("../../docs/guides/lake.md")
	require.NoError(t, err)
	require.Contains(t, string(page), View("lake"))
}

// fullDisk has no room while it has a partial file.
type fullDisk struct{ store }

func (d fullDisk) claim(ctx context.Context, name string, data []byte) error {
	names, _ := d.list(ctx, recordsDir)
	if path.Dir(name) == manifestsDir && slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == partial }) {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return d.store.claim(ctx, name, data)
}

// start runs a sink until the test ends.
func start(t *testing.T, s Sink, st store) {
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, s.run(t.Context(), st, fullSize)) })
	t.Cleanup(running.Wait)
}

// awaitState waits for a manifest that has the whole log, and these reasons.
func awaitState(t *testing.T, dir string, m *mirror, reasons ...string) {
	t.Helper()
	eventually(t, func() error {
		state, err := readNewest(t.Context(), folder(dir))
		if err == nil && (strings.TrimSuffix(strings.Join(state.Cursors, ""), "'") != fmt.Sprint(len(m.log)) || !slices.Equal(state.Partial, reasons)) {
			err = fmt.Errorf("the folder is at %v, and partial by %v", state.Cursors, state.Partial)
		}
		return err
	})
}

func TestADiskThatItsOwnLeftoversFillIsCleared(t *testing.T) {
	t.Parallel()
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	catchUp(t, quiet(m, dir), m)
	require.NoError(t, os.WriteFile(folder(dir).path(fileName(recordsDir, 1, 99)+partial), nil, 0o600))
	m.step()
	start(t, quiet(m, dir), fullDisk{folder(dir)})
	awaitState(t, dir, m)
}

// witness checks each manifest before it counts.
type witness struct {
	store
	check func(manifest)
}

func (w witness) claim(ctx context.Context, name string, data []byte) error {
	if path.Dir(name) == manifestsDir {
		rows, err := parquet.Read[struct {
			State manifest `parquet:"state,json"`
		}](bytes.NewReader(data), int64(len(data)))
		if err != nil {
			return err
		}
		w.check(rows[0].State)
	}
	return w.store.claim(ctx, name, data)
}

func TestAReasonStaysUntilTheFolderHasWhatTheMirrorLacked(t *testing.T) {
	t.Parallel()
	m, dir := startMirror(t, testenv.Rand(t)), t.TempDir()
	var short atomic.Pointer[span] // the cursors that lack something
	grow := func() {
		short.Store(&span{len(m.log) + 1, math.MaxInt})
		for range 200 {
			m.step()
		}
		short.Store(&span{short.Load().first, len(m.log) - 1})
	}
	say := func(reasons ...string) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.partial = reasons
	}
	grow()
	short.Store(&span{0, len(m.log) - 1})
	var rewound atomic.Bool
	start(t, quiet(m, dir), witness{folder(dir), func(next manifest) {
		at, _ := strconv.Atoi(next.Cursors[0])
		if emptied := strings.Contains(next.Cursors[0], "empty"); emptied {
			rewound.Store(true)
			assert.Contains(t, next.Partial, loading)
		} else if s := short.Load(); s.first <= at && at <= s.last {
			assert.NotEmpty(t, next.Partial, "at %d", at)
		}
	}})
	awaitState(t, dir, m)

	say("parked") // No change comes with it.
	awaitState(t, dir, m, "parked")
	say()
	awaitState(t, dir, m)

	say("unloaded")
	awaitState(t, dir, m, "unloaded")
	grow()
	say()
	awaitState(t, dir, m)

	m.lose()
	eventually(t, func() error {
		if !rewound.Load() {
			return errors.New("the sink has not gone back")
		}
		return nil
	})
	awaitState(t, dir, m)
}

func TestAFolderThatDuckDBCannotNameIsRefused(t *testing.T) {
	t.Parallel()
	require.ErrorContains(t, Sink{Folder: filepath.Join(t.TempDir(), `back\slash`)}.Run(t.Context()), "backslash")
}
