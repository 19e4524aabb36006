package layers

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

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

// mergedCursor reads layers as one: the newest row of each key, and the sum of each counter.
//
// The cursors meet in a tournament. Each place holds the loser of its match, so a step replays only the
// winner's way up, with one comparison a level. Those are of leads, and have no branch to mispredict.
type mergedCursor struct {
	*kv.Row // valid until the next step

	r       *AppRows
	cursors []layerCursor
	leads   []lead // of each cursor's row, inverted in reverse
	places  []int  // cursors by number; the winner is first
	invert  uint64
	sum     kv.Row
}

// ended is the lead of a cursor that has no row. No key starts so, as it would have no app.
var ended = lead{math.MaxUint64, math.MaxUint64}

// merged takes layers oldest first. There must be one.
func (r *AppRows) merged(layers []Layer, s kv.Span, ahead int) *mergedCursor {
	n := len(layers)
	m := &mergedCursor{r: r, cursors: r.newCursors(layers), leads: make([]lead, n), places: make([]int, n)}
	if s.Reverse {
		m.invert = math.MaxUint64
	}
	winners := make([]int, 2*n)
	for i := range layers {
		winners[n+i] = i
		m.noteLead(i, m.cursors[i].start(r, s, ahead))
	}
	for place := n - 1; place > 0; place-- {
		a, b := winners[2*place], winners[2*place+1]
		if m.before(b, a) == 1 {
			a, b = b, a
		}
		winners[place], m.places[place] = a, b
	}
	m.places[0] = winners[1]
	return m
}

func (m *mergedCursor) rowOf(i int) *kv.Row { return &m.cursors[i].rows[m.cursors[i].at] }

func (m *mergedCursor) noteLead(i int, hasRow bool) {
	if m.leads[i] = ended; hasRow {
		l := leadOf(m.rowOf(i).Key)
		m.leads[i] = lead{l[0] ^ m.invert, l[1] ^ m.invert}
	}
}

// before returns 1 if a's row comes before b's, and else 0.
func (m *mergedCursor) before(a, b int) int {
	x, y := &m.leads[a], &m.leads[b]
	if (x[0]^y[0])|(x[1]^y[1]) == 0 {
		return m.breakTie(a, b)
	}
	_, borrow := bits.Sub64(x[1], y[1], 0)
	_, borrow = bits.Sub64(x[0], y[0], borrow)
	return int(borrow)
}

func (m *mergedCursor) breakTie(a, b int) int {
	if m.leads[a] == ended {
		return 0
	}
	if order := bytes.Compare(m.rowOf(a).Key, m.rowOf(b).Key); order == 0 && a > b || order != 0 && order < 0 == (m.invert == 0) {
		return 1
	}
	return 0
}

// pop returns the winner's row, and moves its cursor on.
func (m *mergedCursor) pop() *kv.Row {
	winner := m.places[0]
	first := m.rowOf(winner)
	m.noteLead(winner, m.cursors[winner].next(m.r))
	for place := (len(m.places) + winner) / 2; place > 0; place /= 2 {
		other := m.places[place]
		swap := (winner ^ other) & -m.before(other, winner)
		winner, m.places[place] = winner^swap, other^swap
	}
	m.places[0] = winner
	return first
}

func (m *mergedCursor) next() bool {
	l := m.leads[m.places[0]]
	if l == ended {
		return false
	}
	m.Row = m.pop()
	for m.leads[m.places[0]] == l && bytes.Equal(m.rowOf(m.places[0]).Key, m.Key) {
		if older := m.pop(); appKind(m.Key) == kindCounter {
			m.sum.Key, m.sum.Value = m.Key, binary.AppendVarint(m.sum.Value[:0], codec.Varint(m.Value)+codec.Varint(older.Value))
			m.Row = &m.sum
		}
	}
	return m.r.err == nil
}
