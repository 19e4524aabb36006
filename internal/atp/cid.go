package atp

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"fmt"
)

// Codecs that a CID may name.
const (
	CodecCBOR byte = 0x71 // commits, tree nodes and records
	CodecRaw  byte = 0x55 // blobs
)

// CID names a block: version 1, a codec byte, 0x12 0x20, and the block's SHA-256.
// The zero value means none.
type CID [36]byte

const (
	cidTextLen     = 59
	base32Alphabet = "abcdefghijklmnopqrstuvwxyz234567"
)

var base32Lower = base32.NewEncoding(base32Alphabet).WithPadding(base32.NoPadding)

// SumCID returns the CID of block.
func SumCID(codec byte, block []byte) CID {
	c := CID{1, codec, 0x12, 0x20}
	*(*[32]byte)(c[4:]) = sha256.Sum256(block)
	return c
}

// ParseCID reads the text form, such as "bafyrei...".
func ParseCID(s string) (CID, error) {
	var c CID
	if len(s) == cidTextLen && s[0] == 'b' {
		var text [cidTextLen]byte
		n, err := base32Lower.Decode(c[:], []byte(s[1:]))
		// The round trip refuses stray bits in the last character.
		if err == nil && n == len(c) && c.Valid() && string(c.appendText(text[:0])) == s {
			return c, nil
		}
	}
	return CID{}, fmt.Errorf("%.80q is not a version 1 SHA-256 CID", s)
}

// Valid reports whether c is a version 1 CID with a one-byte codec and a SHA-256 digest.
func (c CID) Valid() bool { return binary.BigEndian.Uint32(c[:])&^0x7f0000 == 0x01001220 }

// WellFormed is Valid for any hash of that size.
func (c CID) WellFormed() bool { return c[0] == 1 && c[1] < 0x80 && c[2] < 0x80 && c[3] == 0x20 }

// maxCIDBytes is the bound that the protocol's guide to validation suggests.
const maxCIDBytes = 100

// CIDLen returns the length of the CID, of any version, codec and hash, that b starts with, or else 0.
func CIDLen(b []byte) int {
	if size := len(version0) + sha256.Size; len(b) >= size && string(b[:len(version0)]) == version0 {
		return size
	} else if len(b) == 0 || b[0] != 1 {
		return 0
	}
	at, digest := 1, uint64(0)
	for range 3 { // the codec, the hash and its length
		var n int
		if digest, n = binary.Uvarint(b[at:]); n <= 0 || n > 1 && b[at+n-1] == 0 {
			return 0
		}
		at += n
	}
	if digest > uint64(min(len(b), maxCIDBytes)-at) {
		return 0
	}
	return at + int(digest)
}

// Codec says what kind of block c names.
func (c CID) Codec() byte { return c[1] }

// IsZero reports whether c is none.
func (c CID) IsZero() bool { return c == CID{} }

// String returns the text form, or "" for none.
func (c CID) String() string {
	var text [cidTextLen]byte
	return string(c.appendText(text[:0]))
}

// AppendText appends what String returns. It never fails.
func (c CID) AppendText(dst []byte) ([]byte, error) { return c.appendText(dst), nil }

func (c *CID) appendText(dst []byte) []byte {
	if c.IsZero() {
		return dst
	}
	return AppendBase32(append(dst, 'b'), c[:])
}

// MarshalText implements encoding.TextMarshaler.
func (c CID) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text gives none.
func (c *CID) UnmarshalText(text []byte) (err error) {
	if *c = (CID{}); len(text) > 0 {
		*c, err = ParseCID(string(text))
	}
	return err
}
