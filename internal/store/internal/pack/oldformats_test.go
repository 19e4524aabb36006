package pack

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// inRows makes a pack as the releases did up to version 4.
func (w *Writer) inRows(rows []kv.Row) []byte {
	var text, bits, before []byte
	var l lifter
	for _, r := range rows {
		text, bits = l.lift(appendPath(text, before, r.Key), bits, r.Value)
		before = r.Key
	}
	return w.compress(append(binary.AppendUvarint(nil, uint64(len(bits))), bits...), text)
}

// lifter remembers where the last record had its markers. Most records are laid
// out like the one before, and need no search.
type lifter struct {
	cuts   []cut
	length int
}

// cut is where a marker ends.
type cut struct{ at, marker int }

// lift appends record to rest without its random text, and that to bits.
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
