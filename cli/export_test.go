package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFailedExportLeavesNoFilesAndNoConsumer(t *testing.T) {
	t.Parallel()
	for want, last := range map[string]string{
		"broke off":      "\x00\x00\x00\x00\x00",
		"not ready":      "\x02\x00\x00\x00\x09not ready",
		"the change log": "\x00\x00\x00\x00\x0c\x03\x00\x00\x00\x07damaged",
		"not an export":  "<html>",
	} {
		dropped := make(chan string, 1)
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete {
				dropped <- r.URL.Path
			} else {
				_, err := io.WriteString(w, last)
				assert.NoError(t, err)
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
