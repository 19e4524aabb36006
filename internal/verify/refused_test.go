package verify_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/car"
	vt "github.com/larkfeed/atmirror/internal/verify/verifytest"
)

const blake3 = 0x1e

func TestOnlyTheRecordIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		write   vt.Write
		refused bool
	}{
		"at the limit": {vt.Write{Record: make([]byte, verify.MaxRecordBytes)}, false},
		"empty":        {vt.Write{Record: atp.Record{}}, false},
		"too large":    {vt.Write{Record: make([]byte, verify.MaxRecordBytes+1)}, true},
		"another hash": {vt.Write{Record: vt.Encode(like(1)), Hash: blake3}, true},
	} {
		r := filled(20)
		c.write.Path = notePath(1)
		commit := r.Commit(c.write, vt.Delete(notePath(2)))
		o := check(t, commit.Frame(1), r.Key())
		require.Equal(t, proven, o.stage, "%s: %v", name, o.err)
		require.Equal(t, c.refused, o.ops[0].Refused(), name)
		require.False(t, o.ops[1].Refused(), name)

		want := r.Entries()
		if c.refused {
			want[1].Record = atp.Record{}
		}
		for _, s := range []verify.Spool{{}, {MemoryBytes: 1, Dir: t.TempDir()}} {
			entries, err := collect(open(t, s, r.Export()), commit.Data)
			require.NoError(t, err, name)
			require.Equal(t, want, entries, name)
			require.Equal(t, c.refused, entries[1].Refused(), name)
		}
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func TestALargeBlockTakesNoMemory(t *testing.T) {
	const size = 200 << 20
	cid, hash := atp.SumCID(atp.CodecCBOR, nil), sha256.New()
	_, _ = io.CopyN(hash, zeros{}, size)
	hash.Sum(cid[:4])
	start := append(binary.AppendUvarint(car.AppendHeader(nil, cid), size+uint64(len(cid))), cid[:]...)
	x := verify.NewExport(verify.Spool{})
	defer x.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := x.Add(io.MultiReader(bytes.NewReader(start), io.LimitReader(zeros{}, size)))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(1<<20))
	require.EqualValues(t, len(start)+size, x.BytesRead())
	require.ErrorIs(t, x.Walk(cid, func(atp.Entry) error { return nil }), verify.ErrLimit, "it can be no tree node")
}

func TestAHostCannotHaveASoundRecordRefused(t *testing.T) {
	r := filled(3)
	c := r.Commit(vt.Put(notePath(1), like(1)))
	victim, large := c.Ops[0].CID, make([]byte, verify.MaxRecordBytes+1)
	c.Blocks[victim] = large
	require.Equal(t, unproven, check(t, c.Frame(1), r.Key()).stage)

	padded := car.AppendBlock(r.Export(victim), victim, large)
	for data, want := range map[*[]byte]error{&padded: verify.ErrMalformed, new(padded[:len(padded)-1]): verify.ErrIncomplete} {
		x := verify.NewExport(verify.Spool{})
		_, err := x.Add(bytes.NewReader(*data))
		require.ErrorIs(t, err, want)
		_, err = collect(x, c.Data)
		require.ErrorIs(t, err, verify.ErrIncomplete)
		require.NoError(t, x.Close())
	}
}

func TestARefusedRecordIsBorrowedOnlyUnderItsOwnCID(t *testing.T) {
	r := filled(3)
	c := r.Commit(vt.Put(notePath(1), atp.Record(make([]byte, verify.MaxRecordBytes+1))))
	own, err := collect(open(t, verify.Spool{}, r.Export()), c.Data)
	require.NoError(t, err)
	var written bytes.Buffer
	require.NoError(t, verify.WriteExport(&written, c.Block, stream(own)))
	for cid, want := range map[atp.CID]error{own[1].CID: nil, own[0].CID: verify.ErrIncomplete} {
		x := open(t, verify.Spool{}, written.Bytes())
		x.Fallback = func(path string) atp.Entry { return atp.Entry{Path: path, CID: cid, Record: atp.Record{}} }
		_, err := collect(x, c.Data)
		require.ErrorIs(t, err, want)
	}
}
