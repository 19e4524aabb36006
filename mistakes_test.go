package atmirror_test

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

// Someone will give their home or their project as the data directory.
func TestAUsersOwnFilesAreLeftAlone(t *testing.T) {
	for file, refusal := range map[string]string{"tmp/thesis.txt": "", "data/.keep": "", "data/2024.log": "a directory of its own"} {
		dir := t.TempDir()
		require.NoError(t, os.CopyFS(dir, fstest.MapFS{file: {Data: []byte("mine")}}))
		engine, err := atmirror.Start(t.Context(), atmirror.Config{
			Dir: dir, Shards: 1, Listen: "127.0.0.1:0", Relays: []string{"http://127.0.0.1:1"}, PLC: "http://127.0.0.1:1", Logger: slog.New(slog.DiscardHandler),
		})
		if refusal != "" {
			require.ErrorContains(t, err, refusal)
		} else {
			require.NoError(t, err)
			require.NoError(t, engine.Close())
		}
		require.FileExists(t, filepath.Join(dir, file))
	}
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
