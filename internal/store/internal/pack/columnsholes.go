package pack

import (
	"bytes"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// holeKind is a kind of text that a pack in columns takes out of a record. Text counts as one only if its value gives it back exactly.
type holeKind uint8

const (
	noHole holeKind = iota
	holeCID
	holeDID
	holeTID
	holeDate
	holeKinds

	kindMask holeKind = 7
	// repeated marks a hole with the text of the record's last one of its kind, as where a reply's parent is its root.
	repeated holeKind = 8
)

const cidBytes, didBytes = 32, 15

var (
	holeChars = [holeKinds]int{holeCID: 52, holeDID: 24, holeTID: 13, holeDate: len(dateZeros)}
	// holeStarts is what each follows. For a date that is CBOR's head of a text of its length. A TID ends a URI.
	holeStarts = [holeKinds][]byte{holeCID: []byte("bafyrei"), holeDID: []byte("did:plc:"), holeDate: {0x78, 24}}
)

type hole struct {
	kind   holeKind
	at     int
	number uint64             // a TID, or a date in milliseconds
	bits   [cidBytes + 8]byte // of a CID or a DID, with the room that appendBits needs
}

// findHoles appends a record's holes in order.
func findHoles(holes []hole, record []byte) []hole {
	try := func(kind holeKind, rest []byte) bool {
		h := hole{kind: kind, at: len(record) - len(rest)}
		ok := len(rest) >= holeChars[kind] && h.parse(rest[:holeChars[kind]])
		if ok {
			holes = append(holes, h)
		}
		return ok
	}
	for kind, start := range holeStarts {
		for rest, found := record, start != nil; found; {
			if _, rest, found = bytes.Cut(rest, start); found && try(holeKind(kind), rest) && holeKind(kind) == holeDID {
				try(holeTID, afterCollection(rest[holeChars[holeDID]:]))
			}
		}
	}
	slices.SortFunc(holes, func(a, b hole) int { return a.at - b.at })
	apart, end := holes[:0], 0
	for _, h := range holes {
		if h.at >= end {
			apart, end = append(apart, h), h.at+holeChars[h.kind]
		}
	}
	return apart
}

// afterCollection returns what follows "/collection/", or nothing.
func afterCollection(text []byte) (rest []byte) {
	const longest = 64
	if text, ok := bytes.CutPrefix(text, []byte("/")); ok {
		if end := bytes.IndexByte(text[:min(len(text), longest)], '/'); end > 0 {
			return text[end+1:]
		}
	}
	return nil
}

func (h *hole) parse(text []byte) (ok bool) {
	switch h.kind {
	case holeCID: // Of its 260 bits, the first two and the last two are zero.
		a, x, y, z := base32Values[text[0]], base32Values[text[49]], base32Values[text[50]], base32Values[text[51]]
		_, ok = appendBits(h.bits[:0], text[1:49])
		h.bits[30], h.bits[31] = a<<5|x, y<<3|z>>2
		return ok && a < 8 && x|y|z < 32 && z&3 == 0
	case holeDID:
		_, ok = appendBits(h.bits[:0], text)
	case holeTID:
		h.number, ok = tidAtEnd(text)
	case holeDate:
		h.number, ok = parseDate(text)
	}
	return ok
}

func appendCID(dst, bits []byte) []byte {
	dst = atp.AppendBase32(append(dst, base32Chars[bits[30]>>5]), bits[:30])
	return append(dst, base32Chars[bits[30]&31], base32Chars[bits[31]>>3], base32Chars[bits[31]&7<<2])
}

// dateZeros is the form in which JavaScript writes a date. Package time takes several times as long for it as these functions.
const dateZeros = "0000-00-00T00:00:00.000Z"

func parseDate(text []byte) (millis uint64, ok bool) {
	var n [7]int
	field := 0
	for i, c := range text {
		switch digit := c - '0'; {
		case dateZeros[i] == '0' && digit <= 9:
			n[field] = 10*n[field] + int(digit)
		case dateZeros[i] == c:
			field++
		default:
			return 0, false
		}
	}
	t := time.Date(n[0], time.Month(n[1]), n[2], n[3], n[4], n[5], n[6]*1e6, time.UTC)
	return uint64(t.UnixMilli()), n[1] >= 1 && n[1] <= 12 && n[2] >= 1 && n[3] < 24 && n[4] < 60 && n[5] < 60 && (n[2] <= 28 || t.Day() == n[2])
}

func appendDate(dst []byte, millis int64) []byte {
	t := time.UnixMilli(millis).UTC()
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	milli := t.Nanosecond() / 1e6
	dst = append(dst, dateZeros...)
	text := dst[len(dst)-len(dateZeros):]
	put := func(at, pair int) { text[at], text[at+1] = '0'+byte(pair)/10, '0'+byte(pair)%10 }
	put(0, year/100)
	put(2, year%100)
	put(5, int(month))
	put(8, day)
	put(11, hour)
	put(14, minute)
	put(17, second)
	put(20, milli/10)
	put(21, milli%100)
	return dst
}
