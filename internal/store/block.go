package store

import (
	"encoding/binary"
	"fmt"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A block is app rows in key order, each stored as its difference from the one before. Index entries that
// start alike thus become a posting list: the shared start stands once, and an entry is one byte, the rest of
// its name, and its repo unless that is the same as before.
//
// A row starts with a byte that holds the flags below, and in its low bits how much of the name is shared,
// or longShared if a varint says so. Then come the length of the rest of the name, that rest, an index entry's
// repo, and the value after its length plus one, which is zero for a deletion. Flags say which are left out.
const (
	sameLength = 1 << 5
	sameRepo   = 1 << 6
	sameValue  = 1 << 7
	longShared = 1<<5 - 1
)

// These close a block. A merged layer's are small, so that finding a row is quick. A stage's go to blob files,
// which no compaction copies in the seconds until it is merged.
const (
	mergedBlockBytes = 920
	stageBlockBytes  = 1024
)

type blockWriter struct {
	out   []byte
	last  []byte // key
	name  int    // so much of last is its name
	repo  uint32
	value []byte // within out
	// deleted describes the last row too.
	deleted bool
}

func (w *blockWriter) reset() { *w = blockWriter{out: w.out[:0], last: w.last[:0]} }

func (w *blockWriter) add(r *row, isIndex bool) {
	name, repo := r.key, w.repo
	if isIndex {
		name, repo = name[:len(name)-indexSuffix], binary.BigEndian.Uint32(name[len(name)-4:])
	}
	shared := atp.SharedPrefix(w.last[:w.name], name)
	at, head := len(w.out), byte(min(shared, longShared))
	out := append(w.out, 0)
	if shared >= longShared {
		out = binary.AppendUvarint(out, uint64(shared))
	}
	if len(name) == w.name {
		head |= sameLength
	} else {
		out = binary.AppendUvarint(out, uint64(len(name)-shared))
	}
	out = append(out, name[shared:]...)
	if repo == w.repo {
		head |= sameRepo
	} else {
		out = binary.AppendUvarint(out, uint64(repo))
	}
	switch {
	case r.deleted == w.deleted && string(r.value) == string(w.value):
		head |= sameValue
	case r.deleted:
		out, w.value = append(out, 0), nil
	default:
		out = append(binary.AppendUvarint(out, uint64(len(r.value)+1)), r.value...)
		w.value = out[len(out)-len(r.value):]
	}
	out[at] = head
	w.out, w.last, w.name, w.repo, w.deleted = out, append(w.last[:shared], r.key[shared:]...), len(name), repo, r.deleted
}

// blockReader steps through a block. The key is valid until the next step, and the value as long as the block.
type blockReader struct {
	row
	rest codec
	name int
	repo uint32
}

func (r *blockReader) reset(block []byte) {
	*r = blockReader{row: row{key: r.key[:0], value: []byte{}}, rest: codec{in: block}}
}

func (r *blockReader) next() bool {
	c := &r.rest
	if len(c.in) == 0 {
		return false
	}
	head := c.in[0]
	c.in = c.in[1:]
	shared := uint64(head & longShared)
	if shared == longShared {
		shared = c.readUint()
	}
	length := uint64(r.name) - shared
	if head&sameLength == 0 {
		length = c.readUint()
	}
	if shared > uint64(r.name) {
		c.failed = true
		return false
	}
	r.key = append(r.key[:shared], c.read(length)...)
	r.name = len(r.key)
	if head&sameRepo == 0 {
		r.repo = uint32(c.readUint())
	}
	if appKind(r.key) == kindIndex {
		r.key = binary.BigEndian.AppendUint32(append(r.key, 0, 1), r.repo)
	}
	if head&sameValue == 0 {
		n := c.readUint()
		r.value, r.deleted = c.read(max(n, 1)-1), n == 0
	}
	return !c.failed
}

func (r *blockReader) err() error {
	if r.rest.failed {
		return fmt.Errorf("%w: a block of app rows", ErrCorrupt)
	}
	return nil
}
