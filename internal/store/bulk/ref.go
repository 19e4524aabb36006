// Package bulk keeps the large values of a node's store, which are its packs and stages, in append-only files beside
// Pebble's. The value's row then holds a [Ref], and so may the Raft log's entry, so that the bytes are written once.
//
// A batch in which some values are refs is lean. Refs mean nothing on another node, and a [Reader] resolves them.
//
// Three rules keep a ref good:
//
//   - The files are synced before Pebble flushes, so the store never durably names bytes that a power cut can take.
//   - Whoever holds a ref outside the store has its file in [Pins].
//   - A file is deleted only if it is not pinned, and neither the flushed store nor any open view names it.
//
// Nothing counts live bytes, so no count can be wrong after a crash. The collector reads a stream's refs instead.
package bulk

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// leastBytes is the smallest value that is worth a read of its own.
const leastBytes = 1 << 10

// Kind keeps what lasts apart from what is soon deleted, so that the latter's files die whole.
type Kind uint8

// The kinds.
const (
	Packs Kind = iota
	Stages
	kinds
)

var kindTags = [kinds]byte{kv.TagPack, kv.TagStage}

// Stream is one shard's values of one kind. Each file belongs to one.
type Stream struct {
	Shard uint16
	Kind  Kind
}

// StreamOf returns the stream for a key's value, if that may lie in a file.
func StreamOf(key []byte) (Stream, bool) {
	if len(key) < 3 {
		return Stream{}, false
	}
	switch n := binary.BigEndian.Uint16(key); {
	case key[2] == kv.TagPack && n < kv.StageSpan:
		return Stream{n, Packs}, true
	case key[2] == kv.TagStage && kv.StageSpan <= n && n < kv.MergedSpan:
		return Stream{n - kv.StageSpan, Stages}, true
	}
	return Stream{}, false
}

func (s Stream) prefix() kv.Key { return kv.AppendPrefix(nil, s.Shard, kindTags[s.Kind]) }

// Wants reports whether a value belongs in a file, and is not in one.
func Wants(key, value []byte) bool {
	if len(value) < leastBytes {
		return false
	}
	_, ok := StreamOf(key)
	return ok
}

// File is a file's number. A later file has a higher one.
type File uint64

// Ref says where a value lies.
type Ref struct {
	File        File
	Offset, Len uint32
	// Sum is the CRC-32C of the key and the value, so it is the same on every replica and wherever the value is moved.
	Sum uint32
}

// RefLen is the size of an encoded ref: refMark, six bytes of the file, and the rest.
const RefLen = 20

// No pack or page starts with refMark, nor a summary as short as a ref.
const refMark = 0x9fff

// Put encodes r into the first RefLen bytes of dst.
func (r Ref) Put(dst []byte) {
	binary.BigEndian.PutUint64(dst, refMark<<48|uint64(r.File))
	binary.BigEndian.PutUint32(dst[8:], r.Offset)
	binary.BigEndian.PutUint32(dst[12:], r.Len)
	binary.BigEndian.PutUint32(dst[16:], r.Sum)
}

// RefOf decodes a row's value, if that is a ref.
func RefOf(key, value []byte) (Ref, bool) {
	if len(value) != RefLen || binary.BigEndian.Uint16(value) != refMark {
		return Ref{}, false
	}
	_, ok := StreamOf(key)
	return Ref{
		File(binary.BigEndian.Uint64(value) & (1<<48 - 1)),
		binary.BigEndian.Uint32(value[8:]), binary.BigEndian.Uint32(value[12:]), binary.BigEndian.Uint32(value[16:]),
	}, ok
}

// Len is the length of the value that a row has or refers to.
func Len(key, value []byte) int {
	if r, ok := RefOf(key, value); ok {
		return int(r.Len)
	}
	return len(value)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sumOf(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// Holds reports whether value is the one that r was made for.
func (r Ref) Holds(key, value []byte) bool {
	return len(value) == int(r.Len) && sumOf(key, value) == r.Sum
}
