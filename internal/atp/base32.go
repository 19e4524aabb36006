package atp

import (
	"encoding/binary"
	"slices"
)

// base32Pairs has the two characters of each ten bits, the first in the low byte.
var base32Pairs = func() (pairs [1 << 10]uint16) {
	for i := range pairs {
		pairs[i] = uint16(base32Alphabet[i>>5]) | uint16(base32Alphabet[i&31])<<8
	}
	return pairs
}()

// AppendBase32 appends the lower-case base32 of raw, without padding. It is twice as fast as encoding/base32.
func AppendBase32(dst, raw []byte) []byte {
	start, chars := len(dst), (len(raw)*8+4)/5
	dst = slices.Grow(dst, chars)[:start+chars]
	out, pairs := dst[start:], &base32Pairs
	for ; len(raw) >= 5 && len(out) >= 8; raw, out = raw[5:], out[8:] {
		n := binary.BigEndian.Uint32(raw)
		binary.LittleEndian.PutUint32(out, uint32(pairs[n>>22])|uint32(pairs[n>>12&1023])<<16)
		binary.LittleEndian.PutUint32(out[4:], uint32(pairs[n>>2&1023])|uint32(pairs[n&3<<8|uint32(raw[4])])<<16)
	}
	var last uint32
	for i, b := range raw {
		last |= uint32(b) << (24 - 8*i)
	}
	for i := range out {
		out[i], last = base32Alphabet[last>>27], last<<5
	}
	return dst
}
