package store_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/storetest"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// exportable stores a repo, of whose records some are rows on top of the packs.
func exportable(d *storetest.Disk, records, rowEvery int) (did string, _ *actor.State) {
	repo := verifytest.NewRepo(verifytest.DID(1))
	var writes []verifytest.Write
	for i := range records {
		writes = append(writes, verifytest.Put(fmt.Sprintf("app.test.a/%06d", i), map[string]any{"text": string(d.Text(400, strings.Split("abcdefghijklmnop", "")...))}))
	}
	head := repo.Commit(writes...).Commit
	var packed []atp.Entry
	d.Write(func(w *store.Writes) {
		for i, e := range repo.Entries() {
			if i%rowEvery == 0 {
				w.PutOp(storetest.CopyID, atp.Op{Action: atp.Update, Path: e.Path, CID: e.CID, Record: e.Record})
			} else {
				packed = append(packed, e)
			}
		}
	})
	d.Pack(storetest.CopyID, packed)
	return repo.DID, &actor.State{Rev: head.Rev, Root: head.Data, Commit: string(head.Block), Copy: storetest.CopyID, Records: int64(records)}
}

type writerFunc func([]byte)

func (fn writerFunc) Write(p []byte) (int, error) { fn(p); return len(p), nil }

func TestAnExportKeepsNoMemtableWhileItWaitsForItsReader(t *testing.T) {
	d := storetest.NewDisk(t, 1)
	did, s := exportable(d, 3000, 3)
	snapshot := d.DB.NewSnapshot()
	defer snapshot.Close()
	var want, have bytes.Buffer
	v := store.View{Shard: d.Shard, Reader: snapshot}
	require.NoError(t, v.Export(&want, did, s))

	waits := 0
	require.NoError(t, d.DB.Flush())
	require.NoError(t, v.Export(writerFunc(func(p []byte) {
		have.Write(p)
		if waits++; waits == 1 {
			d.Write(func(w *store.Writes) { require.NoError(t, w.DeleteCopy(d.View, storetest.CopyID)) })
		}
		require.NoError(t, d.DB.Set([]byte{0, 0, 0}, nil, pebble.NoSync))
		require.NoError(t, d.DB.Flush())
		require.Eventually(t, func() bool { return d.DB.Metrics().MemTable.ZombieCount <= 1 }, 10*time.Second, time.Millisecond, "Pebble keeps one to use again")
	}), did, s))
	require.Greater(t, waits, 2)
	require.Equal(t, want.Bytes(), have.Bytes())
}

func BenchmarkExport(b *testing.B) {
	for _, records := range []int{100, 5000, 50_000} {
		d := storetest.NewDisk(b, 1)
		did, s := exportable(d, records, 50)
		require.NoError(b, d.DB.Flush())
		b.Run(fmt.Sprint(records), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, d.Export(io.Discard, did, s))
			}
		})
	}
}
