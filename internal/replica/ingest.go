package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxTableBytes is where a snapshot's table is cut. Each one holds up the store's writes for a sync.
	maxTableBytes  = 64 << 20
	tableSyncBytes = 1 << 20
)

// tableWriter turns a snapshot's chunks into tables, which the data store takes in as they are.
// Through memtables each byte would be flushed by the store's one flusher, and compacted several times.
type tableWriter struct {
	host *Host
	path string
	w    *sstable.Writer // nil between tables
	size int
}

func (h *Host) tablePath(group uint16) string {
	return h.cfg.FS.PathJoin(h.cfg.Dir, fmt.Sprintf("snapshot-%d.sst", group))
}

// add takes a chunk whose keys follow all before it.
func (t *tableWriter) add(repr []byte) error {
	cfg := &t.host.cfg
	if t.w == nil {
		// A leftover may be a link to a table that the store has taken. Create unlinks it first.
		f, err := cfg.FS.Create(t.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
		t.size, t.w = 0, sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
			TableFormat: cfg.DB.TableFormat(), MergerName: "nullptr", // There are only Sets.
			FilterPolicy: bloom.FilterPolicy(10), BlockSize: 8 << 10, Compression: sstable.FastestCompression,
		})
	}
	t.size += len(repr)
	for r := batchrepr.Read(repr); len(r) > 0; {
		_, key, value, _, _ := r.Next()
		if err := t.w.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}

func (t *tableWriter) full() bool { return int64(t.size) >= min(maxTableBytes, t.host.cfg.LogBytes/4) }

// ingest durably adds the table so far to the data store.
func (t *tableWriter) ingest() error {
	w := t.w
	if t.w = nil; w == nil {
		return nil
	}
	err := w.Close()
	if err == nil {
		err = t.host.cfg.DB.Ingest(context.Background(), []string{t.path})
	}
	if err != nil {
		return errors.Join(err, t.host.cfg.FS.Remove(t.path))
	}
	return nil
}
