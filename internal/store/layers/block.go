package layers

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A block is app rows in key order, each stored as its difference from the one before. Index entries that
// start alike thus become a posting list: the shared start stands once, and an entry is one byte, the rest of
// its name, and its repo unless that is the same as before.
//
// A row starts with a byte that holds the flags below, and in its low bits how much of the name is shared,
// or longShared if a varint says so. Then come the length of the rest of the name, that rest, an index entry's
// repo, and the value after its length plus one, which is zero for a deletion. Flags say which are left out.
//
// From cluster version 8, only bundles and the stages made of them are in such blocks. The others are packed (postings.go).
const (
	sameLength = 1 << 5
	sameRepo   = 1 << 6
	sameValue  = 1 << 7
	longShared = 1<<5 - 1
)

// shortBytes covers the rest of most names.
const shortBytes = 32

type short = [shortBytes]byte

// copyShort goes by halves, since the compiler would call memmove for the whole.
func copyShort(to, from *short) {
	*(*[16]byte)(to[:]) = *(*[16]byte)(from[:])
	*(*[16]byte)(to[16:]) = *(*[16]byte)(from[16:])
}

// appendShort is append. Where both have the room it copies a fixed length, which takes no call and
// no branch on the length. So what follows dst is lost, and nobody may be writing what follows b.
func appendShort(dst, b []byte) []byte {
	if n := len(dst); len(b) <= shortBytes && cap(b) >= shortBytes && cap(dst)-n >= shortBytes {
		copyShort((*short)(dst[n:n+shortBytes]), (*short)(b[:shortBytes]))
		return dst[:n+len(b)]
	}
	return append(dst, b...)
}

// blockWriter appends a block to out.
type blockWriter struct {
	out   []byte
	last  []byte // key
	name  int    // so much of last is its name
	repo  uint64
	value []byte // within out
	// deleted describes the last row too.
	deleted bool
}

func (w *blockWriter) add(r *kv.Row, isIndex bool) {
	name, repo := r.Key, w.repo
	if isIndex {
		name, repo = name[:len(name)-indexSuffix], uint64(binary.BigEndian.Uint32(name[len(name)-4:]))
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
	out = appendShort(out, name[shared:])
	if repo == w.repo {
		head |= sameRepo
	} else {
		out = binary.AppendUvarint(out, repo)
	}
	switch {
	case r.Deleted == w.deleted && (len(r.Value)+len(w.value) == 0 || string(r.Value) == string(w.value)):
		head |= sameValue
	case r.Deleted:
		out, w.value = append(out, 0), nil
	default:
		out = append(binary.AppendUvarint(out, uint64(len(r.Value)+1)), r.Value...)
		w.value = out[len(out)-len(r.Value):]
	}
	out[at] = head
	w.out, w.last, w.name, w.repo, w.deleted = out, appendShort(w.last[:shared], r.Key[shared:]), len(name), repo, r.Deleted
}

// blockReader steps through a block. The key is valid until the next step, and the value as long as the block.
// Eight zeros follow the key, within its capacity.
type blockReader struct {
	kv.Row
	kind   byte
	shared int // with the key before, at least

	block  []byte
	at     int
	name   int
	kindAt int
	owner  uint64 // the repo, and below it any shard
	wide   bool
	failed bool
	left   int // of packed rows
	unpacker
}

func (r *blockReader) reset(block []byte) {
	r.Row, r.block = kv.Row{Key: r.Key[:0], Value: []byte{}}, block
	r.at, r.name, r.kindAt, r.owner, r.left, r.tail, r.wide, r.failed = 0, 0, 0, 0, 0, nil, false, false
}

// number reads a varint of up to 32 bits.
func (r *blockReader) number() uint32 { return uint32(r.longNumber()) }

func (r *blockReader) longNumber() uint64 {
	n, size := binary.Uvarint(r.block[r.at:])
	if size <= 0 {
		r.failed = true
		return 0
	}
	r.at += size
	return n
}

func (r *blockReader) take(n int) []byte {
	if uint(n) > uint(len(r.block)-r.at) {
		r.failed = true
		return nil
	}
	r.at += n
	return r.block[r.at-n : r.at]
}

func (r *blockReader) next() bool {
	switch {
	case r.left > 0:
		return r.nextPacked()
	case r.at >= len(r.block) || r.failed:
		return false
	case r.at == 0 && isPacked(r.block):
		return r.firstPacked()
	}
	head := r.block[r.at]
	r.at++
	shared := int(head & longShared)
	if shared == longShared {
		shared = int(r.number())
	}
	length := r.name - shared
	if r.failed = r.failed || uint(shared) > uint(r.name); head&sameLength == 0 {
		length = int(r.number())
	}
	rest := r.take(length)
	if head&sameRepo == 0 {
		r.owner = uint64(r.number()) << 16
	}
	if head&sameValue == 0 {
		r.readValue(int(r.number()))
	}
	if r.failed {
		return false
	}
	r.setName(shared, shared, rest)
	return true
}

// readValue takes a length plus one, or zero for a deletion.
func (r *blockReader) readValue(n int) { r.Value, r.Deleted = r.take(max(n, 1)-1), n == 0 }

// setName ends the key after so many known bytes, of which some are shared with the key before.
func (r *blockReader) setName(shared, known int, rest []byte) {
	if cap(r.Key) < known+len(rest)+tailBytes+shortBytes {
		r.Key = slices.Grow(r.Key, len(rest)+usualKeyBytes)
	}
	k := appendShort(r.Key[:known], rest)
	if r.name, r.shared = len(k), shared; shared <= r.kindAt {
		_, fromKind := splitApp(k)
		r.kind, r.kindAt = appKind(k), len(k)-len(fromKind)
	}
	if r.tail != nil {
		k = k[:len(k)+tailBytes]
		*(*[tailBytes]byte)(k[len(k)-tailBytes:]) = [tailBytes]byte(r.tail)
	}
	end, suffix := len(k), uint64(0)
	if r.wide {
		end, suffix = end+wideSuffix, nameEnd|r.owner
	} else if r.kind == kindIndex {
		end, suffix = end+indexSuffix, nameEnd|r.owner
	}
	after := k[len(k) : len(k)+shortBytes]
	binary.BigEndian.PutUint64(after, suffix)
	binary.BigEndian.PutUint64(after[8:], 0)
	r.Key = r.Key[:end]
}

func (r *blockReader) err() error {
	if r.failed {
		return fmt.Errorf("%w: a block of app rows", store.ErrCorrupt)
	}
	return nil
}
