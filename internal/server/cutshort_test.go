package server

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// A backup's last bytes say why it failed.
func TestADownloadThatFailsDeliversWhatWasWritten(t *testing.T) {
	s := &Server{log: slog.New(slog.DiscardHandler)}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.download(w, r, "application/octet-stream", func(out io.Writer) error {
			_, err := io.WriteString(out, "the reason")
			return errors.Join(err, errors.New("the disk is full"))
		})
	}))
	defer node.Close()
	resp, err := http.Get(node.URL)
	require.NoError(t, err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, "the reason", string(body))
}
