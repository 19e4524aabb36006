package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxTableBytes is where a snapshot's table is cut. Each holds up the store's writes for a sync.
	maxTableBytes  = 64 << 20
	tableSyncBytes = 1 << 20
	// smallRowBytes is the mean row up to which a chunk may go into a table.
	smallRowBytes = 1 << 10
)

// installer writes a snapshot's chunks to the data store, in one of two ways.
//
// Long runs of small rows become tables that the store takes as they are: through memtables they would
// wait for its one flusher, and be compacted several times. Large values do go through memtables,
// because only a flush moves them to blob files, out of the way of all later compactions.
type installer struct {
	host     *Host
	group    uint16
	progress fetchProgress // including the open table

	run     int64           // bytes of small rows since the last large ones
	flushed bool            // the mark that the replica is hollow is on disk
	table   *sstable.Writer // nil between tables
	size    int64           // of table
}

func (h *Host) tablePath(group uint16) string {
	return h.cfg.FS.PathJoin(h.cfg.Dir, fmt.Sprintf("snapshot-%d.sst", group))
}

// add takes a chunk whose keys follow all before it.
func (in *installer) add(ctx context.Context, repr []byte) (err error) {
	tableBytes := min(maxTableBytes, in.host.cfg.LogBytes/4)
	header, _ := batchrepr.ReadHeader(repr)
	if in.run += int64(len(repr)); len(repr) > int(header.Count)*smallRowBytes {
		in.run = 0
	}
	asTable := in.run > tableBytes/32
	last := lastKey(repr)
	// No chunk reaches from one of the group's spans into the next, and no table may: other groups lie between.
	if !asTable || in.size >= tableBytes || !bytes.HasPrefix(in.progress.After, last[:2]) {
		if err := in.ingest(); err != nil {
			return err
		}
	}
	if asTable {
		if err := in.addToTable(ctx, repr); err != nil {
			return err
		}
	}
	in.progress.After = bytes.Clone(last)
	if !asTable {
		b := in.host.cfg.DB.NewBatch()
		addRepr(b, repr)
		in.commit(b)
	}
	return nil
}

func (in *installer) commit(b *pebble.Batch) {
	must(b.Set(ownKey(in.group, keyProgress), encode(in.progress), nil))
	must(errors.Join(b.Commit(pebble.NoSync), b.Close()))
	midInstall.Hit()
}

func (in *installer) addToTable(ctx context.Context, repr []byte) error {
	h := in.host
	// A table is on disk at once, and must not get there before the mark, or the wiping of older data.
	if !in.flushed {
		if err := h.flush(ctx); err != nil {
			return err
		}
		in.flushed = true
	}
	if in.table == nil {
		f, err := h.cfg.FS.Create(h.tablePath(in.group), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
		in.table = sstable.NewWriter(objstorageprovider.NewFileWritable(f), sstable.WriterOptions{
			TableFormat: h.cfg.DB.TableFormat(), MergerName: "nullptr", // There are only Sets.
			FilterPolicy: bloom.FilterPolicy(10), BlockSize: 8 << 10, Compression: sstable.FastestCompression,
		})
	}
	in.size += int64(len(repr))
	for r := batchrepr.Read(repr); len(r) > 0; {
		_, key, value, _, _ := r.Next()
		if err := in.table.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}

// ingest adds the open table, if there is one, to the data store.
func (in *installer) ingest() error {
	table, cfg, path := in.table, &in.host.cfg, in.host.tablePath(in.group)
	if in.table, in.size = nil, 0; table == nil {
		return nil
	}
	err := table.Close() // It also reports a failed Set.
	if err == nil {
		err = cfg.DB.Ingest(context.Background(), []string{path})
	}
	if err != nil {
		return errors.Join(err, cfg.FS.Remove(path))
	}
	in.commit(cfg.DB.NewBatch())
	return nil
}
