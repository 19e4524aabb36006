package store

import (
	"bytes"
	"encoding/binary"
)

// A third of a typical record is the base32 text of other records' CIDs and of
// DIDs. That text is random, so zstd spends most of its time on it and shrinks
// it less than its alphabet allows. A pack therefore lifts it out of the records
// and keeps it beside them at five bits a character.

// A marker is text that random characters follow.
type marker struct {
	text  []byte
	chars int // a multiple of 8
}

var markers = [...]marker{{[]byte("bafyrei"), 48}, {[]byte("did:plc:"), 24}}

const base32Chars = "abcdefghijklmnopqrstuvwxyz234567"

var base32Values = func() (values [256]uint8) {
	for i := range values {
		values[i] = 0xff
	}
	for i := range base32Chars {
		values[base32Chars[i]] = uint8(i)
	}
	return values
}()

// lift appends record to rest without its random text, and that to bits. The
// record is cut into pieces, each after its length times four plus, if text
// was taken from its end, the marker's number. The last piece has none.
func lift(rest, bits, record []byte) (_, _ []byte) {
	var found [len(markers)]int // where each marker next ends, or 0 for nowhere
	find := func(m, from int) {
		if found[m] = bytes.Index(record[from:], markers[m].text); found[m] >= 0 {
			found[m] += from + len(markers[m].text)
		} else {
			found[m] = 0
		}
	}
	find(0, 0)
	find(1, 0)
	start := 0
	for found != [len(markers)]int{} {
		m := 0
		if found[0] == 0 || found[1] != 0 && found[1] < found[0] {
			m = 1
		}
		at, end := found[m], found[m]+markers[m].chars
		if at > start && end <= len(record) {
			if packed, ok := appendBits(bits, record[at:end]); ok {
				rest = append(binary.AppendUvarint(rest, uint64((at-start)<<2|(m+1))), record[start:at]...)
				bits, start = packed, end
			}
		}
		find(m, max(at, start))
	}
	return append(binary.AppendUvarint(rest, uint64((len(record)-start)<<2)), record[start:]...), bits
}

func appendBits(dst, text []byte) ([]byte, bool) {
	var all uint8
	for ; len(text) >= 8; text = text[8:] {
		var n uint64
		for _, c := range text[:8] {
			v := base32Values[c]
			n, all = n<<5|uint64(v), all|v
		}
		dst = append(dst, byte(n>>32), byte(n>>24), byte(n>>16), byte(n>>8), byte(n))
	}
	return dst, all < 32
}

// unlift appends the next record of rest to dst, with its text from bits.
func unlift(dst []byte, rest, bits *codec) []byte {
	for {
		head := rest.readUint()
		dst = append(dst, rest.read(head>>2)...)
		m := int(head&3) - 1
		if m < 0 || m >= len(markers) {
			rest.failed = rest.failed || m >= 0
			return dst
		}
		for b := bits.read(uint64(markers[m].chars / 8 * 5)); len(b) >= 5; b = b[5:] {
			n := uint64(b[0])<<32 | uint64(binary.BigEndian.Uint32(b[1:]))
			dst = append(dst, base32Chars[n>>35&31], base32Chars[n>>30&31], base32Chars[n>>25&31], base32Chars[n>>20&31],
				base32Chars[n>>15&31], base32Chars[n>>10&31], base32Chars[n>>5&31], base32Chars[n&31])
		}
	}
}
