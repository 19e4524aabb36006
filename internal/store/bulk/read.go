package bulk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged means that a file has lost a value: it is missing, cut short or unreadable, or a checksum fails.
var ErrDamaged = errors.New("a file of the data store is missing or damaged")

var errNoFiles = errors.New("bulk: a ref was read through a store that has no files")

// generation counts the readers that began between two of the collector's deletions.
type generation struct{ readers atomic.Int64 }

// Reader resolves the refs that a view's iterators show. The zero value passes other values through. It is for one goroutine.
type Reader struct {
	files *Files
	in    *generation
	buf   *[]byte
}

// NewReader keeps the files that later iterators of view may name, until Close.
func NewReader(view pebble.Reader) Reader {
	f := Of(view)
	if f == nil {
		return Reader{}
	}
	for {
		g := f.readers.Load()
		if g.readers.Add(1); f.readers.Load() == g {
			return Reader{files: f, in: g}
		}
		g.readers.Add(-1)
	}
}

// Close may be called twice.
func (r *Reader) Close() {
	if r.in != nil {
		r.in.readers.Add(-1)
	}
	if r.buf != nil {
		buffers.Put(r.buf)
	}
	*r = Reader{}
}

// Value returns what a row refers to, or else its own value. The former is valid until the next ref is resolved.
func (r *Reader) Value(key, value []byte) (_ []byte, err error) {
	ref, ok := RefOf(key, value)
	if !ok {
		return value, nil
	} else if r.buf == nil {
		r.buf = buffers.Get().(*[]byte)
	}
	if value, err = r.files.Read(key, ref, (*r.buf)[:0]); err == nil {
		*r.buf = value
	}
	return value, err
}

// At is Value for an iterator's row.
func (r *Reader) At(it *pebble.Iterator) ([]byte, error) {
	value, err := it.ValueAndErr()
	if err != nil || len(value) != RefLen {
		return value, err
	}
	return r.Value(it.Key(), value)
}

// Read appends a value to dst, and checks it. Its file must be pinned, or named by a view that has a Reader.
func (f *Files) Read(key []byte, r Ref, dst []byte) ([]byte, error) {
	s, _ := StreamOf(key)
	out, err := f.readSpan(dst, s, r)
	if err == nil {
		err = f.check(key, r, out[len(dst):])
	}
	if err != nil {
		return nil, f.report(err)
	}
	return out, nil
}

func (f *Files) check(key []byte, r Ref, value []byte) error {
	if r.Holds(key, value) {
		return nil
	}
	s, _ := StreamOf(key)
	return f.damaged(r.File, s, fmt.Errorf("the value at offset %d fails its checksum", r.Offset))
}

// ReadAt fills dst from a pinned file, unchecked. It reports no damage.
func (f *Files) ReadAt(id File, offset uint32, dst []byte) error {
	file := f.find(id)
	if file == nil {
		return fmt.Errorf("%w: there is no file %d", ErrDamaged, id)
	}
	_, err := f.readSpan(dst[:0], file.stream, Ref{File: id, Offset: offset, Len: uint32(len(dst))})
	return err
}

// readSpan is Read without the check or the report.
func (f *Files) readSpan(dst []byte, s Stream, r Ref) ([]byte, error) {
	if f == nil {
		return nil, errNoFiles
	} else if r.Len > mostBytes {
		return nil, f.damaged(r.File, s, fmt.Errorf("a row names %d bytes of it", r.Len))
	}
	h := f.handles.get(r.File)
	if h == nil {
		opened, err := f.FS.Open(f.FS.PathJoin(f.Dir, nameOf(r.File, s)))
		if err != nil {
			return nil, f.readFailed(r.File, s, err)
		}
		h = f.handles.add(r.File, opened)
	}
	defer f.handles.release(h)
	out := slices.Grow(dst, int(r.Len))[:len(dst)+int(r.Len)]
	if n, err := h.ReadAt(out[len(dst):], int64(r.Offset)); n < int(r.Len) {
		return nil, f.readFailed(r.File, s, err)
	}
	return out, nil
}

// readFailed tells damage from what may pass.
func (f *Files) readFailed(id File, s Stream, err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return f.damaged(id, s, errors.New("it is cut short"))
	} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return f.damaged(id, s, err)
	}
	return err
}

func (f *Files) damaged(id File, s Stream, cause error) error {
	info := pebble.DataCorruptionInfo{Path: f.FS.PathJoin(f.Dir, nameOf(id, s)), Details: cause}
	info.Bounds.Start, info.Bounds.End.Key = s.prefix(), s.prefix().End()
	return &damage{info}
}

type damage struct{ info pebble.DataCorruptionInfo }

func (d *damage) Error() string {
	return fmt.Sprintf("%v: %s: %v", ErrDamaged, d.info.Path, d.info.Details)
}
func (d *damage) Unwrap() error { return ErrDamaged }

// report passes damage to OnDamage, and returns err.
func (f *Files) report(err error) error {
	if d, ok := errors.AsType[*damage](err); ok && f.OnDamage != nil {
		f.OnDamage(d.info)
	}
	return err
}

// Reopen has a shard's next reads open their files afresh. An open file can be read after it is gone.
func (f *Files) Reopen(shard uint16) {
	if f == nil {
		return
	}
	streams := f.list()
	for kind := range kinds {
		for _, file := range streams[Stream{shard, kind}] {
			f.handles.close(file.id)
		}
	}
}
