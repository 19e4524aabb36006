// Package spool holds a set of blocks that may be far larger than memory, and finds them by CID.
//
// A host may send a tree's blocks in any order, so none can be used until all have arrived.
// The first few megabytes go into pooled chunks and the rest into a temporary file, one after
// another, each behind its length, its checksum and its CID. Beyond those chunks only the index takes memory:
// 10 to 20 bytes a block.
package spool

import (
	"encoding/binary"
	"hash/crc32"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/verify/car"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// Ceilings that the index's layout sets.
const (
	MaxBlocks      = 24_000_000 // an index of 268 MB
	MaxBytes       = 8 << 30
	MaxMemoryBytes = 1 << 30
)

const (
	chunkBytes  = 64 << 10
	cidAt       = 8
	headerBytes = cidAt + len(atp.CID{})
)

// sumOf is taken of a block as soon as it has been hashed, and again when it is handed out, which may be many minutes later.
// So memory or a disk that has spoilt it meanwhile cannot get it a sound checksum in the store.
func sumOf(cidAndData []byte) uint32 { return crc32.Checksum(cidAndData, castagnoli) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var chunks = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// A host can choose its digests' leading bits, so slots are placed by a keyed hash.
var seed = maphash.MakeSeed()

// Set is a set of blocks. It is not safe for concurrent use.
type Set struct {
	// Room, if set, is asked before a large file grows.
	Room func(written, more int64) error

	fs                    vfs.FS
	dir                   string
	memoryBytes, maxBytes int64

	// An address below len(chunks)*chunkBytes is in a chunk, and the file starts there.
	// A block larger than chunkBytes has a chunk to itself.
	chunks     [][]byte
	chunkTotal int64 // their capacity, and that of the file's buffer
	file       *file // once set, no chunk is added
	index      index
	size       int64
	warmed     byte // keeps the compiler from dropping Warm's loads
}

// New returns an empty set that keeps up to memoryBytes in memory, and up to maxBytes in all.
func New(fs vfs.FS, dir string, memoryBytes, maxBytes int64) Set {
	return Set{fs: fs, dir: dir, memoryBytes: min(memoryBytes, MaxMemoryBytes), maxBytes: min(maxBytes, MaxBytes)}
}

// Size returns the bytes of blocks and CIDs held.
func (s *Set) Size() int64 { return s.size }

// Len returns the number of blocks.
func (s *Set) Len() int { return s.index.count }

// InMemory reports whether every block is in memory.
func (s *Set) InMemory() bool { return s.file == nil }

// FileBytes returns the size of the temporary file.
func (s *Set) FileBytes() int64 {
	if s.file == nil {
		return 0
	}
	return s.file.written
}

// Put copies a block into the set, unless it is there. It refuses one that does not match its CID.
// One that is too large is kept as an empty block.
func (s *Set) Put(b car.Block) error {
	if err := s.index.reserve(); err != nil {
		return err
	}
	hash := hashOf(b.CID)
	s.warmed += byte(*s.index.at(s.index.home(hash))) // It arrives while the block is hashed.
	if err := b.Check(); err != nil {
		return err
	}
	free, err := s.probe(b.CID, hash)
	if err != nil || *free != 0 {
		return err
	}
	size := int64(len(b.CID) + len(b.Data))
	if s.size+size > s.maxBytes {
		return flaw.Limit("export is larger than %d bytes", s.maxBytes)
	}
	if s.index.count == MaxBlocks {
		return flaw.Limit("export has more than %d blocks", MaxBlocks)
	}
	dst, address, err := s.room(headerBytes + len(b.Data))
	if err != nil {
		return err
	}
	sum := crc32.Update(sumOf(b.CID[:]), castagnoli, b.Data)
	*dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(*dst, uint32(len(b.Data))), sum)
	*dst = append(append(*dst, b.CID[:]...), b.Data...)
	*free = hash | slot(address+1)
	s.index.count++
	s.size += size
	return nil
}

// room returns the slice to append the next n bytes to, and the address that they will have.
func (s *Set) room(n int) (*[]byte, int64, error) {
	var err error
	if s.file == nil {
		last := len(s.chunks) - 1
		if last >= 0 && len(s.chunks[last])+n <= chunkBytes {
			return &s.chunks[last], int64(last*chunkBytes + len(s.chunks[last])), nil
		}
		if size := max(n, chunkBytes); s.mayHold(int64(size)) {
			if size == chunkBytes {
				s.chunks = append(s.chunks, chunks.Get().(*[chunkBytes]byte)[:0])
			} else {
				s.chunks = append(s.chunks, make([]byte, 0, size))
			}
			return &s.chunks[last+1], int64(last+1) * chunkBytes, nil
		}
		if s.file, err = createFile(s.fs, s.dir); err != nil {
			return nil, 0, err
		}
		s.file.room = s.Room
		s.hold(writeBytes)
	}
	return &s.file.tail, s.fileStart() + s.file.size(), s.file.flush()
}

// mayHold takes the memory for one more chunk, if the set and the process can spare it.
// The first is always granted, since a file's buffer would take more.
func (s *Set) mayHold(size int64) bool {
	if s.chunkTotal+size > s.memoryBytes || len(s.chunks) > 0 && !memory.Downloads.Has(size) {
		return false
	}
	s.hold(size)
	return true
}

func (s *Set) hold(size int64) {
	s.chunkTotal += size
	memory.Downloads.Add(size)
}

func (s *Set) fileStart() int64 { return int64(len(s.chunks)) * chunkBytes }

func hashOf(cid *atp.CID) slot { return slot(maphash.Bytes(seed, cid[:])) & hashMask }

// Batch is the most CIDs that Warm takes.
const Batch = 32

// Warm brings slots, and blocks that are in memory, into the processor's cache. Finding one
// block waits for memory three times in a row. Here no load depends on the one
// before, so the waits overlap.
func (s *Set) Warm(cids []atp.CID) {
	if s.index.count == 0 {
		return
	}
	var hashes, slots [Batch]slot
	for i := range cids {
		hashes[i] = hashOf(&cids[i])
	}
	for i, hash := range hashes[:len(cids)] {
		slots[i] = *s.index.at(s.index.home(hash))
	}
	for i, hash := range hashes[:len(cids)] {
		for at := s.index.home(hash) + 1; slots[i] != 0 && slots[i]&hashMask != hash; at++ {
			slots[i] = *s.index.at(at)
		}
	}
	for _, found := range slots[:len(cids)] {
		if address := found.address(); found != 0 && address < s.fileStart() {
			s.warm(s.chunks[address/chunkBytes][address%chunkBytes:])
		}
	}
}

// WarmRecords is Warm for records that have been found before.
func (s *Set) WarmRecords(entries []atp.Entry) {
	for i := range entries {
		s.warm(entries[i].Record)
	}
}

func (s *Set) warm(block []byte) {
	const lineBytes, typicalBytes = 64, 320
	for i := 0; i < min(len(block), typicalBytes); i += lineBytes {
		s.warmed += block[i]
	}
}

// probe returns the slot that holds cid, or else the free one where it belongs.
func (s *Set) probe(cid *atp.CID, hash slot) (at *slot, err error) {
	for i := s.index.home(hash); ; i++ {
		if at = s.index.at(i); *at == 0 {
			return at, nil
		}
		if *at&hashMask == hash {
			var buf [headerBytes]byte
			header, err := s.read(at.address(), headerBytes, buf[:])
			if err != nil || *(*atp.CID)(header[cidAt:]) == *cid {
				return at, err
			}
		}
	}
}

// read returns n bytes: in place if they are in a chunk, and otherwise in buf, which must have room.
func (s *Set) read(address int64, n int, buf []byte) ([]byte, error) {
	if start := s.fileStart(); address >= start {
		return buf[:n], s.file.read(buf[:n], address-start)
	}
	return s.chunks[address/chunkBytes][address%chunkBytes:][:n:n], nil
}

// Ref is a block's place in a set, valid until the next Put.
type Ref struct{ slot *slot }

// Found reports whether the block is in the set.
func (r Ref) Found() bool { return r.slot != nil }

// Mark sets a flag on the block that lasts as long as the set.
func (r Ref) Mark() { *r.slot |= markBit }

// Marked reports whether Mark was called.
func (r Ref) Marked() bool { return *r.slot&markBit != 0 }

// Find looks for a block.
func (s *Set) Find(cid *atp.CID) (Ref, error) {
	if s.index.count == 0 {
		return Ref{}, nil
	}
	at, err := s.probe(cid, hashOf(cid))
	if err != nil || *at == 0 {
		return Ref{}, err
	}
	return Ref{at}, nil
}

// Block returns a block that was found. One in memory is valid until Close. One in the file is
// read into buf, which grows to fit.
func (s *Set) Block(r Ref, buf *[]byte) ([]byte, error) {
	var headerBuf [headerBytes]byte
	address := r.slot.address()
	header, err := s.read(address, headerBytes, headerBuf[:])
	if err != nil {
		return nil, err
	}
	n := int(binary.LittleEndian.Uint32(header))
	inFile := address >= s.fileStart()
	if n > car.MaxBlockBytes || !inFile && int(address%chunkBytes)+headerBytes+n > len(s.chunks[address/chunkBytes]) {
		return nil, diskError(errDamaged)
	} else if inFile {
		*buf = slices.Grow((*buf)[:0], headerBytes+n)
	}
	whole, err := s.read(address, headerBytes+n, *buf)
	if err == nil && sumOf(whole[cidAt:]) != binary.LittleEndian.Uint32(whole[4:]) {
		err = diskError(errDamaged)
	}
	return slices.Clip(whole[headerBytes:]), err
}

// Close empties the set and hands its memory to other sets.
func (s *Set) Close() (err error) {
	for _, chunk := range s.chunks {
		if cap(chunk) == chunkBytes {
			if scrubOnClose {
				clear(chunk)
			}
			chunks.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	s.index.release()
	memory.Downloads.Add(-s.chunkTotal)
	if s.file != nil {
		err = s.file.close()
	}
	*s = Set{Room: s.Room, fs: s.fs, dir: s.dir, memoryBytes: s.memoryBytes, maxBytes: s.maxBytes}
	return err
}
