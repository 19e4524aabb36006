package cli

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

func TestAnExportSaysThatACollectionIsStillBeingFetched(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{Collections: []string{"app.bsky.feed.post"}})
	check := func(want ...string) {
		var out strings.Builder
		dir := filepath.Join(t.TempDir(), "out")
		require.NoError(t, Program{Name: "app"}.Run(t.Context(), []string{"export", "--node", m.URL, dir}, &out, io.Discard))
		text, err := os.ReadFile(filepath.Join(dir, manifestName))
		require.NoError(t, err)
		var written struct{ Partial []string }
		require.NoError(t, json.Unmarshal(text, &written))
		require.Equal(t, want, written.Partial)
		require.Equal(t, want != nil, strings.Contains(out.String(), "The export is partial"))
	}
	check()
	require.NoError(t, m.Net.Inject(sim.Fault{Kind: "host-down", Host: "0"}))
	require.NoError(t, m.SetCollections(t.Context(), []string{"app.bsky.feed.*"}))
	check("collections")
}
