// Package wire writes the protocol's bytes: DAG-CBOR, CIDs, TIDs, CAR files and signatures.
//
// It shares no code with the mirror, so that a mistake in one cannot hide the same mistake in the other.
// It only encodes, and trusts its callers to write map keys in canonical order.
package wire

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"strings"
)

// CBOR major types, shifted into place, and simple values.
const (
	Uint  = 0 << 5
	Bytes = 2 << 5
	Text  = 3 << 5
	Array = 4 << 5
	Map   = 5 << 5

	False = 0xf4
	True  = 0xf5
	Null  = 0xf6
)

// AppendHead appends the shortest head of the given major type.
func AppendHead(b []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(b, major|byte(n))
	case n < 1<<8:
		return append(b, major|24, byte(n))
	case n < 1<<16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	case n < 1<<32:
		return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, major|27), n)
}

// AppendText appends a text string.
func AppendText[S string | []byte](b []byte, s S) []byte {
	return append(AppendHead(b, Text, uint64(len(s))), s...)
}

// AppendBytes appends a byte string.
func AppendBytes(b, s []byte) []byte { return append(AppendHead(b, Bytes, uint64(len(s))), s...) }

// AppendField appends a map key and its text value.
func AppendField(b []byte, key, value string) []byte { return AppendText(AppendText(b, key), value) }

// AppendBool appends true or false.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, True)
	}
	return append(b, False)
}

// Base32 is the encoding of CIDs and did:plc identifiers.
var Base32 = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// base32Pairs has the two characters for each ten bits.
var base32Pairs = func() (pairs [1 << 10]uint16) {
	for bits := range pairs {
		pairs[bits] = binary.BigEndian.Uint16(Base32.AppendEncode(nil, []byte{byte(bits >> 2), byte(bits << 6)}))
	}
	return pairs
}()

// AppendBase32 is Base32.AppendEncode in half the time.
func AppendBase32(b, raw []byte) []byte {
	for ; len(raw) >= 5; raw = raw[5:] {
		bits := uint64(binary.BigEndian.Uint32(raw))<<8 | uint64(raw[4])
		pair := func(n int) uint64 { return uint64(base32Pairs[bits>>(10*n)%(1<<10)]) << (16 * n) }
		b = binary.BigEndian.AppendUint64(b, pair(3)|pair(2)|pair(1)|pair(0))
	}
	return Base32.AppendEncode(b, raw)
}

// CID is the SHA-256 of a CBOR block. The zero CID stands for none.
type CID [32]byte

const cidPrefix = "\x01\x71\x12\x20"

// Sum returns the CID of a block.
func Sum(block []byte) CID { return sha256.Sum256(block) }

// IsZero reports whether c stands for none.
func (c CID) IsZero() bool { return c == CID{} }

// Binary returns the 36-byte form, or zeros for none.
func (c CID) Binary() (out [36]byte) {
	if !c.IsZero() {
		copy(out[:], cidPrefix)
		copy(out[4:], c[:])
	}
	return out
}

// Append appends the text form.
func (c CID) Append(b []byte) []byte {
	raw := c.Binary()
	return AppendBase32(append(b, 'b'), raw[:])
}

// String returns the text form, or "" for none.
func (c CID) String() string {
	if c.IsZero() {
		return ""
	}
	return string(c.Append(make([]byte, 0, 64)))
}

// AppendLink appends a link to c, or null if c is nil.
func AppendLink(b []byte, c *CID) []byte {
	if c == nil {
		return append(b, Null)
	}
	return append(append(b, "\xd8\x2a\x58\x25\x00"+cidPrefix...), c[:]...)
}

// AppendCARHeader starts a CAR file.
func AppendCARHeader(b []byte, root CID) []byte {
	return append(AppendLink(append(b, "\x3a\xa2\x65roots\x81"...), &root), "\x67version\x01"...)
}

// AppendCARBlock appends one block of a CAR file.
func AppendCARBlock(b []byte, c *CID, block []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(cidPrefix)+len(c)+len(block)))
	return append(append(append(b, cidPrefix...), c[:]...), block...)
}

// TID is a timestamp identifier: microseconds since 1970, then a 10-bit clock number. Zero stands for none.
type TID uint64

const tidDigits = "234567abcdefghijklmnopqrstuvwxyz"

// NewTID returns the TID of a moment.
func NewTID(micros int64, clock uint64) TID { return TID(uint64(micros)<<10 | clock&1023) }

// Micros returns the time in t.
func (t TID) Micros() int64 { return int64(t >> 10) }

// Clock returns the clock number in t.
func (t TID) Clock() uint64 { return uint64(t & 1023) }

// Append appends the 13 characters of t.
func (t TID) Append(b []byte) []byte {
	var text [13]byte
	for i := 12; i >= 0; i-- {
		text[i] = tidDigits[t&31]
		t >>= 5
	}
	return append(b, text[:]...)
}

// String returns the text form, or "" for none.
func (t TID) String() string {
	if t == 0 {
		return ""
	}
	return string(t.Append(make([]byte, 0, 13)))
}

// ParseTID is the inverse of String.
func ParseTID(s string) (TID, bool) {
	if len(s) != 13 || s[0] > 'j' {
		return 0, s == ""
	}
	var t TID
	for i := range len(s) {
		digit := strings.IndexByte(tidDigits, s[i])
		if digit < 0 {
			return 0, false
		}
		t = t<<5 | TID(digit)
	}
	return t, true
}
