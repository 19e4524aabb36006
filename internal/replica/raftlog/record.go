package raftlog

import (
	"encoding/binary"
	"hash/crc32"
)

// A record is a checksum (4 bytes), the payload's size (4), the group (2), the kind (1), a term (8),
// an index (8) and the payload, all little-endian. The checksum is seeded with the segment's number,
// so that what a reused file still holds from its last life does not read as records.
const (
	headerBytes = 27
	stateBytes  = 32
	kindState   = 0xFF
	kindLink    = 0xFE
	kindBodies  = 0xFD // any other kind is the type of a Raft entry
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

type header struct {
	size  uint32
	group uint16
	kind  byte
	Position
}

// append encodes the header, with first in its first four bytes.
func (h header) append(dst []byte, first uint32) []byte {
	dst = le.AppendUint32(dst, first)
	dst = le.AppendUint32(dst, h.size)
	dst = le.AppendUint16(dst, h.group)
	dst = append(dst, h.kind)
	dst = le.AppendUint64(dst, h.Term)
	return le.AppendUint64(dst, h.Index)
}

func parseHeader(b []byte) header {
	return header{size: le.Uint32(b[4:]), group: le.Uint16(b[8:]), kind: b[10], Position: Position{le.Uint64(b[11:]), le.Uint64(b[19:])}}
}

func checksum(segment uint32, b []byte) uint32 { return crc32.Update(segment, castagnoli, b) }

func appendRecord(dst []byte, segment uint32, h header, payload []byte) []byte {
	start := len(dst)
	dst = append(h.append(dst, 0), payload...)
	le.PutUint32(dst[start:], checksum(segment, dst[start+4:]))
	return dst
}

// parseRecord reads the record at the start of b, and reports whether it is whole and sound.
func parseRecord(b []byte, segment uint32) (h header, payload []byte, ok bool) {
	if len(b) < headerBytes {
		return h, nil, false
	}
	h = parseHeader(b)
	end := headerBytes + int64(h.size)
	if end > int64(len(b)) || le.Uint32(b) != checksum(segment, b[4:end]) {
		return h, nil, false
	}
	return h, b[headerBytes:end:end], h.kind != kindState || h.size == stateBytes
}

// state is a group's hard state and the bounds of its log, which holds the entries after base up to last.
type state struct {
	hard HardState
	base Position
	last uint64
}

func (s state) record(group uint16) (header, []byte) {
	payload := make([]byte, 0, stateBytes)
	for _, n := range [...]uint64{s.hard.Term, s.hard.Vote, s.hard.Commit, s.last} {
		payload = le.AppendUint64(payload, n)
	}
	return header{size: stateBytes, group: group, kind: kindState, Position: s.base}, payload
}

func parseState(h header, b []byte) state {
	return state{hard: HardState{le.Uint64(b), le.Uint64(b[8:]), le.Uint64(b[16:])}, base: h.Position, last: le.Uint64(b[24:])}
}
