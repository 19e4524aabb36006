package atmirror_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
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
