package pack

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// Most records differ from an earlier one only in CIDs, DIDs, TIDs and dates. A pack in columns keeps each record's
// shape, which is its stored form with holes for those, only once. It knows no lexicon, and not even CBOR.
//
// After the mark come the size of its records, three columns after their lengths, and the compressed text:
//
//	cids     32 bytes for each hole of that kind
//	dids     15 bytes for each DID that is new to the pack
//	numbers  varints: a record's key as a step from the last, and for each hole a DID's number, or a time's distance from the key
//	text     for each record a head, then any path, then any shape
//
// A head is twice the number of an earlier shape, or 0, plus one if a path follows. Otherwise the path is the last with another TID
// at its end. A shape is pieces of the record, each after its length times 16 plus the hole that follows it. The last has none.
//
// The mark begins with a zero in two bytes, which no pack in rows does.
const columnsMark = "\x80\x00c"

// tidState is what writer and reader both know of the TIDs so far.
type tidState struct {
	key    uint64   // the last that ended a path
	clocks []uint16 // by a DID's number: the clock of the last TID that followed it
	did    int      // the last DID's number
}

func (s *tidState) reset() { *s = tidState{clocks: append(s.clocks[:0], 0)} }

// A TID is microseconds, and then the number of its host's clock.
const tidClockBits, tidClockMask = 10, 1<<10 - 1

func (s *tidState) keyMicros() int64 { return int64(s.key >> tidClockBits) }

func (s *tidState) keyMillis() int64 { return s.keyMicros() / 1000 }

// notePath takes the key from a path that was spelled out.
func (s *tidState) notePath(path []byte) {
	if key, ok := tidAtEnd(path); ok {
		s.key = key
	}
}

func tidAtEnd(path []byte) (uint64, bool) {
	tid, ok := atp.RevFromText(path[max(len(path)-holeChars[holeTID], 0):])
	return uint64(tid), ok && tid != 0
}

type columnWriter struct {
	tidState
	cids, dids, numbers, text []byte

	didNumbers map[[didBytes]byte]int
	shapes     int
	// byLength has the latest shape for each length of a record. Others are not tried, so that no record takes a search.
	byLength [256]struct{ number, at int32 }
	holes    []hole // of the record in hand
	size     int
}

func (w *columnWriter) reset() {
	w.tidState.reset()
	w.cids, w.dids, w.numbers, w.text, w.shapes, w.size = w.cids[:0], w.dids[:0], w.numbers[:0], w.text[:0], 0, 0
	if clear(w.didNumbers); w.didNumbers == nil {
		w.didNumbers = map[[didBytes]byte]int{}
	}
	clear(w.byLength[:])
}

func (w *columnWriter) add(before, path, stored []byte) {
	shape, head := &w.byLength[len(stored)%len(w.byLength)], uint64(0)
	if shape.number != 0 && w.fits(w.text[shape.at:], stored) {
		head = 2 * uint64(shape.number)
	}
	stem := len(path) - holeChars[holeTID]
	if key, ok := tidAtEnd(path); ok && len(path) == len(before) && bytes.Equal(path[:stem], before[:stem]) {
		w.text = binary.AppendUvarint(w.text, head)
		w.addTID(key, uint16(w.key&tidClockMask))
		w.key = key
	} else {
		w.text = appendPath(binary.AppendUvarint(w.text, head+1), before, path)
		w.notePath(path)
	}
	if head == 0 {
		w.shapes++
		shape.number, shape.at = int32(w.shapes), int32(len(w.text))
		w.addShape(stored)
	}
	for i := range w.holes {
		w.addValue(&w.holes[i])
	}
	w.size += len(stored)
}

// fits reports whether a record has a shape, and leaves its holes in w.holes if so.
func (w *columnWriter) fits(shape, record []byte) bool {
	var last [holeKinds][]byte
	w.holes = w.holes[:0]
	for in := (codec.Codec{In: shape}); ; {
		piece := in.ReadUint()
		rest, ok := bytes.CutPrefix(record, in.Read(piece>>4))
		kind := holeKind(piece) & kindMask
		if !ok || kind == noHole || len(rest) < holeChars[kind] {
			return ok && kind == noHole && len(rest) == 0
		}
		text := rest[:holeChars[kind]]
		if holeKind(piece)&repeated != 0 {
			ok = bytes.Equal(text, last[kind])
		} else {
			w.holes = append(w.holes, hole{kind: kind})
			ok = w.holes[len(w.holes)-1].parse(text)
		}
		if !ok {
			return false
		}
		last[kind], record = text, rest[len(text):]
	}
}

func (w *columnWriter) addShape(record []byte) {
	var last [holeKinds][]byte
	from := 0
	w.holes = findHoles(w.holes[:0], record)
	for i := range w.holes {
		h := &w.holes[i]
		if text := record[h.at:][:holeChars[h.kind]]; bytes.Equal(text, last[h.kind]) {
			h.kind |= repeated
		} else {
			last[h.kind] = text
		}
		w.addPiece(record[from:h.at], h.kind)
		from = h.at + holeChars[h.kind&kindMask]
	}
	w.addPiece(record[from:], noHole)
}

func (w *columnWriter) addPiece(piece []byte, next holeKind) {
	w.text = append(binary.AppendUvarint(w.text, uint64(len(piece))<<4|uint64(next)), piece...)
}

func (w *columnWriter) addValue(h *hole) {
	switch h.kind {
	case holeCID:
		w.cids = append(w.cids, h.bits[:cidBytes]...)
	case holeDID:
		did := [didBytes]byte(h.bits[:])
		w.did = w.didNumbers[did]
		if w.numbers = binary.AppendUvarint(w.numbers, uint64(w.did)); w.did == 0 {
			w.did, w.clocks, w.dids = len(w.clocks), append(w.clocks, 0), append(w.dids, did[:]...)
			w.didNumbers[did] = w.did
		}
	case holeTID:
		w.addTID(h.number, w.clocks[w.did])
		w.clocks[w.did] = uint16(h.number & tidClockMask)
	case holeDate:
		w.numbers = binary.AppendVarint(w.numbers, int64(h.number)-w.keyMillis())
	case holeFirstSeen:
		w.numbers = binary.AppendVarint(w.numbers, int64(h.number)-w.keyMicros())
	}
}

// addTID writes twice the microseconds from the key, plus one if an unexpected clock follows.
func (w *columnWriter) addTID(tid uint64, clock uint16) {
	step := 2 * (int64(tid>>tidClockBits) - int64(w.key>>tidClockBits))
	if uint16(tid&tidClockMask) == clock {
		w.numbers = binary.AppendVarint(w.numbers, step)
	} else {
		w.numbers = binary.AppendUvarint(binary.AppendVarint(w.numbers, step+1), tid&tidClockMask)
	}
}

func (w *columnWriter) finish(dst []byte) (start, text []byte) {
	dst = binary.AppendUvarint(append(dst, columnsMark...), uint64(w.size))
	for _, column := range [...][]byte{w.cids, w.dids, w.numbers} {
		dst = append(binary.AppendUvarint(dst, uint64(len(column))), column...)
	}
	return dst, w.text
}

type columnReader struct {
	packText
	tidState
	cids, numbers codec.Codec
	dids          []byte
	shapes        [][]byte
	shape         uint64 // the number of this record's, or 0 if it follows in the text
}

func (r *columnReader) open(pack []byte) (size int, err error) {
	in := codec.Codec{In: pack[len(columnsMark):]}
	size = int(min(in.ReadUint(), 2*FullBytes))
	r.cids, r.dids, r.numbers, r.shapes = codec.Codec{In: in.ReadBytes()}, in.ReadBytes(), codec.Codec{In: in.ReadBytes()}, r.shapes[:0]
	r.reset()
	return size, r.decompress(in.In)
}

func (r *columnReader) Failed() bool { return r.text.Failed || r.cids.Failed || r.numbers.Failed }

func (r *columnReader) Next() ([]byte, bool) {
	if len(r.text.In) == 0 {
		return nil, false
	}
	head, stem := r.text.ReadUint(), len(r.path)-holeChars[holeTID]
	switch r.shape = head / 2; {
	case r.shape > uint64(len(r.shapes)) || head%2 == 0 && stem < 0:
		r.text.Failed = true
	case head%2 == 0:
		r.key = r.readTID(uint16(r.key & tidClockMask))
		r.path, _ = atp.Rev(r.key).AppendText(r.path[:stem])
	default:
		r.readPath()
		r.notePath(r.path)
	}
	return r.path, !r.Failed()
}

func (r *columnReader) Value(dst []byte, wanted bool) []byte {
	in := &r.text
	if r.shape == 0 {
		r.shapes = append(r.shapes, in.In)
	} else {
		in = &codec.Codec{In: r.shapes[r.shape-1]}
	}
	var last [holeKinds][]byte
	for {
		piece := in.ReadUint()
		kind := holeKind(piece) & kindMask
		if text := in.Read(piece >> 4); wanted {
			dst = append(dst, text...)
		}
		switch at := len(dst); {
		case kind == noHole || kind >= holeKinds:
			r.text.Failed = r.text.Failed || kind != noHole
			return dst
		case holeKind(piece)&repeated != 0:
			dst = append(dst, last[kind]...)
		default:
			dst = r.fill(dst, kind, wanted)
			last[kind] = slices.Clip(dst[at:])
		}
	}
}

// fill reads a hole's value, and appends its text if that is wanted.
func (r *columnReader) fill(dst []byte, kind holeKind, wanted bool) []byte {
	switch kind {
	case holeCID:
		if bits := r.cids.Read(cidBytes); wanted && bits != nil {
			return appendCID(dst, bits)
		}
	case holeDID:
		number := r.numbers.ReadUint()
		if number == 0 {
			number, r.clocks = uint64(len(r.clocks)), append(r.clocks, 0)
		}
		if number >= uint64(len(r.clocks)) || number*didBytes > uint64(len(r.dids)) {
			r.numbers.Failed = true
		} else if r.did = int(number); wanted {
			return atp.AppendBase32(dst, r.dids[(r.did-1)*didBytes:][:didBytes])
		}
	case holeTID:
		tid := r.readTID(r.clocks[r.did])
		if r.clocks[r.did] = uint16(tid & tidClockMask); wanted {
			dst, _ = atp.Rev(tid).AppendText(dst)
		}
	case holeDate:
		if millis := r.keyMillis() + r.readStep(); wanted {
			return appendDate(dst, millis)
		}
	case holeFirstSeen:
		if micros := r.keyMicros() + r.readStep(); wanted {
			return atp.Micros(micros).Append(dst)
		}
	}
	return dst
}

func (r *columnReader) readStep() int64 {
	zigzag := r.numbers.ReadUint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *columnReader) readTID(clock uint16) uint64 {
	step := r.readStep()
	if step&1 != 0 {
		clock = uint16(r.numbers.ReadUint())
	}
	return uint64(int64(r.key>>tidClockBits)+step>>1)<<tidClockBits | uint64(clock)
}
