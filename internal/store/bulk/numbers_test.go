package bulk_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAMissingFilesNumberIsNotGivenAgain(t *testing.T) {
	n := open(t, vfs.NewMem())
	n.fill(0, 1)
	require.NoError(t, n.db.Flush())
	n.close()
	lost := n.names()[0]
	require.NoError(t, n.fs.Remove("data/"+lost))

	n = open(t, n.fs)
	n.fill(1, 2)
	require.Len(t, n.names(), 1)
	require.NotEqual(t, lost, n.names()[0])
}
