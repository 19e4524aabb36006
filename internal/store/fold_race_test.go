package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

// changing runs a hook after each iterator is opened.
type changing struct {
	pebble.Reader
	opened func()
}

func (c changing) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	defer c.opened()
	return c.Reader.NewIter(o)
}

func TestRowsThatVanishUnderAFoldEndIt(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer db.Close()
	w := Shard(0).NewWrites()
	w.PutOp(1, atp.Op{Action: atp.Delete, Path: "a.b.c/1"})
	require.NoError(t, db.Apply(&w.batch, pebble.NoSync))
	rows := Shard(0).key(tagRow)
	v := View{Reader: changing{db, func() { require.NoError(t, db.DeleteRange(rows, rows.end(), pebble.NoSync)) }}}
	step, err := v.Fold(1, "")
	require.NoError(t, err)
	require.Empty(t, step.Next)
	w = Shard(0).NewWrites()
	step.WriteTo(w, nil)
	require.Zero(t, w.Rows())
}
