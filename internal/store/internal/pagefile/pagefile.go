// Package pagefile keeps pages in the order of their labels, in a file that is written once.
//
// The pages are the leaves of a B-tree. Each node follows its children, and a footer names the root and the file's note.
// Every piece ends in a checksum that also covers its place and the file's ID, so a piece from elsewhere is noticed too.
package pagefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	sumBytes = 4
	// A node is its children's labels, an entry for each child, and then their number and its height.
	// An entry is the child's offset, its size, and where its label ends.
	entryBytes, nodeEndBytes = 8 + 4 + 4, 4 + 1
	// The footer is the offsets and sizes of the root and the note.
	footerBytes = 2*(8+4) + sumBytes
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	order      = binary.LittleEndian

	errChecksum = errors.New("a checksum is wrong")
)

// place is where a piece lies, with its checksum.
type place struct {
	offset int64
	size   int
}

func (p place) append(dst []byte) []byte {
	return order.AppendUint32(order.AppendUint64(dst, uint64(p.offset)), uint32(p.size))
}

func placeIn(b []byte) place { return place{int64(order.Uint64(b)), int(order.Uint32(b[8:]))} }

func checksum(id uint64, offset int64, piece []byte) uint32 {
	seed := id + uint64(offset)
	return crc32.Update(uint32(seed^seed>>32), castagnoli, piece)
}

// File is safe for concurrent use.
type File struct {
	// Note is what its writer ended it with.
	Note []byte

	f      vfs.File
	path   string
	id     uint64
	size   int64
	root   *node
	cache  *Cache
	cached atomic.Bool // some of its nodes have been
}

// Open opens a file that was created with an ID, and has so many bytes.
func Open(fs vfs.FS, path string, id uint64, size int64, cache *Cache) (*File, error) {
	opened, err := fs.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	f := &File{f: opened, path: path, id: id, size: size, cache: cache}
	if f.root, f.Note, err = f.readEnd(); err != nil {
		opened.Close()
		return nil, err
	}
	return f, nil
}

func (f *File) readEnd() (root *node, note []byte, err error) {
	footer, err := f.readPiece(place{f.size - footerBytes, footerBytes})
	if err == nil {
		root, err = f.readNode(placeIn(footer))
	}
	if err == nil {
		note, err = f.readPiece(placeIn(footer[12:]))
	}
	return root, note, err
}

// Check reads the whole file anew, and tests its checksums. It asks goOn at the pages of each node, and may so end early.
func (f *File) Check(goOn func() bool) error {
	root, _, err := f.readEnd()
	if err == nil {
		_, err = f.checkBelow(root, new(Buffer), goOn)
	}
	return err
}

func (f *File) checkBelow(n *node, buf *Buffer, goOn func() bool) (whole bool, _ error) {
	if n.children == nil {
		return goOn(), f.readPages(n, 0, n.count-1, buf)
	}
	for i := range n.count {
		child, err := f.readNode(n.place(i))
		if err == nil {
			whole, err = f.checkBelow(child, buf, goOn)
		}
		if err != nil || !whole {
			return false, err
		}
	}
	return true, nil
}

// Close must follow all reads.
func (f *File) Close() error {
	if f.cached.Load() {
		f.cache.forget(f)
	}
	return f.f.Close()
}

func (f *File) readPiece(at place) ([]byte, error) {
	piece := make([]byte, at.size)
	if err := f.readAt(piece, at.offset); err != nil {
		return nil, err
	}
	return f.check(piece, at.offset)
}

func (f *File) readAt(b []byte, offset int64) error {
	if n, err := f.f.ReadAt(b, offset); n < len(b) {
		return fmt.Errorf("%s at %d: %w", f.path, offset, err)
	}
	return nil
}

func (f *File) check(piece []byte, offset int64) ([]byte, error) {
	end := len(piece) - sumBytes
	if order.Uint32(piece[end:]) != checksum(f.id, offset, piece[:end]) {
		return nil, fmt.Errorf("%s at %d: %w", f.path, offset, errChecksum)
	}
	return piece[:end:end], nil
}

type node struct {
	labels, entries []byte
	count           int
	children        []atomic.Pointer[node] // those in the cache; nil if they are pages
	used            atomic.Bool
}

func (f *File) readNode(at place) (*node, error) {
	b, err := f.readPiece(at)
	if err != nil {
		return nil, err
	}
	end := len(b) - nodeEndBytes
	n := &node{count: int(order.Uint32(b[end:]))}
	if n.labels, n.entries = b[:end-n.count*entryBytes], b[end-n.count*entryBytes:end]; b[len(b)-1] > 0 {
		n.children = make([]atomic.Pointer[node], n.count)
	}
	return n, nil
}

func (n *node) place(i int) place { return placeIn(n.entries[i*entryBytes:]) }

func (n *node) label(i int) []byte {
	from, to := uint32(0), order.Uint32(n.entries[(i+1)*entryBytes-4:])
	if i > 0 {
		from = order.Uint32(n.entries[i*entryBytes-4:])
	}
	return n.labels[from:to:to]
}

// Range selects the pages that may have keys from Lo up to Hi, which is nil for no limit.
type Range struct {
	Lo, Hi  []byte
	Reverse bool
}

// Place returns where a range begins among n things with labels. The first's label is taken to be the lowest key.
func (r Range) Place(n int, label func(int) []byte) int {
	return sort.Search(n-1, func(i int) bool {
		if r.Reverse {
			return r.Hi != nil && bytes.Compare(label(i+1), r.Hi) >= 0
		}
		return bytes.Compare(label(i+1), r.Lo) > 0
	})
}

// Splits reports whether the range goes on past a label, in its direction.
func (r Range) Splits(label []byte) bool {
	if r.Reverse {
		return bytes.Compare(label, r.Lo) > 0
	}
	return r.Hi == nil || bytes.Compare(label, r.Hi) < 0
}

// Buffer holds the pages of the last read, which the next need not read again.
type Buffer struct {
	Bytes []byte
	file  uint64
	at    place
}

// Read passes fn the first pages of a range, in its direction: one, and more up to about so many bytes. If it fails, it has passed none.
// It returns the label at which the range's other pages begin, or nil if there are none.
func (f *File) Read(r Range, ahead int, buf *Buffer, fn func(page []byte)) (rest []byte, err error) {
	n := f.root
	// edge returns the label between a child and the next in the range's direction, if there is one.
	edge := func(i int) []byte {
		if r.Reverse && i > 0 {
			return n.label(i)
		} else if !r.Reverse && i+1 < n.count {
			return n.label(i + 1)
		}
		return nil
	}
	first := r.Place(n.count, n.label)
	for ; n.children != nil; first = r.Place(n.count, n.label) {
		if label := edge(first); label != nil {
			rest = label
		}
		if n, err = f.child(n, first); err != nil {
			return nil, err
		}
	}
	last, step, size := first, 1, n.place(first).size
	if r.Reverse {
		step = -1
	}
	for ; edge(last) != nil; last, size = last+step, size+n.place(last+step).size {
		if size >= ahead || !r.Splits(edge(last)) {
			rest = edge(last)
			break
		}
	}
	if err := f.readPages(n, min(first, last), max(first, last), buf); err != nil {
		return nil, err
	}
	for i := first; i != last+step; i += step {
		page := buf.piece(n.place(i))
		fn(slices.Clip(page[:len(page)-sumBytes]))
	}
	if rest == nil || !r.Splits(rest) {
		return nil, nil
	}
	return rest, nil
}

func (buf *Buffer) piece(at place) []byte { return buf.Bytes[at.offset-buf.at.offset:][:at.size] }

// readPages fills buf with a node's pages from one to another.
func (f *File) readPages(n *node, first, last int, buf *Buffer) error {
	from, to := n.place(first), n.place(last)
	all := place{from.offset, int(to.offset-from.offset) + to.size}
	if buf.file == f.id && buf.at == all {
		return nil
	}
	*buf = Buffer{Bytes: slices.Grow(buf.Bytes[:0], all.size)[:all.size], at: all}
	err := f.readAt(buf.Bytes, all.offset)
	for i := first; i <= last && err == nil; i++ {
		_, err = f.check(buf.piece(n.place(i)), n.place(i).offset)
	}
	if err == nil {
		buf.file = f.id
	}
	return err
}

func (f *File) child(parent *node, i int) (*node, error) {
	slot := &parent.children[i]
	if n := slot.Load(); n != nil {
		if !n.used.Load() {
			n.used.Store(true)
		}
		return n, nil
	}
	n, err := f.readNode(parent.place(i))
	if err == nil && slot.CompareAndSwap(nil, n) {
		f.cached.Store(true)
		f.cache.add(cached{f, slot, n})
	}
	return n, err
}
