package atp

import (
	"encoding/binary"
	"slices"
)

// AppendBase32 appends the lower-case base32 of raw, without padding. It makes eight
// characters at a time, which is three times as fast as encoding/base32.
func AppendBase32(dst, raw []byte) []byte {
	start, chars := len(dst), (len(raw)*8+4)/5
	dst = slices.Grow(dst, chars+7)
	out := dst[start : start+chars+7]
	for ; len(raw) >= 5; raw, out = raw[5:], out[8:] {
		binary.BigEndian.PutUint64(out, base32Word(uint64(raw[0])<<32|uint64(binary.BigEndian.Uint32(raw[1:]))))
	}
	if len(raw) > 0 {
		var last [8]byte
		copy(last[3:], raw)
		binary.BigEndian.PutUint64(out, base32Word(binary.BigEndian.Uint64(last[:])))
	}
	return dst[:start+chars]
}

// base32Word spreads 40 bits over eight bytes, and turns each into its character.
func base32Word(n uint64) uint64 {
	n = n>>20<<32 | n&0xfffff
	n = n&0x000ffc00_000ffc00<<6 | n&0x000003ff_000003ff
	n = n&0x03e003e0_03e003e0<<3 | n&0x001f001f_001f001f
	digits := (n + (0x80-26)*eachByte) & highBits >> 7
	return n + 'a'*eachByte - digits*('a'+26-'2')
}
