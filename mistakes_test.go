package atmirror_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func startIn(t *testing.T, dir string) error {
	engine, err := atmirror.Start(t.Context(), atmirror.Config{
		Dir: dir, Shards: 1, Listen: "127.0.0.1:0", Relays: []string{"http://127.0.0.1:1"}, PLC: "http://127.0.0.1:1", Logger: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		require.NoError(t, engine.Close())
	}
	return err
}

func putFiles(t *testing.T, dir string, files ...string) {
	for _, file := range files {
		require.NoError(t, os.CopyFS(dir, fstest.MapFS{file: {Data: []byte("mine")}}))
	}
}

func contentsOf(t *testing.T, dir string) map[string]string {
	found := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		text, _ := os.ReadFile(filepath.Join(dir, path))
		found[path] = string(text)
		return err
	}))
	return found
}

// Someone will give their home or their project as the data directory.
func TestADirectoryWithAUsersOwnFilesIsRefusedUnchanged(t *testing.T) {
	for _, files := range []string{
		"data/2024.log", "data/202401.log", "data/LOCK data/2024.log", "data/CURRENT data/LOCK data/MANIFEST-000002 data/000003.log",
		"index/products/segment-1.json", "index/index.html", "raft/1.sum", "raft/raft.db", "cluster.json", "trusted.json",
	} {
		dir := t.TempDir()
		putFiles(t, dir, strings.Fields(files)...)
		before := contentsOf(t, dir)
		require.ErrorContains(t, startIn(t, dir), "a directory of its own", files)
		require.ErrorContains(t, atmirror.Restore(t.Context(), atmirror.Config{Dir: dir}, strings.NewReader("")), "a directory of its own", files)
		require.Equal(t, before, contentsOf(t, dir))
	}
}

func TestAnotherProgramsPebbleStoreIsRefusedUnchanged(t *testing.T) {
	dir := t.TempDir()
	db, err := pebble.Open(filepath.Join(dir, "data"), &pebble.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(db.Set([]byte("mine"), nil, pebble.Sync), db.Close()))
	before := contentsOf(t, dir)
	require.ErrorContains(t, startIn(t, dir), "merger name")
	require.Equal(t, before, contentsOf(t, dir))
}

func TestAUsersOwnFilesAreLeftAlone(t *testing.T) {
	dir := t.TempDir()
	first := []string{"tmp/thesis.txt", "data/.keep", "index/lost+found/1"}
	later := []string{"index/products/segment-1.json", "index/1.run", "raft/1.sum", "raft/2024.log", "raft/7.spare", "data/notes.txt"}
	for _, files := range [][]string{first, later} {
		putFiles(t, dir, files...)
		require.NoError(t, startIn(t, dir))
	}
	putFiles(t, dir, "data/2024.log")
	require.ErrorContains(t, startIn(t, dir), `"2024.log"`)
	left := contentsOf(t, dir)
	for _, file := range slices.Concat(first, later, []string{"data/2024.log"}) {
		require.Equal(t, "mine", left[file], file)
	}
}

// harm-5.
func TestALaterFileThatIsNamedLikeANodesOwnIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, startIn(t, dir))
	putFiles(t, dir, "data/20270110.log")
	_ = startIn(t, dir) // It may refuse.
	testenv.ExpectFailure(t, func(a assert.TestingT) { assert.Equal(a, "mine", contentsOf(t, dir)["data/20270110.log"]) })
}

// lineCounter counts the log lines that hold a text.
type lineCounter struct {
	text  string
	lines atomic.Int64
}

func (c *lineCounter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(c.text)) {
		c.lines.Add(1)
	}
	return len(line), nil
}

func TestAnAppThatAlwaysPanicsLogsFewStacks(t *testing.T) {
	network, err := sim.Start(t.Context(), mirrortest.Small(1, 0))
	require.NoError(t, err)
	defer network.Close()
	var panics atomic.Int64
	broken := atmirror.AppFunc(func(context.Context, *atmirror.Change, *atmirror.Batch) error {
		panics.Add(1)
		panic("a bug")
	})
	stacks, began := &lineCounter{text: "mistakes_test.go"}, time.Now()
	engine, err := atmirror.Start(t.Context(), atmirror.Config{
		Dir: t.TempDir(), Shards: 1, Listen: "127.0.0.1:0", Logger: slog.New(slog.NewTextHandler(stacks, nil)),
		Relays: []string{network.RelayURL()}, PLC: network.DirectoryURL(), AllowNet: []netip.Prefix{netip.MustParsePrefix(network.AllowNet())},
		Apps: []atmirror.AppConfig{{Name: "broken", App: broken}},
	})
	require.NoError(t, err)
	defer engine.Close()
	mirrortest.Eventually(t, func(c *assert.CollectT) {
		assert.Greater(c, panics.Load(), int64(20))
		assert.Positive(c, stacks.lines.Load())
	})
	require.LessOrEqual(t, stacks.lines.Load(), int64(1+time.Since(began)/time.Minute))
}
