package replica

import (
	"io"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// failingReader fails so many reads, and then has one value for every key.
type failingReader struct {
	pebble.Reader
	failures int
	value    []byte
}

func (r *failingReader) Get([]byte) ([]byte, io.Closer, error) {
	if r.failures--; r.failures >= 0 {
		return nil, nil, syscall.EIO
	}
	return r.value, io.NopCloser(nil), nil
}

func TestAReloadOutlastsAFewReadErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		want := applied{Index: 7, Term: 2}
		got, err := rereadApplied(&failingReader{failures: 5, value: encode(want)}, 1)
		require.NoError(t, err)
		require.Equal(t, want.position(), got.position())
		_, err = rereadApplied(&failingReader{failures: 1 << 30}, 1)
		require.ErrorIs(t, err, syscall.EIO)
	})
}
