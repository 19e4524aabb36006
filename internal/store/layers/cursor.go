package layers

import (
	"bytes"
	"slices"
	"sort"
	"sync"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// layerCursor reads a span of one layer. It holds no iterator: it copies a little at a time, and seeks again
// for more, so that many cursors can share one.
type layerCursor struct {
	layer   Layer
	span    kv.Span // what is left to fetch
	ahead   int     // bytes to fetch next time
	merging int     // the most that mergeRows lets ahead be
	begun   bool
	ended   bool // there is nothing left to fetch

	rows   []kv.Row
	older  []kv.Row // the rows before those
	at     int      // the current one of rows
	blocks [][]byte // fetched, and not decoded yet
	wanted kv.Span

	spareBlocks [][]byte

	// Each has two that take turns, so that a row stays valid for one step more.
	fetched, keys, encoded [2][]byte
}

const leastAhead, mostAhead = 256, 256 << 10

// spareCursors keeps cursors for the sake of their buffers. Allocating those was a fifth of a short scan.
var spareCursors = sync.Pool{New: func() any { return new([]layerCursor) }}

// newCursors returns one for each layer. They and their rows are valid until r is closed.
func (r *AppRows) newCursors(layers []Layer) []layerCursor {
	spare := spareCursors.Get().(*[]layerCursor)
	*spare, r.cursors = slices.Grow((*spare)[:0], len(layers))[:len(layers)], append(r.cursors, spare)
	for i, l := range layers {
		(*spare)[i].reset(l)
	}
	return *spare
}

// reset keeps only the buffers.
func (c *layerCursor) reset(l Layer) {
	*c = layerCursor{layer: l, rows: c.rows[:0], older: c.older[:0], fetched: c.fetched, keys: c.keys, spareBlocks: c.spareBlocks}
}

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
		if len(c.rows) > 0 {
			c.rows, c.older = c.older[:0], c.rows
		}
		switch {
		case r.err != nil || c.ended && len(c.blocks) == 0:
			return false
		case !c.layer.inBlocks():
			c.fetchRows(r)
		case len(c.blocks) == 0:
			c.fetchBlocks(r)
		default:
			c.decode(r, c.wanted)
		}
	}
	return true
}

// skipTo moves on to the first row in a span, which is what is left of the cursor's. It looks only among
// the rows and blocks in hand: seeking afresh costs no more than reading on.
func (c *layerCursor) skipTo(r *AppRows, s kv.Span) bool {
	reached := func(k []byte) bool {
		return s.Reverse && bytes.Compare(k, s.Hi) < 0 || !s.Reverse && bytes.Compare(k, s.Lo) >= 0
	}
	for near := 0; c.at < len(c.rows); near, c.at = near+1, c.at+1 {
		if rest := c.rows[c.at:]; reached(rest[0].Key) {
			return true
		} else if near == 2 { // Most skips are short.
			c.at += sort.Search(len(rest), func(i int) bool { return reached(rest[i].Key) }) - 1
		}
	}
	// Forwards, a block is behind if the next one begins before the span does.
	for len(c.blocks) > 0 && s.Reverse && !reached(r.page.firstKey(c.blocks[0])) || len(c.blocks) > 1 && !s.Reverse && r.page.beginsBefore(c.blocks[1], s.Lo) {
		c.blocks = c.blocks[1:]
	}
	for len(c.blocks) > 0 && r.err == nil {
		wanted := c.wanted
		if c.rows, c.at = c.rows[:0], 0; s.Reverse {
			wanted.Hi = s.Hi
		} else {
			wanted.Lo = s.Lo
		}
		if c.decode(r, wanted); len(c.rows) > 0 {
			return true
		}
	}
	return !c.ended && c.start(r, s)
}

// start moves to the first row of a span. In reverse, that needs an upper limit.
func (c *layerCursor) start(r *AppRows, s kv.Span) bool {
	c.reset(c.layer)
	c.span, c.wanted, c.ahead = s, s, leastAhead
	return c.next(r)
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
		} else if c.span.Reverse {
			ok = it.Prev()
		} else {
			ok = it.Next()
		}
	}
	r.fail(it.Error())
	if c.ended, c.ahead = !ok, min(4*c.ahead, mostAhead); c.span.Reverse {
		c.span.Hi = bytes.Clone(rest)
	} else {
		c.span.Lo = kv.After(rest)
	}
}

func (c *layerCursor) fetchRows(r *AppRows) {
	if bundles, ok := r.bundlesOf(c.layer.layerID); ok {
		c.fetchBundled(r, bundles)
		return
	}
	prefix := c.layer.prefix(nil, r.view.Shard).Clip()
	hi := prefix.End()
	if c.span.Hi != nil {
		hi = append(prefix, c.span.Hi...)
	}
	it := r.between(append(prefix, c.span.Lo...), hi)
	c.fetch(r, len(prefix), c.span.Reverse && it.Last() || !c.span.Reverse && it.First(), func(k, value []byte) bool {
		if r.met != nil && appKind(k) != kindCounter {
			r.met.Add(repoOf(k))
		}
		c.rows = append(c.rows, c.layer.storedRow(k, value))
		return true
	})
}

// fetchBlocks relies on a page's label, which is its last key.
func (c *layerCursor) fetchBlocks(r *AppRows) {
	if c.layer.run != nil {
		c.fetchPages(r)
		return
	}
	prefix := c.layer.prefix(nil, r.view.Shard).Tag(partBlock).Clip()
	it := r.between(append(prefix, c.span.Lo...), prefix.End())
	var ok bool
	switch {
	case !c.span.Reverse:
		ok = it.First()
	case !c.begun:
		ok = it.SeekGE(append(prefix, c.span.Hi...)) || it.Error() == nil && it.Last()
	default:
		ok = it.SeekLT(append(prefix, c.span.Hi...))
	}
	c.begun, c.blocks = true, c.spareBlocks[:0]
	c.fetch(r, len(prefix), ok, func(label, page []byte) bool {
		passedLo := c.addBlocks(&r.page, page)
		if c.span.Reverse {
			return !passedLo
		}
		return c.span.Hi == nil || bytes.Compare(label, c.span.Hi) < 0
	})
	c.spareBlocks = c.blocks
}

// addBlocks takes those of a page that may have wanted rows, and reports whether others come before them.
func (c *layerCursor) addBlocks(r *pageReader, page []byte) (passedLo bool) {
	r.reset(page)
	from, passedLo := len(c.blocks), c.wanted.Lo != nil && r.skipBlocksBefore(c.wanted.Lo)
	for more := true; more; more = (c.wanted.Hi == nil || bytes.Compare(r.nextBlockKey(), c.wanted.Hi) < 0) && r.nextBlock() {
		c.blocks = append(c.blocks, r.block)
	}
	if c.span.Reverse {
		slices.Reverse(c.blocks[from:])
	}
	return passedLo
}

func (c *layerCursor) decode(r *AppRows, wanted kv.Span) {
	block, buffer := &r.page.blockReader, turn(&c.keys)
	// Growing these by steps would be most of a short scan's work.
	rows, keys := slices.Grow(c.rows, 32), slices.Grow(*buffer, 32*32)
	c.open(r, block, c.blocks[0])
	more := block.next()
	for ; more && bytes.Compare(block.Key, wanted.Lo) < 0; more = block.next() {
		c.ended = c.ended || c.span.Reverse
	}
	beyond := func(k []byte) bool { return wanted.Hi != nil && bytes.Compare(k, wanted.Hi) >= 0 }
	for ; more && (len(rows)%8 != 0 || !beyond(block.Key)); more = block.next() {
		keys = appendShort(keys, block.Key)
		rows = append(rows, kv.Row{Key: slices.Clip(keys[len(keys)-len(block.Key):]), Value: block.Value, Deleted: block.Deleted})
	}
	for len(rows) > 0 && beyond(rows[len(rows)-1].Key) {
		rows = rows[:len(rows)-1]
	}
	c.rows, *buffer = rows, keys
	r.fail(block.err())
	if c.blocks = c.blocks[1:]; c.span.Reverse {
		slices.Reverse(c.rows)
	}
}
