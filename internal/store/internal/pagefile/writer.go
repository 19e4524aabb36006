package pagefile

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// nodeBytes closes a node that has two children or more.
	nodeBytes = 4000
	// bufferBytes are written at once, and writeBackBytes go to the disk at once, so that none pile up in front of others' syncs.
	bufferBytes, writeBackBytes = 256 << 10, 2 << 20
)

// Writer writes a file. After a failure it does nothing, and Finish reports that.
type Writer struct {
	f      vfs.File
	id     uint64
	size   int64
	buf    []byte
	levels []*openNode // the lowest first
	err    error
}

type openNode struct{ labels, entries []byte }

// Create begins a file. End it with Finish or Abandon.
func Create(fs vfs.FS, path string, id uint64) (*Writer, error) {
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Writer{f: vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: writeBackBytes}), id: id}, nil
}

// Size is that of the file so far.
func (w *Writer) Size() int64 { return w.size }

// Add appends a page. Its label is above all the keys of earlier pages, and above none of its own.
func (w *Writer) Add(label, page []byte) error {
	w.makeRoom(0)
	w.enter(0, label, w.write(page))
	return w.err
}

// makeRoom closes a level's node if that is full. So a node's pages lie side by side.
func (w *Writer) makeRoom(level int) {
	if level == len(w.levels) {
		w.levels = append(w.levels, new(openNode))
	} else if n := w.levels[level]; len(n.labels)+len(n.entries) >= nodeBytes && len(n.entries) > entryBytes {
		w.closeNode(level)
	}
}

func (w *Writer) enter(level int, label []byte, at place) {
	n := w.levels[level]
	n.labels = append(n.labels, label...)
	n.entries = order.AppendUint32(at.append(n.entries), uint32(len(n.labels)))
}

func (w *Writer) closeNode(level int) {
	label := bytes.Clone((&node{labels: w.levels[level].labels, entries: w.levels[level].entries}).label(0))
	at := w.writeNode(level)
	w.makeRoom(level + 1)
	w.enter(level+1, label, at)
}

func (w *Writer) writeNode(level int) place {
	n := w.levels[level]
	all := append(order.AppendUint32(append(n.labels, n.entries...), uint32(len(n.entries)/entryBytes)), byte(level))
	n.labels, n.entries = all[:0], n.entries[:0]
	return w.write(all)
}

func (w *Writer) write(piece []byte) place {
	at := place{w.size, len(piece) + sumBytes}
	w.buf = order.AppendUint32(append(w.buf, piece...), checksum(w.id, at.offset, piece))
	if w.size += int64(at.size); len(w.buf) >= bufferBytes {
		w.flush()
	}
	return at
}

func (w *Writer) flush() {
	if w.err == nil {
		_, w.err = w.f.Write(w.buf)
	}
	w.buf = w.buf[:0]
}

// Finish ends a file that has a page or more, and syncs it.
func (w *Writer) Finish(note []byte) error {
	for level := 0; level < len(w.levels)-1; level++ {
		w.closeNode(level)
	}
	root := w.writeNode(len(w.levels) - 1)
	w.write(w.write(note).append(root.append(nil)))
	if w.flush(); w.err == nil {
		w.err = w.f.Sync()
	}
	return errors.Join(w.err, w.f.Close())
}

// Abandon closes a file that is to be deleted.
func (w *Writer) Abandon() { w.f.Close() }
