package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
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
	for deleteAt := range 3 {
		d, reads := newDisk(t, 0), 0
		record := atp.Record{0xa0}
		d.write(func(w *Writes) {
			w.PutOp(1, atp.Op{Action: atp.Create, Path: "a.b.c/d", CID: atp.SumCID(atp.CodecCBOR, record), Record: record})
		})
		step, err := View{d.Shard, watched{d.db, func() {
			if reads++; reads == deleteAt+1 {
				d.write(func(w *Writes) { require.NoError(t, w.DeleteCopy(d.View, 1)) })
			}
		}}}.Fold(1, "")
		require.NoError(t, err)
		require.Greater(t, reads, deleteAt)
		require.Empty(t, step.Next)
		require.Empty(t, step.rows)
	}
}
