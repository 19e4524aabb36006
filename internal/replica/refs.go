package replica

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/bulk"
)

// refRow is a Set whose value is a ref. Its slices are part of the batch.
type refRow struct {
	bulk.Ref
	key, value []byte
}

func refRows(repr []byte) iter.Seq[refRow] {
	return func(yield func(refRow) bool) {
		for r := batchrepr.Read(repr); len(r) > 0; {
			kind, key, value, ok, _ := r.Next()
			if ref, is := bulk.RefOf(key, value); !ok || is && kind == pebble.InternalKeyKindSet && !yield(refRow{ref, key, value}) {
				return
			}
		}
	}
}

// movedRows returns, as a batch, the rows that got a ref when before became lean.
func movedRows(before, lean []byte) []byte {
	var moved pebble.Batch
	for was, is := batchrepr.Read(before), batchrepr.Read(lean); len(is) > 0; {
		_, _, old, _, _ := was.Next()
		if _, key, value, _, _ := is.Next(); len(value) != len(old) {
			must(moved.Set(key, value, nil))
		}
	}
	return moved.Repr()
}

// typeOf is the type of the entry for a proposal.
func typeOf(repr []byte) *pb.EntryType {
	for range refRows(repr) {
		return raftlog.SideLoaded.Enum()
	}
	return nil
}

func sideLoaded(e *pb.Entry) bool { return e.GetType() == raftlog.SideLoaded }

func bodyBytes(e *pb.Entry) (n int64) {
	if sideLoaded(e) {
		for row := range refRows(e.Data) {
			n += int64(row.Len)
		}
	}
	return n
}

// storedBodies shows the log a data store's files.
type storedBodies struct{ files *bulk.Files }

func (storedBodies) Files(entry []byte) map[uint64]int64 {
	bytes := map[uint64]int64{}
	for row := range refRows(entry) {
		bytes[uint64(row.File)] += int64(row.Len)
	}
	return bytes
}

func (s storedBodies) Hold(file uint64) (release func()) {
	pins := new(bulk.Pins)
	s.files.PinFiles([]bulk.File{bulk.File(file)}, pins)
	return pins.Release
}

func (s storedBodies) Check(entry []byte) error {
	var value []byte
	for row := range refRows(entry) {
		if err := files.Reread(func() (err error) {
			value, err = s.files.Read(row.key, row.Ref, value[:0])
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
