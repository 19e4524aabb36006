package tap

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"
)

// The first byte of a WebSocket frame that is a whole message.
const (
	finalText = 0x81
	finalPing = 0x89
	finalPong = 0x8a
)

// A frame's second byte is its length, or one of these if 2 or 8 bytes of length follow.
const (
	length16 = 126
	length64 = 127
)

// appendFrame appends an event as a text frame.
func appendFrame(dst, event []byte) []byte {
	switch n := len(event); {
	case n < length16:
		dst = append(dst, finalText, byte(n))
	case n <= math.MaxUint16:
		dst = binary.BigEndian.AppendUint16(append(dst, finalText, length16), uint16(n))
	default:
		dst = binary.BigEndian.AppendUint64(append(dst, finalText, length64), uint64(n))
	}
	return append(dst, event...)
}

// frameSize returns the size of the first of some frames that appendFrame wrote.
func frameSize(frames []byte) int {
	switch frames[1] {
	case length16:
		return 4 + int(binary.BigEndian.Uint16(frames[2:]))
	case length64:
		return 10 + int(binary.BigEndian.Uint64(frames[2:]))
	}
	return 2 + int(frames[1])
}

// frameEvent returns the event in one such frame.
func frameEvent(frame []byte) []byte {
	switch frame[1] {
	case length16:
		return frame[4:]
	case length64:
		return frame[10:]
	}
	return frame[2:]
}

func frameID(frame []byte) uint64 {
	_, rest, _ := bytes.Cut(frame, []byte(idPrefix))
	digits, _, _ := bytes.Cut(rest, []byte(","))
	id, _ := strconv.ParseUint(string(digits), 10, 64)
	return id
}
