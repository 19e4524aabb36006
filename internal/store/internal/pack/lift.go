package pack

import (
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/atp"
)

// A third of a typical record is the base32 text of other records' CIDs and of
// DIDs. That text is random, so zstd spends most of its time on it and shrinks
// it less than its alphabet allows. A pack in rows therefore lifts it out of the records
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

func appendBits(dst, text []byte) ([]byte, bool) {
	var all uint8
	for v := &base32Values; len(text) >= 8; text = text[8:] {
		a, b, c, d, e, f, g, h := v[text[0]], v[text[1]], v[text[2]], v[text[3]], v[text[4]], v[text[5]], v[text[6]], v[text[7]]
		all |= a | b | c | d | e | f | g | h
		n := uint64(a)<<59 | uint64(b)<<54 | uint64(c)<<49 | uint64(d)<<44 | uint64(e)<<39 | uint64(f)<<34 | uint64(g)<<29 | uint64(h)<<24
		dst = binary.BigEndian.AppendUint64(dst, n)[:len(dst)+5]
	}
	return dst, all < 32
}

// Value reads a record that was cut into pieces, each after its length times four plus, if text
// was taken from its end, the marker's number. The last piece has none.
func (r *rowReader) Value(dst []byte, wanted bool) []byte {
	for {
		head := r.text.ReadUint()
		if piece := r.text.Read(head >> 2); wanted {
			dst = append(dst, piece...)
		}
		m := int(head&3) - 1
		if m < 0 || m >= len(markers) {
			r.text.Failed = r.text.Failed || m >= 0
			return dst
		}
		if bits := r.bits.Read(uint64(markers[m].chars / 8 * 5)); wanted {
			dst = atp.AppendBase32(dst, bits)
		}
	}
}
