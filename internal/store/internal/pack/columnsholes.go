package pack

import (
	"bytes"
	"encoding/binary"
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
	holeFirstSeen // from version.Eighth
	holeKinds

	kindMask holeKind = 7
	// repeated marks a hole with the text of the record's last one of its kind, as where a reply's parent is its root.
	repeated holeKind = 8
)

// FirstSeenMark begins a stored form whose next bytes are an [atp.Micros].
const FirstSeenMark = 0x83

const cidBytes, didBytes = 32, 15

var (
	holeChars = [holeKinds]int{holeCID: 52, holeDID: 24, holeTID: 13, holeDate: len(dateZeros), holeFirstSeen: atp.MicrosBytes}
	// holeStarts is what each follows. For a date that is CBOR's head of a text of its length. A TID ends a URI.
	holeStarts = [holeKinds][]byte{holeCID: []byte("bafyrei"), holeDID: []byte("did:plc:"), holeDate: {0x78, 24}}
)

type hole struct {
	kind   holeKind
	at     int
	number uint64             // a TID, a date in milliseconds, or the microseconds at which it was first seen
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
	if len(record) > 0 && record[0] == FirstSeenMark {
		try(holeFirstSeen, record[1:])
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
	case holeFirstSeen:
		h.number, ok = uint64(atp.MicrosFrom(text)), true
	}
	return ok
}

func appendCID(dst, bits []byte) []byte {
	dst = atp.AppendBase32(append(dst, base32Chars[bits[30]>>5]), bits[:30])
	return append(dst, base32Chars[bits[30]&31], base32Chars[bits[31]>>3], base32Chars[bits[31]&7<<2])
}

// dateZeros is the form in which JavaScript writes a date. Package time takes several times as long for it as these functions.
const dateZeros = "0000-00-00T00:00:00.000Z"

// dateWords is dateZeros in three words, and dateDigits has the low four bits of each digit there.
var dateWords, dateDigits = func() (words, digits [3]uint64) {
	for i, c := range []byte(dateZeros) {
		if words[i/8] |= uint64(c) << (i % 8 * 8); c == '0' {
			digits[i/8] |= 15 << (i % 8 * 8)
		}
	}
	return words, digits
}()

func parseDate(text []byte) (millis uint64, ok bool) {
	const ones = 0x0101010101010101
	var wrong uint64
	for i, zeros := range dateWords {
		// A digit differs from its zero by less than ten, and any other character not at all.
		differ := binary.LittleEndian.Uint64(text[8*i:]) ^ zeros
		wrong |= differ&^dateDigits[i] | (differ+6*ones)&(0x10*ones)
	}
	two := func(at int) int { return 10*int(text[at]&15) + int(text[at+1]&15) }
	month, day, hour, minute, second := two(5), two(8), two(11), two(14), two(17)
	if wrong != 0 || month < 1 || month > 12 || day < 1 || hour >= 24 || minute >= 60 || second >= 60 {
		return 0, false
	}
	t := time.Date(100*two(0)+two(2), time.Month(month), day, hour, minute, second, (10*two(20)+int(text[22]&15))*1e6, time.UTC)
	return uint64(t.UnixMilli()), day <= 28 || t.Day() == day
}

func appendDate(dst []byte, millis int64) []byte {
	const dayMillis = 24 * 60 * 60 * 1000
	year, month, day := time.UnixMilli(millis).UTC().Date()
	rest := uint32((millis%dayMillis + dayMillis) % dayMillis)
	second, milli := rest/1000, rest%1000
	// Each is two digits, the first in the low byte.
	two := func(n uint32) uint64 { return uint64(n/10 | n%10<<8) }
	dst = binary.LittleEndian.AppendUint64(dst, dateWords[0]+two(uint32(year)/100)+two(uint32(year)%100)<<16+two(uint32(month))<<40)
	dst = binary.LittleEndian.AppendUint64(dst, dateWords[1]+two(uint32(day))+two(second/3600)<<24+two(second/60%60)<<48)
	return binary.LittleEndian.AppendUint64(dst, dateWords[2]+two(second%60)<<8+two(milli/10)<<32+uint64(milli%10)<<48)
}
