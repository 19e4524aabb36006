package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// layerCursor reads a span of one layer. It holds no iterator: it copies a little at a time, and seeks again
// for more, so that many cursors can share one.
type layerCursor struct {
	layer Layer
	age   int  // newer layers have lower ones
	span  span // what is left to fetch
	ahead int  // bytes to fetch next time
	begun bool
	ended bool // there is nothing left to fetch

	rows   []row
	at     int      // the current one of rows
	lead   uint64   // the start of its key
	read   int64    // rows so far
	blocks [][]byte // fetched, and not decoded yet
	wanted span

	// Each has two that take turns, so that a row stays valid for one step more.
	fetched, keys [2][]byte
}

const leastAhead, mostAhead = 256, 256 << 10

// turn empties the older of two buffers, and puts it first.
func turn(buffers *[2][]byte) *[]byte {
	buffers[0], buffers[1] = buffers[1][:0], buffers[0]
	return &buffers[0]
}

// keep appends b to buffer, and returns the copy.
func keep(buffer *[]byte, b []byte) []byte {
	*buffer = append(*buffer, b...)
	return slices.Clip((*buffer)[len(*buffer)-len(b):])
}

// next reports false at the end, and after a failure, which it leaves in r.
func (c *layerCursor) next(r *AppRows) bool {
	for c.at++; c.at >= len(c.rows); c.at = 0 {
		switch c.rows = c.rows[:0]; {
		case r.err != nil || c.ended && len(c.blocks) == 0:
			return false
		case !c.layer.inBlocks():
			c.fetchRows(r)
		case len(c.blocks) == 0:
			c.fetchBlocks(r)
		default:
			c.decode(r)
		}
	}
	c.lead = leadOf(c.rows[c.at].key)
	c.read++
	return true
}

// skipTo returns the row of a key in s, or nil. Each key must come later in s's direction than the one before.
// It never moves past the rows in hand: seeking afresh costs no more than reading on.
func (c *layerCursor) skipTo(r *AppRows, k []byte, s span) *row {
	for range 2 {
		for ; c.at < len(c.rows); c.at++ {
			if order := bytes.Compare(c.rows[c.at].key, k); order == 0 {
				return &c.rows[c.at]
			} else if order > 0 != s.reverse {
				return nil
			}
		}
		if c.ended && len(c.blocks) == 0 {
			break
		} else if s.reverse {
			s.hi = after(k)
		} else {
			s.lo = bytes.Clone(k)
		}
		c.start(r, s, leastAhead)
	}
	return nil
}

// start moves to the first row of a span. In reverse, that needs an upper limit.
func (c *layerCursor) start(r *AppRows, s span, ahead int) bool {
	*c = layerCursor{layer: c.layer, age: c.age, span: s, wanted: s, ahead: ahead, rows: c.rows[:0], fetched: c.fetched, keys: c.keys}
	return c.next(r)
}

// leadOf returns a number that orders keys as far as their first 8 bytes do.
func leadOf(k []byte) uint64 {
	if len(k) >= 8 {
		return binary.BigEndian.Uint64(k)
	}
	var lead [8]byte
	copy(lead[:], k)
	return binary.BigEndian.Uint64(lead[:])
}

// fetch passes copies of keys, without so many bytes of prefix, and of their values to fn, which reports
// whether there may be more. ok says whether the iterator is at a first one.
func (c *layerCursor) fetch(r *AppRows, prefix int, ok bool, fn func(rest, value []byte) bool) {
	buffer, it := turn(&c.fetched), r.it
	var rest []byte
	for ok {
		rest = keep(buffer, it.Key()[prefix:])
		if ok = fn(rest, keep(buffer, r.value())); !ok || len(*buffer) >= c.ahead {
			break
		} else if c.span.reverse {
			ok = it.Prev()
		} else {
			ok = it.Next()
		}
	}
	r.fail(it.Error())
	if c.ended, c.ahead = !ok, min(4*c.ahead, mostAhead); c.span.reverse {
		c.span.hi = bytes.Clone(rest)
	} else {
		c.span.lo = after(rest)
	}
}

func (c *layerCursor) fetchRows(r *AppRows) {
	prefix := c.layer.prefix(nil, r.view.Shard).clip()
	hi := prefix.end()
	if c.span.hi != nil {
		hi = append(prefix, c.span.hi...)
	}
	it := r.between(append(prefix, c.span.lo...), hi)
	c.fetch(r, len(prefix), c.span.reverse && it.Last() || !c.span.reverse && it.First(), func(k, value []byte) bool {
		if r.met != nil && appKind(k) != kindCounter {
			r.met.Add(repoOf(k))
		}
		c.rows = append(c.rows, c.layer.storedRow(k, value))
		return true
	})
}

// fetchBlocks relies on a block's label, which is its last key.
func (c *layerCursor) fetchBlocks(r *AppRows) {
	prefix := c.layer.prefix(nil, r.view.Shard).tag(partBlock).clip()
	it := r.between(append(prefix, c.span.lo...), prefix.end())
	var ok bool
	switch {
	case !c.span.reverse:
		ok = it.First()
	case !c.begun:
		ok = it.SeekGE(append(prefix, c.span.hi...)) || it.Error() == nil && it.Last()
	default:
		ok = it.SeekLT(append(prefix, c.span.hi...))
	}
	c.begun = true
	c.fetch(r, len(prefix), ok, func(label, block []byte) bool {
		c.blocks = append(c.blocks, block)
		return c.span.reverse || c.span.hi == nil || bytes.Compare(label, c.span.hi) < 0
	})
}

func (c *layerCursor) decode(r *AppRows) {
	block, keys, lo, hi := &r.block, turn(&c.keys), c.wanted.lo, c.wanted.hi
	// Growing these by steps would be most of a short scan's work.
	c.rows, *keys = slices.Grow(c.rows, 32), slices.Grow(*keys, 32*32)
	for block.reset(c.blocks[0]); block.next(); {
		if lo != nil {
			if bytes.Compare(block.key, lo) < 0 {
				c.ended = c.ended || c.span.reverse
				continue
			}
			lo = nil
		}
		if hi != nil && bytes.Compare(block.key, hi) >= 0 {
			break
		}
		c.rows = append(c.rows, row{keep(keys, block.key), block.value, block.deleted})
	}
	r.fail(block.err())
	if c.blocks = c.blocks[1:]; c.span.reverse {
		slices.Reverse(c.rows)
	}
}

// mergedCursor reads layers as one: the newest row of each key, and the sum of each counter.
type mergedCursor struct {
	row  // valid until the next step
	r    *AppRows
	all  []layerCursor
	heap []*layerCursor
	sign int // -1 in reverse
	sum  [binary.MaxVarintLen64]byte
}

// merged takes layers oldest first.
func (r *AppRows) merged(layers []Layer, s span, ahead int) *mergedCursor {
	m := &mergedCursor{r: r, all: make([]layerCursor, len(layers)), heap: make([]*layerCursor, 0, len(layers)), sign: 1}
	if s.reverse {
		m.sign = -1
	}
	for i, l := range layers {
		c := &m.all[i]
		if c.layer, c.age = l, -i; c.start(r, s, ahead) {
			m.heap = append(m.heap, c)
		}
	}
	for i := len(m.heap)/2 - 1; i >= 0; i-- {
		m.sink(i)
	}
	return m
}

func (m *mergedCursor) before(a, b *layerCursor) bool {
	if a.lead != b.lead {
		return (a.lead < b.lead) == (m.sign > 0)
	}
	order := bytes.Compare(a.rows[a.at].key, b.rows[b.at].key) * m.sign
	return order < 0 || order == 0 && a.age < b.age
}

// sink restores the heap below i. It is container/heap without an indirect call for each comparison.
func (m *mergedCursor) sink(i int) {
	heap, c := m.heap, m.heap[i]
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && m.before(heap[child+1], heap[child]) {
			child++
		}
		if !m.before(heap[child], c) {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = c
}

// pop returns the first row of all, and moves its cursor on.
func (m *mergedCursor) pop() (first row, lead uint64) {
	c := m.heap[0]
	first, lead = c.rows[c.at], c.lead
	if !c.next(m.r) {
		last := len(m.heap) - 1
		m.heap[0], m.heap = m.heap[last], m.heap[:last]
	}
	if len(m.heap) > 1 {
		m.sink(0)
	}
	return first, lead
}

func (m *mergedCursor) next() bool {
	if len(m.heap) == 0 {
		return false
	}
	var lead uint64
	m.row, lead = m.pop()
	for len(m.heap) > 0 && m.heap[0].lead == lead && bytes.Equal(m.heap[0].rows[m.heap[0].at].key, m.key) {
		if older, _ := m.pop(); appKind(m.key) == kindCounter {
			m.value = binary.AppendVarint(m.sum[:0], varint(m.value)+varint(older.value))
		}
	}
	return m.r.err == nil
}
