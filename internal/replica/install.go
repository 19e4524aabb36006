package replica

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

const (
	// maxTableBytes is where a snapshot's table is cut. Each holds up the store's writes for a sync.
	maxTableBytes = 64 << 20
	// tableSyncBytes keeps a table from piling up in the page cache, in front of the log's syncs.
	tableSyncBytes   = 1 << 20
	tableBufferBytes = 256 << 10
	// tableFiles are written in turn: one fills while the data store takes the other.
	tableFiles = 2
	// Values that lie in files count so much less towards a table's size, or the tables would be tiny.
	filedDiscount = 16
	// filedSyncBytes of them are synced while the next are written. The store's next flush would wait for them all.
	filedSyncBytes = 8 << 20
)

// installer writes a snapshot's chunks to the data store, as tables that it takes as they are. Through
// memtables they would wait for its one flusher, crowd out live writes, and be compacted several times.
// Only the first chunk goes that way, which spares a tiny group the syncs.
type installer struct {
	host     *Host
	group    uint16
	progress fetchProgress // including the open table

	awaitFlush     func() error
	chunks, tables int             // so far
	table          *sstable.Writer // nil between tables
	size           int64           // of table
	pins           bulk.Pins       // the files to which it points
	unsynced       int             // bytes in those
	syncing        sync.WaitGroup
	ingesting      chan error // the outcome for the table before; nil if there is none
}

func (h *Host) tablePath(group uint16, table int) string {
	return h.cfg.FS.PathJoin(h.cfg.Dir, fmt.Sprintf("snapshot-%d-%d.sst", group, table%tableFiles))
}

// add takes a chunk whose keys follow all before it.
func (in *installer) add(repr []byte) error {
	h, last := in.host, bytes.Clone(lastKey(repr))
	in.chunks++
	switch in.chunks {
	case 1:
		b := h.cfg.DB.NewBatch()
		h.addLean(b, in.group, repr, &in.pins)
		in.progress.After = last
		in.commit(b, in.progress)
		in.pins.Release()
		return nil
	case 2:
		// A table is on disk at once, and must not get there before the mark that the
		// replica is hollow, or the wiping of older data.
		flushed, err := h.cfg.DB.AsyncFlush()
		if err != nil {
			return err
		}
		in.awaitFlush = func() error {
			if awaitFlush(h.ctx, flushed) == nil {
				return nil
			}
			ctx, cancel := context.WithTimeout(context.Background(), lastFlush) // A stop keeps what has arrived.
			defer cancel()
			return awaitFlush(ctx, flushed)
		}
	}
	// No chunk reaches from one of the group's spans into the next, and no table may: other groups lie between.
	if in.size >= min(maxTableBytes, h.cfg.LogBytes/4) || !bytes.HasPrefix(in.progress.After, last[:2]) {
		if err := in.cut(); err != nil {
			return err
		}
	}
	if err := in.addToTable(repr); err != nil {
		return err
	}
	in.progress.After = last
	return nil
}

func (in *installer) commit(b *pebble.Batch, progress fetchProgress) {
	must(b.Set(ownKey(in.group, keyProgress), encode(progress), nil))
	must(errors.Join(in.host.files.Commit(in.group, b), b.Close()))
	midInstall.Hit()
}

func (in *installer) addToTable(repr []byte) error {
	h := in.host
	if in.table == nil {
		f, err := pebbledb.TakingTurns(h.cfg.FS, h.cfg.Sched, sched.Rebuild).Create(h.tablePath(in.group, in.tables), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
		in.table = sstable.NewWriter(tableFile{f, bufio.NewWriterSize(f, tableBufferBytes)}, sstable.WriterOptions{
			TableFormat: h.cfg.DB.TableFormat(), MergerName: "nullptr", // There are only Sets.
			FilterPolicy: bloom.FilterPolicy(10), BlockSize: 8 << 10, Compression: sstable.FastestCompression,
		})
	}
	lean, err := h.files.Put(in.group, repr, &in.pins)
	must(err)
	in.size += int64(len(lean) + (len(repr)-len(lean))/filedDiscount)
	if in.unsynced += len(repr) - len(lean); in.unsynced >= filedSyncBytes {
		in.unsynced = 0
		in.syncing.Wait()
		in.syncing.Go(func() { must(h.files.Sync(in.group)) })
	}
	for r := batchrepr.Read(lean); len(r) > 0; {
		_, key, value, _, _ := r.Next()
		if err := in.table.Set(key, value); err != nil {
			return err
		}
	}
	return nil
}

// cut hands the open table, if there is one, to the data store, once that has taken the one before.
// After a failure it drops the table, as the progress must not pass a hole.
func (in *installer) cut() error {
	earlier := in.await()
	table, cfg, path, progress := in.table, &in.host.cfg, in.host.tablePath(in.group, in.tables), in.progress
	if table == nil {
		return earlier
	}
	in.table, in.size, in.tables = nil, 0, in.tables+1
	pins := new(bulk.Pins)
	if pins.Take(&in.pins); earlier != nil {
		pins.Release()
		return errors.Join(earlier, table.Close(), cfg.FS.Remove(path))
	}
	done := make(chan error, 1)
	in.ingesting = done
	go func() {
		defer pins.Release()
		must(in.host.files.Sync(in.group))
		err := cmp.Or(table.Close(), in.awaitFlush()) // Close also reports a failed Set.
		if err == nil {
			err = cfg.DB.Ingest(context.Background(), []string{path})
		}
		if err == nil {
			in.commit(cfg.DB.NewBatch(), progress)
		} else {
			err = errors.Join(err, cfg.FS.Remove(path))
		}
		done <- err
	}()
	return nil
}

func (in *installer) await() (err error) {
	if in.ingesting != nil {
		err, in.ingesting = <-in.ingesting, nil
	}
	return err
}

// finish returns once the data store has all that was added.
func (in *installer) finish() error {
	defer in.syncing.Wait()
	return errors.Join(in.cut(), in.await())
}

// tableFile gathers a table's blocks. Pebble's own buffer makes a system call of each.
type tableFile struct {
	file vfs.File
	buf  *bufio.Writer
}

func (t tableFile) Write(p []byte) error {
	_, err := t.buf.Write(p)
	return err
}

func (t tableFile) Finish() error { return errors.Join(t.buf.Flush(), t.file.Sync(), t.file.Close()) }

func (t tableFile) Abort() { t.file.Close() }
