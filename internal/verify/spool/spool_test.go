package spool

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/verify/car"
)

func nth(n int) car.Block {
	data := binary.BigEndian.AppendUint32(make([]byte, n%50), uint32(n))
	return car.Block{CID: new(atp.SumCID(atp.CodecCBOR, data)), Data: data}
}

// With this many blocks some share all the hash bits that the index keeps.
func TestBlocksAndMarksSurviveGrowth(t *testing.T) {
	const n = 100_000
	s := New(vfs.Default, t.TempDir(), 1<<20, MaxBytes)
	defer s.Close()
	find := func(i int) Ref {
		ref, err := s.Find(nth(i).CID)
		if err != nil || ref.Found() != (i < n) {
			t.Fatal(i, ref.Found(), err)
		}
		return ref
	}
	for i := range n {
		if err := s.Put(nth(i)); err != nil {
			t.Fatal(err)
		}
		if i%3 == 0 {
			find(i).Mark()
		}
	}
	var buf []byte
	for i := range n {
		find(n + i)
		ref := find(i)
		if block, err := s.Block(ref, &buf); string(block) != string(nth(i).Data) || ref.Marked() != (i%3 == 0) {
			t.Fatal(i, block, err)
		}
	}
	require.LessOrEqual(t, 8<<s.index.bits, 20*n)
}

func TestDiskFaultsAreNeverPassedOn(t *testing.T) {
	s := New(vfs.Default, t.TempDir(), 0, MaxBytes)
	defer s.Close()
	for i := range 10_000 {
		require.NoError(t, s.Put(nth(i)))
	}
	_, err := s.file.f.WriteAt([]byte{1}, int64(headerBytes))
	require.NoError(t, err)
	clear(s.file.cached[:])
	ref, err := s.Find(nth(0).CID)
	require.NoError(t, err)
	_, err = s.Block(ref, new([]byte))
	require.ErrorIs(t, err, ErrDisk)

	require.NoError(t, s.file.f.Close())
	err = nil
	for i := 10_000; i < 20_000 && err == nil; i++ {
		err = s.Put(nth(i))
	}
	require.ErrorIs(t, err, ErrDisk)
}

func TestSetsShareABudget(t *testing.T) {
	defer func(size int64) { memory.Downloads.Size = size }(memory.Downloads.Size)
	memory.Downloads.Size = 20 * chunkBytes
	fill := func() *Set {
		s := New(vfs.Default, t.TempDir(), MaxMemoryBytes, MaxBytes)
		for i := range 12_000 { // 13 chunks
			require.NoError(t, s.Put(nth(i)))
		}
		return &s
	}
	first, second := fill(), fill()
	require.True(t, first.InMemory())
	require.False(t, second.InMemory())
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())

	third := fill()
	defer third.Close()
	require.True(t, third.InMemory())
}

func TestABlockThatChangesInMemoryIsNotHandedOut(t *testing.T) {
	s := New(vfs.Default, t.TempDir(), 1<<20, MaxBytes)
	defer s.Close()
	require.NoError(t, s.Put(nth(7)))
	ref, err := s.Find(nth(7).CID)
	require.NoError(t, err)
	for bit := range 8 * len(s.chunks[0]) {
		s.chunks[0][bit/8] ^= 1 << (bit % 8)
		_, err := s.Block(ref, new([]byte))
		require.ErrorIs(t, err, ErrDisk, "bit %d", bit)
		s.chunks[0][bit/8] ^= 1 << (bit % 8)
	}
}
