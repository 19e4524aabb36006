package layers

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// A page is consecutive blocks in one row of the store. Blocks are small so that finding an app row is quick,
// and pages are large because the store's work and space go by its rows.
//
// After pageMark each block follows its length, which is zero for the last. No block starts with that byte,
// so one by itself is a page too. Formats 2 and 3 have no others.
const (
	pageMark   = 1
	lengthSize = 2

	// These close a block and a page.
	blockBytes = 920
	pageBytes  = 7500
)

type pageWriter struct {
	blockWriter
	start int // of the last block in out

	mark   byte // of its blocks, if they are packed
	packer packer
	tails  *tailTable // if set, some blocks are numbered
	open   bool       // out has only the first row of the last block
}

func (w *pageWriter) reset() {
	*w = pageWriter{blockWriter: blockWriter{out: w.out[:0], last: w.last[:0]}, mark: w.mark, tails: w.tails, packer: packer{columns: w.packer.columns, bytes: w.packer.bytes[:0]}}
}

func (w *pageWriter) add(r *kv.Row, isIndex bool) {
	switch {
	case w.mark == wideMark:
		w.pack(r, wideSuffix)
	case w.mark == packedMark && isIndex:
		w.pack(r, indexSuffix)
	case w.mark == packedMark:
		w.pack(r, 0)
	default:
		if size := len(w.out) - w.start; w.start == 0 || size >= blockBytes && size <= math.MaxUint16 {
			w.startBlock()
		}
		w.blockWriter.add(r, isIndex)
	}
}

func (w *pageWriter) startBlock() {
	if w.start == 0 {
		w.out = append(w.out, pageMark)
	} else {
		binary.BigEndian.PutUint16(w.out[w.start-lengthSize:], uint16(len(w.out)-w.start))
	}
	w.blockWriter = blockWriter{out: binary.BigEndian.AppendUint16(w.out, 0), last: w.last[:0]}
	w.start = len(w.out)
}

// pageReader steps through a page as blockReader does through a block.
type pageReader struct {
	blockReader
	later []byte // the other blocks, each after its length
	peek  blockReader
}

func (r *pageReader) reset(page []byte) {
	r.later = nil
	if len(page) > 0 && page[0] == pageMark {
		page, r.later = cutBlock(page[1:])
	}
	r.blockReader.reset(page)
}

// badBlock stands for one whose length is wrong. Reading it fails.
var badBlock = []byte{pageMark}

func cutBlock(blocks []byte) (first, later []byte) {
	if len(blocks) <= lengthSize {
		return badBlock, nil
	}
	switch size, rest := int(binary.BigEndian.Uint16(blocks)), blocks[lengthSize:]; {
	case size == 0:
		return rest, nil
	case size < len(rest):
		return rest[:size], rest[size:]
	}
	return badBlock, nil
}

// nextBlock leaves out what is left of this one.
func (r *pageReader) nextBlock() bool {
	if r.later == nil || r.failed {
		return false
	}
	var block []byte
	block, r.later = cutBlock(r.later)
	r.blockReader.reset(block)
	return true
}

func (r *pageReader) next() bool {
	return r.blockReader.next() || r.nextBlock() && r.blockReader.next()
}

// nextBlockKey returns the first key of the next block, or nil if there is none that can be read.
func (r *pageReader) nextBlockKey() []byte {
	if r.later == nil {
		return nil
	}
	block, _ := cutBlock(r.later)
	return r.firstKey(block)
}

// firstKey returns that of any block, or nil if it cannot be read.
func (r *pageReader) firstKey(block []byte) []byte {
	if isPacked(block) {
		return firstPackedKey(block)
	} else if r.peek.reset(block); r.peek.next() {
		return r.peek.Key
	}
	return nil
}

// beginsBefore reports whether a block is known to begin no later than a key.
func (r *pageReader) beginsBefore(block, k []byte) bool {
	first := r.firstKey(block)
	return first != nil && bytes.Compare(first, k) <= 0
}

// skipBlocksBefore passes over blocks that end before a key, and reports whether there were any.
func (r *pageReader) skipBlocksBefore(k []byte) (skipped bool) {
	for first := r.nextBlockKey(); first != nil && bytes.Compare(first, k) <= 0 && r.nextBlock(); first = r.nextBlockKey() {
		skipped = true
	}
	return skipped
}

// seek moves on to the first row that is not before a key, or else to the last.
func (r *pageReader) seek(k []byte) {
	for r.skipBlocksBefore(k); bytes.Compare(r.Key, k) < 0 && r.next(); {
	}
}
