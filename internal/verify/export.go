package verify

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
	"github.com/larkfeed/atmirror/internal/verify/spool"
)

// Defaults of Spool.
const (
	DefaultMemoryBytes = 32 << 20       // about 90,000 records
	MaxExportBytes     = spool.MaxBytes // the limit of 24 million blocks comes first for small records
)

// Spool says where an export's blocks go.
type Spool struct {
	FS          vfs.FS // the real one if nil
	Dir         string // for the temporary file; the system's if empty
	MemoryBytes int64  // blocks beyond this go to the file; DefaultMemoryBytes if 0
	MaxBytes    int64  // bounds each CAR, all blocks together, and a walk's entries; MaxExportBytes if 0 or more
	// Room, if set, is asked before a large file grows by so many more bytes.
	Room func(written, more int64) error
}

// Export is a set of blocks from one or more CARs, in which to look for a repo.
// It is not safe for concurrent use, and a walk's callbacks must not use it.
type Export struct {
	// Fallback, if set, is asked for a record whose block is absent, and returns what it has at that path.
	// The result is checked against the tree and copied. Once it has given a record it must go on doing so.
	Fallback func(path string) atp.Entry

	limits Spool
	blocks spool.Set
	read   int64
	walk   *walk // nil until needed
}

// NewExport returns an empty set. The caller must Close it.
func NewExport(s Spool) *Export {
	s.MemoryBytes = cmp.Or(s.MemoryBytes, DefaultMemoryBytes)
	s.MaxBytes = min(cmp.Or(s.MaxBytes, MaxExportBytes), MaxExportBytes)
	x := &Export{limits: s, blocks: spool.New(cmp.Or(s.FS, vfs.Default), s.Dir, s.MemoryBytes, s.MaxBytes)}
	x.blocks.Room = s.Room
	return x
}

// FileBytes returns the size of the temporary file.
func (x *Export) FileBytes() int64 { return x.blocks.FileBytes() }

type readBuffer [32 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// Add reads a CAR, in any block order, and returns the CID of the commit that it names. It hashes
// each block, so that a false one can never shadow a true one, and does no other checking.
// After an error the whole blocks before it stay, and root is set if the header was read.
// An error from r is wrapped together with ErrIncomplete.
func (x *Export) Add(r io.Reader) (root atp.CID, err error) {
	buf := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buf)
	blocks := car.FromStream(r, buf[:])
	defer func() { x.read += blocks.Offset() }()
	root, err = blocks.Root()
	for err == nil {
		var b car.Block
		if b, err = blocks.Next(x.limits.MaxBytes); err == nil {
			err = x.blocks.Put(b)
		} else if errors.Is(err, io.EOF) {
			return root, nil
		}
	}
	return root, err
}

// Commit returns the commit with this CID. It outlives the export. The caller checks its DID,
// revision and signature.
func (x *Export) Commit(cid atp.CID) (Commit, error) {
	if cid.Codec() != atp.CodecCBOR {
		return Commit{}, flaw.Malformed("%q cannot name a commit", cid)
	}
	block, err := x.Block(cid)
	if err != nil {
		return Commit{}, err
	}
	return ParseCommit(block)
}

// Block returns a copy of the block with this CID, or ErrIncomplete. No root need reach it.
func (x *Export) Block(cid atp.CID) ([]byte, error) {
	ref, err := x.blocks.Find(&cid)
	if err != nil {
		return nil, err
	}
	if !ref.Found() {
		return nil, flaw.Incomplete("block %s is missing", cid)
	}
	block, err := x.blocks.Block(ref, new([]byte))
	return bytes.Clone(block), err
}

// Walk checks the tree under root, a Commit's Data, and calls fn for each record in path order.
// The entries are the repo only if Walk returns nil: a hole gives ErrIncomplete when it is reached.
// A record that is too large, or whose hash we cannot check, comes as refused. An error from fn ends the walk and is returned as it is.
//
// Paths may be kept. Records are valid until Close if InMemory, and otherwise until fn returns.
// Walking the same root again costs almost nothing if InMemory.
func (x *Export) Walk(root atp.CID, fn func(atp.Entry) error) error {
	if x.InMemory() {
		return x.walker().entries(root, fn)
	}
	// Finding the blocks in the file is about as much work as most callers have with them.
	for e, err := range syncx.Ahead(x.copiedEntries(root), func(e atp.Entry) int { return len(e.Path) + len(e.Record) }) {
		if err == nil {
			err = fn(e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errStopped = errors.New("the caller has stopped")

func (x *Export) copiedEntries(root atp.CID) iter.Seq2[atp.Entry, error] {
	return func(yield func(atp.Entry, error) bool) {
		var slab []byte
		err := x.walker().entries(root, func(e atp.Entry) error {
			if cap(slab)-len(slab) <= len(e.Record) {
				slab = make([]byte, 0, max(64<<10, len(e.Record)))
			}
			slab = append(slab, e.Record...)
			if e.Record = slices.Clip(slab[len(slab)-len(e.Record):]); !yield(e, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(atp.Entry{}, err)
		}
	}
}

// Complete reports whether every block under root is at hand. It remembers complete subtrees, so
// trying each successive root of a torn export costs about one walk in all. Walk may still find
// the tree malformed.
func (x *Export) Complete(root atp.CID) (bool, error) {
	err := x.walker().run(root, nil)
	if errors.Is(err, ErrIncomplete) {
		return false, nil
	}
	return err == nil, err
}

// InMemory reports whether all blocks are in memory.
func (x *Export) InMemory() bool { return x.blocks.InMemory() }

// Size returns the bytes of blocks and CIDs held.
func (x *Export) Size() int64 { return x.blocks.Size() }

// BytesRead returns the size of all that Add has read, whether or not it is held.
func (x *Export) BytesRead() int64 { return x.read }

// Close empties the export. Other exports then reuse the memory that its records were in.
func (x *Export) Close() error {
	if x.walk != nil {
		x.walk.release()
		x.walk = nil
	}
	return x.blocks.Close()
}
