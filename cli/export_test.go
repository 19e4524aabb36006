package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/export"
)

func TestAFailedExportLeavesNoFilesAndNoConsumer(t *testing.T) {
	t.Parallel()
	for want, last := range map[string]export.Frame{
		"broke off":      {},
		"not ready":      {Error: "not ready"},
		"the change log": {Items: []changelog.Item{{Data: []byte("damaged")}}},
	} {
		dropped := make(chan string, 1)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete {
				dropped <- r.URL.Path
			} else {
				assert.NoError(t, cbor.NewEncoder(w).Encode(last))
			}
		}))
		t.Cleanup(node.Close)
		parent := t.TempDir()
		err := Program{Name: "app"}.Run(t.Context(), []string{"export", "--node", node.URL, "--consumer", "lake", filepath.Join(parent, "out")}, io.Discard, io.Discard)
		require.ErrorContains(t, err, want)
		require.Len(t, dropped, 1)
		require.Equal(t, "/v1/consumers/lake", <-dropped)
		left, _ := os.ReadDir(parent)
		require.Empty(t, left)
	}
}
