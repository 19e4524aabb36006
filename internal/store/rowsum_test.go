package store_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestNoFlippedBitInAStoredRecordIsReadOrFolded(t *testing.T) {
	const id, path = storetest.CopyID, "app.test.a/3l3qo2vuowo2b"
	record := verifytest.Encode(map[string]any{"text": "the right words"})
	op := atp.Op{Action: atp.Create, Path: path, CID: atp.SumCID(atp.CodecCBOR, record), Record: record}
	for _, tag := range []byte{kv.TagRow, kv.TagPack} {
		d := storetest.NewDisk(t, 0)
		if tag == kv.TagPack {
			p := store.NewPacker(id)
			d.Write(func(w *store.Writes) { p.Add(w, atp.Entry{Path: path, CID: op.CID, Record: record}); p.Flush(w) })
			p.Close()
		} else {
			d.Write(func(w *store.Writes) { w.PutOp(id, op) })
		}
		_, sound, err := d.First(d.Shard.Key(tag).U64(id), nil)
		require.NoError(t, err)
		d.Write(func(w *store.Writes) { w.PutOp(id, atp.Op{Action: atp.Delete, Path: "app.test.a/2"}) })
		for bit := range 8 * len(sound) {
			if tag == kv.TagRow && bit == 7 {
				continue // It alone tells the row from one of an earlier version.
			}
			flipped := bytes.Clone(sound)
			flipped[bit/8] ^= 1 << (bit % 8)
			d.Write(func(w *store.Writes) { w.Set(d.Shard.Key(tag).U64(id).Str(path), flipped) })

			failures := make([]error, 4)
			_, failures[0] = d.Record(id, path, nil)
			_, failures[1] = d.Fold(id, "", 1)
			for _, failures[2] = range d.Records(id, "", "", false) {
			}
			copies := d.Copies()
			for _, failures[3] = range copies.Records(id, "", "") {
			}
			require.Error(t, copies.Close(), "bit %d of %c", bit, tag)
			for _, err := range failures {
				require.ErrorIs(t, err, store.ErrCorrupt, "bit %d of %c", bit, tag)
			}
		}
	}
}
