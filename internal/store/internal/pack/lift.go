package pack

import (
	"bytes"
	"encoding/binary"
	"slices"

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

// lifter remembers where the last record had its markers. Most records are laid
// out like the one before, and need no search.
type lifter struct {
	cuts   []cut
	length int
}

// cut is where a marker ends.
type cut struct{ at, marker int }

// lift appends record to rest without its random text, and that to bits. The
// record is cut into pieces, each after its length times four plus, if text
// was taken from its end, the marker's number. The last piece has none.
func (l *lifter) lift(rest, bits, record []byte) (_, _ []byte) {
	if !l.fits(record) {
		l.search(record)
	}
	start := 0
	for _, c := range l.cuts {
		if end := c.at + markers[c.marker].chars; c.at > start && end <= len(record) {
			if packed, ok := appendBits(bits, record[c.at:end]); ok {
				rest = append(binary.AppendUvarint(rest, uint64((c.at-start)<<2|(c.marker+1))), record[start:c.at]...)
				bits, start = packed, end
			}
		}
	}
	return append(binary.AppendUvarint(rest, uint64((len(record)-start)<<2)), record[start:]...), bits
}

// fits may overlook a further marker, which costs only space.
func (l *lifter) fits(record []byte) bool {
	if len(record) != l.length || len(l.cuts) == 0 {
		return false
	}
	for _, c := range l.cuts {
		if !bytes.HasSuffix(record[:c.at], markers[c.marker].text) {
			return false
		}
	}
	return true
}

func (l *lifter) search(record []byte) {
	l.cuts, l.length = l.cuts[:0], len(record)
	for m, marker := range markers {
		for rest, found := record, true; found; {
			if _, rest, found = bytes.Cut(rest, marker.text); found {
				l.cuts = append(l.cuts, cut{len(record) - len(rest), m})
			}
		}
	}
	slices.SortFunc(l.cuts, func(a, b cut) int { return a.at - b.at })
}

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

// Value undoes lift.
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
