package store

import (
	"encoding/binary"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

func TestASmallPackThatClaimsToBeLargeIsDamage(t *testing.T) {
	const noBits, inS2 = 0, 0
	for _, read := range []func([]byte) ([]kv.Row, error){DecodePack, OnlyPath([]byte("a.c/"))} {
		_, err := read(binary.AppendUvarint([]byte{noBits, inS2}, 1<<30))
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorIs(t, err, s2.ErrTooLarge)
	}
}
