package store

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/version"
)

func busyHeader(tb testing.TB, format int) (Header, []byte) {
	h := Header{
		Format: format, LastRepo: 50_000, LastID: 70_000, Records: 1 << 20, Clock: 1 << 40, Ahead: -5, DirectoryRead: true, Directory: "1234567", Erasures: 300,
		Cursors: map[string]atp.Seq{"relay.test": 1 << 33}, Marks: map[string]uint64{"relay.test": 1 << 63},
		Changes: ChangeLog{Format: 4, Head: 1 << 50, Bytes: 1 << 30, Loads: 50_000, Began: 1 << 49, Timeline: 77, Named: 1 << 49, Lineage: 77, AllNumbered: true},
	}
	row, err := cbor.Marshal(&h)
	require.NoError(tb, err)
	return h, row
}

func TestALogHeaderIsPartOfTheHeader(t *testing.T) {
	whole, row := busyHeader(t, version.Newest)
	var h LogHeader
	require.True(t, h.decode(row))
	require.Equal(t, LogHeader{whole.Changes, whole.Erasures}, h)
	for size := range row {
		require.False(t, h.decode(row[:size]))
	}
	_, row = busyHeader(t, version.Newest+1)
	require.False(t, h.decode(row))
}

func BenchmarkHeader(b *testing.B) {
	_, row := busyHeader(b, version.Newest)
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, cbor.Unmarshal(row, new(Header)))
		}
	})
	b.Run("log", func(b *testing.B) {
		for b.Loop() {
			require.True(b, new(LogHeader).decode(row))
		}
	})
}
