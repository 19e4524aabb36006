package spool

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/car"
)

func TestLargeIndexesShareABudget(t *testing.T) {
	defer func(size int64) { indexes.Size = size }(indexes.Size)
	indexes.Size = 2 * freeIndexBytes
	const large = 110_000
	first, second := New(vfs.Default, t.TempDir(), 0, MaxBytes), New(vfs.Default, t.TempDir(), 0, MaxBytes)
	defer second.Close()
	fill := func(s *Set) (err error) {
		for s.Len() < large && err == nil {
			err = s.Put(nth(s.Len()))
		}
		return err
	}
	require.NoError(t, fill(&first))
	require.ErrorIs(t, fill(&second), ErrNoRoom)
	require.Greater(t, second.Len(), 100_000)
	require.NoError(t, first.Close())
	require.NoError(t, fill(&second))
}

func TestALargeExportLeavesTheLastOfTheDiskToTheStore(t *testing.T) {
	defer func(spare uint64) { spareDiskBytes = spare }(spareDiskBytes)
	spareDiskBytes = math.MaxUint64
	s := New(vfs.Default, t.TempDir(), 0, MaxBytes)
	defer s.Close()
	var err error
	for data := make([]byte, 100_000); err == nil && s.Size() < 2*diskStepBytes; {
		binary.BigEndian.PutUint32(data, uint32(s.Len()))
		err = s.Put(car.Block{CID: new(atp.SumCID(atp.CodecCBOR, data)), Data: data})
	}
	require.ErrorIs(t, err, ErrNoRoom)
	require.InDelta(t, diskStepBytes, s.Size(), writeBytes)
}
