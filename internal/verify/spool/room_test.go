package spool

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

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

func TestATricklingDownloadGivesUpRoomThatAnotherWants(t *testing.T) {
	defer func(size int64) { indexes.Size = size; wantedAt.Store(nil) }(indexes.Size)
	indexes.Size = 3 << 20
	wantedAt.Store(nil)
	synctest.Test(t, func(t *testing.T) {
		put := func(s *Set, blocks int) (err error) {
			for ; blocks > 0 && err == nil; blocks-- {
				data := binary.BigEndian.AppendUint32(nil, uint32(s.Len()))
				err = s.Put(car.Block{CID: new(atp.SumCID(atp.CodecCBOR, data)), Data: data})
			}
			return err
		}
		slow, brisk := New(vfs.NewMem(), "", 1<<30, MaxBytes), New(vfs.NewMem(), "", 1<<30, MaxBytes)
		defer slow.Close()
		defer brisk.Close()
		require.NoError(t, put(&slow, 150_000))
		time.Sleep(time.Hour)
		require.NoError(t, put(&slow, 1), "nobody else wants the room")

		require.ErrorIs(t, put(&brisk, 150_000), ErrNoRoom)
		require.NoError(t, brisk.Close())
		require.ErrorIs(t, put(&slow, 1), ErrNoRoom)
		require.NoError(t, slow.Close())
		require.NoError(t, put(&brisk, 150_000))
	})
}

func TestALargeExportLeavesTheLastOfTheDiskToTheStore(t *testing.T) {
	s := New(vfs.Default, t.TempDir(), 0, MaxBytes)
	s.Room = func(_, _ int64) error { return ErrNoRoom }
	defer s.Close()
	var err error
	for data := make([]byte, 100_000); err == nil && s.Size() < 2*diskStepBytes; {
		binary.BigEndian.PutUint32(data, uint32(s.Len()))
		err = s.Put(car.Block{CID: new(atp.SumCID(atp.CodecCBOR, data)), Data: data})
	}
	require.ErrorIs(t, err, ErrNoRoom)
	require.InDelta(t, diskStepBytes, s.Size(), writeBytes)
}
