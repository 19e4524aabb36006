package layers

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A packed block has its rows' numbers in as few bits as each needs in that block, so a list of entries that start
// alike costs little more than what is random in them. It needs cluster version 8. See journal/posting-lists.md.
//
// It starts with its mark, and then its first row whole: the key after its length, and the value after its length plus
// one, which is zero for a deletion. Then come the number of other rows, each field's least value and width, the length
// of the rows' bits, those bits, and the rows' bytes.
//
// A row's bits are its fields, less their least values. Unless its name starts with the last one, or that with it, the
// rest of the byte in which they first differ follows. Its bytes are the rest of its name, and its value if that is new.
const (
	// No other block starts with these. The index's have wide keys.
	packedMark, wideMark = 2, 3
	// In a numbered block all rows have the first's repo. The others' names lack their tails (tails.go), whose numbers take the repos' place.
	numberedMark = 4

	// These close a block.
	packedRows, packedBytes = 128, 1024
	// A row over these limits has a block to itself. So three fields always fit one read of 56 bits, with a byte's rest.
	longestName, longestValue = 1<<14 - 1, 1<<23 - 2
)

// The fields, three for each of two words.
const (
	sharedBits = iota // with the name before
	nameLength
	valueLength // plus one, or zero for a deletion
	repoNumber
	shardNumber
	valueIsNew
	fields
)

// packer gathers the rows of a block after its first.
type packer struct {
	count    int
	suffix   int // the length of what follows a name in its keys
	numbered bool
	// columns has each field of each row, and then the rest of the byte in which its name first differs, below a 1.
	columns *[fields + 1][packedRows]uint32
	bytes   []byte
}

// splitKey returns a row's name, and its repo with its shard below it.
func splitKey(k []byte, suffix int) (name []byte, owner uint64) {
	switch name = k[:len(k)-suffix]; suffix {
	case wideSuffix:
		owner = binary.BigEndian.Uint64(k[len(name):]) &^ nameEnd
	case indexSuffix:
		owner = uint64(binary.BigEndian.Uint32(k[len(k)-4:])) << 16
	}
	return name, owner
}

func storedLength(r *kv.Row) int {
	if r.Deleted {
		return 0
	}
	return len(r.Value) + 1
}

func (w *pageWriter) pack(r *kv.Row, suffix int) {
	p := &w.packer
	name, owner := splitKey(r.Key, suffix)
	switch {
	case len(name) > longestName || len(r.Value) > longestValue:
		w.beginPacked(r, suffix)
		w.finish()
		return
	case !w.open || suffix != p.suffix || p.numbered && !w.tails.admits(r, false):
		w.beginPacked(r, suffix)
		return
	case p.numbered:
		name, owner = name[:len(name)-tailBytes], uint64(w.tails.number(name[len(name)-tailBytes:]))<<16
	}
	shared := atp.SharedPrefix(w.last[:w.name], name)
	columns, i, from, same, rest := p.columns, uint(p.count)%packedRows, shared, 8*shared, uint32(1)
	if shared < min(w.name, len(name)) {
		width := bits.Len8(name[shared]^w.last[shared]) - 1
		from, same, rest = from+1, same+7-width, rest<<(width&7)
		rest |= uint32(name[shared]) & (rest - 1)
	}
	columns[sharedBits][i], columns[nameLength][i], columns[valueLength][i] = uint32(same), uint32(len(name)), uint32(storedLength(r))
	columns[repoNumber][i], columns[shardNumber][i], columns[valueIsNew][i], columns[fields][i] = uint32(owner>>16), uint32(uint16(owner)), 0, rest
	p.bytes = appendShort(p.bytes, name[from:])
	if r.Deleted != w.deleted || len(r.Value)+len(w.value) > 0 && string(r.Value) != string(w.value) {
		p.bytes = append(p.bytes, r.Value...)
		columns[valueIsNew][i], w.value, w.deleted = 1, p.bytes[len(p.bytes)-len(r.Value):], r.Deleted
	}
	w.last, w.name = appendShort(w.last[:shared], r.Key[shared:]), len(name)
	if p.count++; p.count == packedRows-1 || len(p.bytes) >= packedBytes {
		w.finish()
	}
}

func (w *pageWriter) beginPacked(r *kv.Row, suffix int) {
	p, mark := &w.packer, w.mark
	if w.finish(); p.columns == nil {
		p.columns = new([fields + 1][packedRows]uint32)
	}
	w.startBlock()
	w.last, w.name, w.deleted, w.open, p.suffix = append(w.last, r.Key...), len(r.Key)-suffix, r.Deleted, true, suffix
	if p.numbered = w.tails != nil && w.tails.admits(r, true); p.numbered {
		mark, w.name = numberedMark, w.name-tailBytes
	}
	w.out = append(binary.AppendUvarint(append(w.out, mark), uint64(len(r.Key))), r.Key...)
	w.out = append(binary.AppendUvarint(w.out, uint64(storedLength(r))), r.Value...)
	w.value = w.out[len(w.out)-len(r.Value):]
}

// finish must precede a use of out.
func (w *pageWriter) finish() {
	if w.open {
		w.out, w.open = w.packer.appendTo(w.out), false
	}
}

func (p *packer) appendTo(out []byte) []byte {
	if out = append(out, byte(p.count)); p.count == 0 {
		return out
	}
	var words [2][packedRows]uint64
	var widths [2]uint
	for f := range fields {
		column, word := p.columns[f][:p.count], f/repoNumber
		least, most := extremes(column)
		width := uint(bits.Len32(most - least))
		if out = binary.AppendUvarint(out, uint64(least)<<widthBits|uint64(width)); width > 0 {
			addField(words[word][:p.count], column, least, widths[word])
			widths[word] += width
		}
	}
	start := len(out) + lengthSize
	out = slices.Grow(out, lengthSize+16*p.count+8)
	size := putRows(out[start:cap(out)], &words, widths[0], widths[1], p.columns[fields][:p.count])
	out = append(binary.BigEndian.AppendUint16(out, uint16(size))[:start+size], p.bytes...)
	p.count, p.bytes = 0, p.bytes[:0]
	return out
}

func extremes(column []uint32) (least, most uint32) {
	least = column[0]
	for _, n := range column {
		least, most = min(least, n), max(most, n)
	}
	return least, most
}

func addField(words []uint64, column []uint32, least uint32, shift uint) {
	for i, n := range column[:len(words)] {
		words[i] |= uint64(n-least) << (shift & 63)
	}
}

// putRows returns how many bytes it has filled.
func putRows(to []byte, words *[2][packedRows]uint64, first, second uint, rests []uint32) int {
	var held uint64
	var bit uint
	for i, rest := range rests {
		held |= words[0][uint(i)%packedRows] << (bit % 8)
		binary.LittleEndian.PutUint64(to[bit/8:], held)
		held, bit = held>>((bit%8+first)&56), bit+first

		width := uint(bits.Len32(rest>>1)) & 7
		held |= (words[1][uint(i)%packedRows] | uint64(rest^1<<width)<<(second&63)) << (bit % 8)
		binary.LittleEndian.PutUint64(to[bit/8:], held)
		held, bit = held>>((bit%8+second+width)&56), bit+second+width
	}
	return int(bit+7) / 8
}

// widthBits hold a field's width, below its least value.
const widthBits = 6

// unpacker is a blockReader's place among packed rows.
type unpacker struct {
	least, mask [fields]uint32
	shift       [fields]uint8
	widths      [2]uint // of a row's two words
	bits        []byte  // the block, which is longer than a word
	bit         uint
	// tails must be set for a numbered block. tail then starts with the row's.
	tails, tail []byte
}

func isPacked(block []byte) bool {
	return len(block) > 0 && block[0] >= packedMark && block[0] <= numberedMark
}

// firstPackedKey returns nil for a block that is damaged there.
func firstPackedKey(block []byte) []byte {
	n, size := binary.Uvarint(block[1:])
	if size <= 0 || n > uint64(len(block)-1-size) {
		return nil
	}
	return block[1+size:][:n]
}

// firstPacked reads a block's first row, and what describes the others.
func (r *blockReader) firstPacked() bool {
	r.at, r.wide = 1, r.block[0] == wideMark
	k, suffix := r.take(int(r.number())), 0
	if r.readValue(int(r.number())); r.wide {
		suffix = wideSuffix
	} else if appKind(k) == kindIndex {
		suffix = indexSuffix
	}
	if left := r.take(1); r.failed || len(k) < suffix {
		r.failed = true
		return false
	} else if r.left = int(left[0]); r.left > 0 {
		r.widths = [2]uint{}
		for f := range fields {
			n := r.longNumber()
			width, word := uint(n%(1<<widthBits)), &r.widths[f/repoNumber]
			r.least[f], r.mask[f], r.shift[f], *word = uint32(n>>widthBits), 1<<width-1, uint8(*word), *word+width
		}
		if size := r.take(lengthSize); size != nil {
			r.bits, r.bit = r.block, uint(8*r.at)
			r.take(int(binary.BigEndian.Uint16(size)))
		}
	}
	r.failed = r.failed || r.left == 0 && r.at != len(r.block)
	if k, r.owner = splitKey(k, suffix); r.block[0] == numberedMark && len(k) >= tailBytes {
		k, r.tail = k[:len(k)-tailBytes], k[len(k)-tailBytes:]
	}
	if r.setName(0, 0, k); r.failed {
		r.left = 0
	}
	return !r.failed
}

// word returns the next 56 bits or more, with zeros after the block's end.
func (u *unpacker) word() uint64 {
	at := min(u.bit/8, uint(len(u.bits)-8))
	return binary.LittleEndian.Uint64(u.bits[at:]) >> (u.bit - 8*at)
}

func (u *unpacker) field(f int, word uint64) uint32 {
	return u.least[f] + uint32(word>>(u.shift[f]&63))&u.mask[f]
}

func (r *blockReader) nextPacked() bool {
	u := &r.unpacker
	first := u.word()
	u.bit += u.widths[0]
	second := u.word()
	same, length := u.field(sharedBits, first), int(u.field(nameLength, first))
	shared, known, width := int(same/8), int(same/8), uint(0)
	if limit := min(r.name, length); shared < limit {
		known, width = known+1, uint(7-same%8)
		r.Key[shared] = (r.Key[shared]>>width^1)<<width | byte(second>>(u.widths[1]&63))&(1<<width-1)
	} else if shared > limit {
		r.failed = true
	}
	u.bit += u.widths[1] + width
	switch number := uint64(u.field(repoNumber, second)); {
	case u.tail == nil:
		r.owner = number<<16 | uint64(uint16(u.field(shardNumber, second)))
	case number < uint64(len(u.tails)/tailBytes):
		u.tail = u.tails[number*tailBytes:]
	default:
		r.failed = true
	}
	rest := r.take(length - known)
	if u.field(valueIsNew, second) != 0 {
		r.readValue(int(u.field(valueLength, first)))
	}
	if r.left--; r.failed || r.left == 0 && r.at != len(r.block) {
		r.left, r.failed = 0, true
		return false
	}
	r.setName(shared, known, rest)
	return true
}
