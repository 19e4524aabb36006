package kv

import (
	"bytes"
	"encoding/binary"
)

// Key is a key or prefix being built. Its methods append, so a key that is
// extended twice must be clipped first.
type Key []byte

func (k Key) U32(n uint32) Key  { return binary.BigEndian.AppendUint32(k, n) }
func (k Key) U64(n uint64) Key  { return binary.BigEndian.AppendUint64(k, n) }
func (k Key) App(id uint32) Key { return binary.AppendUvarint(k, uint64(id)) }
func (k Key) Tag(b byte) Key    { return append(k, b) }
func (k Key) Str(s string) Key  { return append(k, s...) }
func (k Key) Host(h string) Key { return append(append(k, h...), 0) }
func (k Key) Clip() Key         { return k[:len(k):len(k)] }

// Escaped appends b so that it sorts as b does whatever follows.
func (k Key) Escaped(b []byte) Key {
	for {
		i := bytes.IndexByte(b, 0)
		if i < 0 {
			return append(k, b...)
		}
		k, b = append(append(k, b[:i]...), 0, 0xff), b[i+1:]
	}
}

// End returns the first key that does not start with k.
func (k Key) End() Key {
	end := bytes.Clone(k)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return end
}

// After returns the smallest key above k, or nothing for an empty k.
func After[T string | []byte](k T) []byte {
	if len(k) == 0 {
		return nil
	}
	return append(append(make([]byte, 0, len(k)+1), k...), 0)
}

// Span is a range of keys, and the direction in which to read it. A nil hi
// means no upper limit.
type Span struct {
	Lo, Hi  []byte
	Reverse bool
}

// StartAt leaves out the keys that come before k in the span's direction.
func (s *Span) StartAt(k []byte) {
	if s.Reverse && bytes.Compare(k, s.Hi) < 0 {
		s.Hi = After(k)
	} else if !s.Reverse && bytes.Compare(k, s.Lo) > 0 {
		s.Lo = k
	}
}
