package raftlog

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Nothing in a file can show that its end is missing, or that it was whole when it was synced. So a
// second file says how far the log reached. It has two slots, in different disk sectors, which are
// written in turn so that a torn write leaves one. Each holds a checksum (4 bytes), a count of writes (8),
// the first and the last segment (4 each) and the synced size of the last (8).
const (
	extentName  = "synced"
	extentBytes = 28
	slotSpacing = 4096
)

// extent is what the log must hold at least. It is zero if that is not known, as in format 1.
type extent struct {
	writes      uint64
	first, last uint32
	size        int64
}

type extentFile struct {
	extent
	file vfs.File
	slot int64 // the next to write; the other is on disk
}

// SetBackedUp says whether other nodes hold all that this log acknowledges. The extent is then synced
// only with each segment, which spares every write a second sync. Damage to the last segment may
// then pass for a tear after a power cut, and is healed as one.
func (l *Log) SetBackedUp(backed bool) { l.backed.Store(backed) }

func (l *Log) extentPath() string { return l.opts.FS.PathJoin(l.opts.Dir, extentName) }

// Syncs counts the times that the log in a directory has been synced, or is 0 if that is not known.
func Syncs(fsys vfs.FS, dir string) uint64 {
	l := Log{opts: Options{FS: fsys, Dir: dir}}
	_ = l.readExtent() // Open reports it.
	return l.extent.writes
}

func (l *Log) readExtent() error {
	if l.opts.StaleExtent {
		return l.opts.FS.RemoveAll(l.extentPath())
	}
	f, err := l.opts.FS.Open(l.extentPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	data, err := readAll(f)
	for slot := range int64(2) {
		b := data[min(len(data), int(slot*slotSpacing)):]
		if len(b) >= extentBytes && le.Uint32(b) == checksum(0, b[4:extentBytes]) && le.Uint64(b[4:]) > l.extent.writes {
			l.extent.extent = extent{le.Uint64(b[4:]), le.Uint32(b[12:]), le.Uint32(b[16:]), int64(le.Uint64(b[20:]))}
			l.extent.slot = 1 - slot
		}
	}
	return err
}

// openExtent prepares for recordExtent. What readExtent found may have been in the page cache alone.
func (l *Log) openExtent() error {
	f, err := l.opts.FS.OpenReadWrite(l.extentPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.extent.file = f
	return errors.Join(f.Sync(), l.dir.Sync())
}

// recordExtent notes that all of the active segment is synced.
func (l *Log) recordExtent(sync bool) error {
	e := &l.extent
	e.writes, e.last, e.size = e.writes+1, l.active.number, l.active.size
	b := make([]byte, 4, extentBytes)
	b = le.AppendUint32(le.AppendUint32(le.AppendUint64(b, e.writes), e.first), e.last)
	b = le.AppendUint64(b, uint64(e.size))
	le.PutUint32(b, checksum(0, b[4:]))
	if _, err := e.file.WriteAt(b, e.slot*slotSpacing); err != nil {
		return err
	}
	if l.opts.OnSync != nil {
		l.opts.OnSync(e.writes)
	}
	if !sync {
		return nil
	}
	e.slot = 1 - e.slot
	return e.file.SyncData()
}

// supersedeExtent writes the extent to both slots, for when the older one would no longer be true.
func (l *Log) supersedeExtent() error {
	if err := l.recordExtent(true); err != nil {
		return err
	}
	return l.recordExtent(true)
}

func (e *extentFile) close() {
	if e.file != nil {
		e.file.Close()
	}
}
