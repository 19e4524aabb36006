package layers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// mergeRows reads layers as one: the newest row of each key, and the sum of each counter.
//
// The inputs meet in a tournament. Each place holds the loser of its match, so a step replays only the winner's way up.
// Sorted keys share long starts, so a match is decided by offset-value codes, and seldom by the keys. A key is read as columns of six bytes, padded with zeros. Its code
// has the first column in which it differs from the key that beat it, and its value there. All that a new row meets
// on its way up were beaten by the row that it replaces. So the lower code wins, and the loser's stays true.
type mergeRows struct {
	kv.Row // valid until the next step
	kind   byte

	inputs    []mergeInput
	to        []byte // if set, the rows end before this key
	err       error  // the first of any input
	places    []code // the winner, then the loser of each match
	sum, kept []byte
	warmed    byte // keeps the compiler from dropping loads
}

// code has, from its top: how many columns before codedColumns the key differs, its value there, and the input's number.
// Only that number is left if the key differs in none of them.
type code uint64

const (
	inputBits    = 11
	inputMask    = 1<<inputBits - 1
	columnBytes  = 6
	columnShift  = inputBits + 8*columnBytes
	codedColumns = 1<<(64-columnShift) - 2
	// endedCode is that of an input that has no row.
	endedCode = code(math.MaxUint64)

	_ uint = inputMask + 1 - max(mostInputs, mostTaken)
)

const (
	// usualKeyBytes covers most keys, with the zeros after them.
	usualKeyBytes  = 2 * shortBytes
	cacheLineBytes = 64
	// A block's rows lie all over its stage's tails. Fetching up to so many in a row is quicker than waiting for each.
	warmedTailBytes = 48 << 10
	// mergeAhead is how much of an input is fetched at once.
	mergeAhead = 64 << 10
)

type mergeInput struct {
	blockReader
	of     *AppRows
	source *layerCursor
	rows   int64 // so far

	wide  *wideRows // if set, it takes the place of those, and the blockReader only shows its rows
	since []uint64  // for a run, as in census
	from  []byte    // the first key that is wanted, until a row has reached it
}

// mergeInputs returns one for each layer, which fetches so many bytes at once.
func (r *AppRows) mergeInputs(layers []Layer, ahead int) []mergeInput {
	inputs, cursors := make([]mergeInput, len(layers)), r.newCursors(layers)
	for i := range cursors {
		cursors[i].ahead, cursors[i].merging = ahead, ahead
		inputs[i].of, inputs[i].source = r, &cursors[i]
	}
	return inputs
}

// merged reads a span of some layers, which come oldest first. At first it fetches so many bytes of each.
func (r *AppRows) merged(layers []Layer, s kv.Span, ahead int) *mergeRows {
	inputs := r.mergeInputs(layers, mostAhead)
	for i := range inputs {
		c := inputs[i].source
		c.span, c.wanted, c.ahead, inputs[i].from = s, s, ahead, s.Lo
	}
	m := newMergeRows(inputs)
	m.to = s.Hi
	return m
}

// newMergeRows takes inputs oldest first. There must be one.
func newMergeRows(inputs []mergeInput) *mergeRows {
	n := len(inputs)
	m := &mergeRows{inputs: inputs, places: make([]code, n)}
	m.Key = make([]byte, 0, usualKeyBytes)
	winners := make([]code, 2*n)
	for i := range inputs {
		winners[n+i] = m.step(code(i))
	}
	for place := n - 1; place > 0; place-- {
		winners[place], m.places[place] = m.match(winners[2*place], winners[2*place+1])
	}
	m.places[0] = winners[1]
	return m
}

// column needs eight zeros after k.
func column(k []byte, n int) code {
	at := min(n*columnBytes, len(k))
	return code(binary.BigEndian.Uint64(k[at:at+8]) >> (64 - 8*columnBytes))
}

// differ returns two keys' codes, without inputs, for the first column from n on in which they differ.
func differ(a, b []byte, n int) (code, code) {
	for end := min(max(len(a), len(b)), codedColumns*columnBytes); n*columnBytes < end; n++ {
		if x, y := column(a, n), column(b, n); x != y {
			at := code(codedColumns-n) << columnShift
			return at | x<<inputBits, at | y<<inputBits
		}
	}
	return 0, 0
}

func (m *mergeRows) match(a, b code) (winner, loser code) {
	if a^b > inputMask {
		return min(a, b), max(a, b)
	}
	return m.breakTie(a, b)
}

func (m *mergeRows) breakTie(a, b code) (winner, loser code) {
	if a == endedCode {
		return a, b
	}
	aKey, bKey := m.inputs[a&inputMask].Key, m.inputs[b&inputMask].Key
	x, y := differ(aKey, bKey, codedColumns-int(a>>columnShift)+1)
	if loser = max(x|a&inputMask, y|b&inputMask); x == y {
		loser = a & inputMask
		if order := bytes.Compare(aKey, bKey); order < 0 || order == 0 && a > b {
			loser = b & inputMask
		}
	}
	return a ^ (b^loser)&inputMask, loser
}

// step moves an input on from m.key, and returns the code of its new row.
func (m *mergeRows) step(input code) code {
	in := &m.inputs[input]
	if in.wide != nil {
		return m.stepWide(in, input)
	}
	shared := math.MaxInt
	for wanted := false; !wanted; shared = min(shared, in.shared) {
		for !in.next() {
			if !m.refill(in) {
				return endedCode
			}
		}
		switch in.rows++; {
		case in.from != nil && bytes.Compare(in.Key, in.from) < 0:
		case in.since != nil:
			in.from, wanted = nil, in.source.layer.run.counts(in.since, store.Shard(in.owner))
		default:
			in.from, wanted = nil, true
		}
	}
	_, c := differ(m.Key, in.Key, shared/columnBytes)
	return c | input
}

func (m *mergeRows) stepWide(in *mergeInput, input code) code {
	if in.wide.spent() {
		m.keepValue()
	}
	if !in.wide.next(&in.blockReader) {
		m.err = cmp.Or(m.err, in.wide.narrow.checkCounts())
		return endedCode
	}
	_, c := differ(m.Key, in.Key, 0)
	return c | input
}

// keepValue precedes anything that may reuse an input's buffers.
func (m *mergeRows) keepValue() {
	m.kept = append(m.kept[:0], m.Value...)
	m.Value = m.kept
}

func (m *mergeRows) refill(in *mergeInput) bool {
	in.of.fail(in.err())
	m.keepValue() // Passing over rows may take many blocks.
	block := in.source.nextBlock(in.of)
	if block == nil {
		m.err = cmp.Or(m.err, in.of.err)
		return false
	}
	in.source.open(in.of, &in.blockReader, block)
	m.warm(block)
	if len(block) > 0 && block[0] == numberedMark {
		m.warm(in.tails[:min(len(in.tails), warmedTailBytes)])
	}
	return true
}

// warm waits for all of b at once. The inputs are too many for the processor to foresee.
func (m *mergeRows) warm(b []byte) {
	var sum byte
	for at := 0; at < len(b); at += cacheLineBytes {
		sum += b[at]
	}
	m.warmed += sum
}

// replay replaces the winner with its input's next row.
func (m *mergeRows) replay() {
	places := m.places
	input := places[0] & inputMask
	winner := m.step(input)
	for place := uint(len(places)+int(input)) / 2; place > 0; place /= 2 {
		if other := places[place]; winner^other > inputMask { // This is match, which is too long to be inlined.
			winner, places[place] = min(winner, other), max(winner, other)
		} else {
			winner, places[place] = m.breakTie(winner, other)
		}
	}
	places[0] = winner
}

func (m *mergeRows) next() bool {
	if m.places[0] == endedCode {
		return false
	}
	first := &m.inputs[m.places[0]&inputMask]
	if m.to != nil && bytes.Compare(first.Key, m.to) >= 0 {
		return false
	}
	if size := len(first.Key); size+8 <= usualKeyBytes && cap(first.Key) >= usualKeyBytes {
		to, from := m.Key[:usualKeyBytes], first.Key[:usualKeyBytes]
		copyShort((*short)(to), (*short)(from))
		copyShort((*short)(to[shortBytes:]), (*short)(from[shortBytes:]))
		m.Key = m.Key[:size]
	} else {
		m.Key = append(m.Key[:0], first.Key[:size+8]...)[:size]
	}
	m.Value, m.Deleted, m.kind = first.Value, first.Deleted, first.kind
	for m.replay(); m.places[0] <= inputMask && bytes.Equal(m.inputs[m.places[0]].Key, m.Key); m.replay() {
		if m.kind == kindCounter {
			m.sum = binary.AppendVarint(m.sum[:0], codec.Varint(m.Value)+codec.Varint(m.inputs[m.places[0]].Value))
			m.Value = m.sum
		}
	}
	return m.err == nil
}

// checkCounts follows the last row. It returns any failure, and notices a page that is gone.
func (m *mergeRows) checkCounts() error {
	if m.err != nil {
		return m.err
	}
	for i := range m.inputs {
		if in := &m.inputs[i]; in.wide == nil && in.source.layer.rows != 0 && in.rows != in.source.layer.rows {
			in.of.fail(fmt.Errorf("%w: a layer has %d of its %d rows", store.ErrCorrupt, in.rows, in.source.layer.rows))
			return in.of.err
		}
	}
	return nil
}

// nextBlock reads a layer as blocks, each of which outlasts the next call. It returns nil at the end, and after a failure.
func (c *layerCursor) nextBlock(r *AppRows) (block []byte) {
	if !c.layer.inBlocks() {
		w := blockWriter{out: *turn(&c.encoded)}
		for len(w.out) < pageBytes && c.next(r) {
			w.add(&c.rows[c.at], appKind(c.rows[c.at].Key) == kindIndex)
		}
		if c.encoded[0] = w.out; len(w.out) == 0 {
			return nil
		}
		return w.out
	}
	if len(c.blocks) == 0 && !c.ended {
		c.ahead = min(c.ahead, c.merging)
		c.fetchBlocks(r)
	}
	if len(c.blocks) > 0 && r.err == nil {
		block, c.blocks = c.blocks[0], c.blocks[1:]
	}
	return block
}
