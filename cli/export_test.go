package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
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

func TestAnExportThatEndsBeforeTheReplyDropsItsConsumerOrSaysSo(t *testing.T) {
	t.Parallel()
	const mayBeLeft = "`consumers drop lake`"
	for name, c := range map[string]struct {
		interrupted   bool
		status        int // 0 for no reply
		dropped, told bool
	}{
		"interrupted":                 {interrupted: true, status: http.StatusOK, dropped: true},
		"interrupted, name is in use": {interrupted: true, status: http.StatusBadRequest},
		"interrupted, node dies":      {interrupted: true, told: true},
		"node dies":                   {told: true},
		"a shard fails":               {status: http.StatusServiceUnavailable, told: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			drops := make(chan string, 1)
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodDelete {
					drops <- r.URL.Path
					_, _ = io.WriteString(w, `{"status":"ok"}`)
					return
				} else if c.interrupted {
					interrupt()
				}
				if c.status == 0 {
					panic(http.ErrAbortHandler)
				}
				w.WriteHeader(c.status)
			}))
			defer node.Close()
			err := Program{Name: "app"}.Run(ctx, []string{"export", "--node", node.URL, "--consumer", "lake", filepath.Join(t.TempDir(), "out")}, io.Discard, io.Discard)
			require.Error(t, err)
			require.Equal(t, c.dropped, len(drops) == 1, err)
			require.Equal(t, c.told, strings.Contains(err.Error(), mayBeLeft), err)
		})
	}
}
