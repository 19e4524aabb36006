package store_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/storetest"
)

// watched is a store that calls a function before each iterator is made.
type watched struct {
	pebble.Reader
	beforeIter func()
}

func (w watched) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	w.beforeIter()
	return w.Reader.NewIter(o)
}

// A fold reads the store as it is, so a repair can replace the copy between any two of its reads.
func TestAFoldOutlivesItsCopy(t *testing.T) {
	for deleteAt := range 2 {
		d, reads := storetest.NewDisk(t, 0), 0
		record := atp.Record{0xa0}
		d.Write(func(w *store.Writes) {
			w.PutOp(1, atp.Op{Action: atp.Create, Path: "a.b.c/d", CID: atp.SumCID(atp.CodecCBOR, record), Record: record})
		})
		step, err := store.View{d.Shard, watched{d.DB, func() {
			if reads++; reads == deleteAt+1 {
				d.Write(func(w *store.Writes) { require.NoError(t, w.DeleteCopy(d.View, 1)) })
			}
		}}}.Fold(1, "", 1)
		require.NoError(t, err)
		require.Greater(t, reads, deleteAt)
		require.LessOrEqual(t, reads, 2, "a further read needs a case of its own")
		require.Empty(t, step.Next)
		require.Empty(t, step.Rows())
	}
}

func TestAFoldPassesOverPacksWithFewRows(t *testing.T) {
	d, m := storetest.NewDisk(t, 1), storetest.Records{}
	put := func(w *store.Writes, path string) {
		e := d.Entry(path)
		m[path] = e
		w.PutOp(storetest.CopyID, atp.Op{Action: atp.Create, Path: path, CID: e.CID, Record: e.Record, FirstSeen: e.FirstSeen})
	}
	for i := range 5000 {
		path := fmt.Sprintf("app.test.a/%05d", i)
		m[path] = d.Entry(path)
	}
	d.Pack(storetest.CopyID, m.Sorted("", "", false))
	d.Write(func(w *store.Writes) {
		put(w, "app.test.a/00001")
		put(w, "app.test.a/04000")
		for i := range 20 {
			put(w, fmt.Sprintf("app.test.a/02000.%d", i))
			put(w, fmt.Sprintf("app.test.b/%d", i))
		}
	})
	for _, want := range []struct{ minRows, left int }{{16, 2}, {1, 0}} {
		step, err := d.Fold(storetest.CopyID, "", want.minRows)
		require.NoError(t, err)
		d.Write(func(w *store.Writes) { step.WriteTo(w, nil) })
		require.Empty(t, step.Next)
		require.Equal(t, want.left, step.Left)
		require.Equal(t, want.left, d.Count(kv.TagRow))
		d.CompareCopy(m)
	}
}
