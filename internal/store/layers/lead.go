package layers

import "encoding/binary"

// lead is the first 16 bytes of a key, as numbers that order as they do.
type lead [2]uint64

func leadOf(k []byte) lead {
	if len(k) < 16 {
		var padded [16]byte
		copy(padded[:], k)
		k = padded[:]
	}
	return lead{binary.BigEndian.Uint64(k), binary.BigEndian.Uint64(k[8:])}
}
