// Package car reads and writes CAR v1: a header naming a root, then blocks, each after its length
// and CID. There is no count and no trailer, so only a walk of the tree shows that nothing is missing.
package car

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/dagcbor"
	"github.com/larkfeed/atmirror/internal/verify/flaw"
)

// MaxBlockBytes bounds the header, and the blocks that are kept. A larger one is only hashed, as it passes.
const MaxBlockBytes = 1 << 20

const cidBytes = len(atp.CID{})

// Block is a block and the CID that the file claims for it.
type Block struct {
	CID  *atp.CID
	Data []byte // empty if the block is too large

	passed *atp.CID // what a block that is too large hashes to
}

// TooLarge reports whether the block has over MaxBlockBytes.
func (b Block) TooLarge() bool { return b.passed != nil }

// Check returns an error unless the block hashes to its CID.
func (b Block) Check() error {
	if b.TooLarge() && *b.passed != *b.CID || !b.TooLarge() && atp.SumCID(b.CID.Codec(), b.Data) != *b.CID {
		return flaw.Malformed("block %s does not match its hash", *b.CID)
	}
	return nil
}

// Reader reads a CAR from memory or from a stream. Call Root first.
type Reader struct {
	rest   []byte    // the unread input, or as much of it as is in buf
	stream io.Reader // nil when reading from memory
	buf    []byte
	offset int64
}

// FromBytes returns a reader whose blocks alias data.
func FromBytes(data []byte) Reader { return Reader{rest: data} }

// FromStream returns a reader whose blocks are valid until its next call.
// It reads ahead into buf, and allocates only for a block that is larger.
func FromStream(stream io.Reader, buf []byte) Reader { return Reader{stream: stream, buf: buf} }

// Root reads the header and returns its first root.
func (r *Reader) Root() (atp.CID, error) {
	header, _, err := r.section(MaxBlockBytes)
	if errors.Is(err, io.EOF) {
		return atp.CID{}, flaw.Incomplete("CAR is empty")
	} else if err != nil {
		return atp.CID{}, err
	}
	var root *atp.CID
	var version int64
	in := dagcbor.NewReader(header)
	for n := in.Len(dagcbor.Map); n > 0 && in.Err() == nil; n-- {
		switch key, value := in.Text(), dagcbor.NewReader(in.Skip()); string(key) {
		case "roots":
			value.Len(dagcbor.Array)
			root = (*atp.CID)(value.Link())
		case "version":
			version = value.Int()
		}
	}
	if in.End() != nil || version != 1 || root == nil || !root.Valid() {
		return atp.CID{}, flaw.Malformed("not a version 1 CAR with a root")
	}
	return *root, nil
}

// Offset returns how many bytes have been read.
func (r *Reader) Offset() int64 { return r.offset }

// Next returns the next block, unchecked, or io.EOF at a clean end. It reads no further than maxOffset.
// It passes over blocks whose CIDs are of a kind that we cannot check.
func (r *Reader) Next(maxOffset int64) (Block, error) {
	for {
		start, more, err := r.section(maxOffset)
		switch checkable := len(start) >= cidBytes && (*atp.CID)(start).Valid(); {
		case err != nil:
			return Block{}, err
		case checkable && more == 0:
			return Block{CID: (*atp.CID)(start), Data: start[cidBytes:]}, nil
		case checkable:
			return r.hashLarge(start, more)
		case atp.CIDLen(start) == 0:
			return Block{}, flaw.Malformed("CAR section ending at byte %d lacks a CID", r.offset+more)
		}
		if err := r.pass(io.Discard, more); err != nil {
			return Block{}, err
		}
	}
}

func (r *Reader) hashLarge(start []byte, more int64) (Block, error) {
	claimed, passed, hash := atp.CID(start), atp.CID(start), sha256.New()
	hash.Write(start[cidBytes:])
	if err := r.pass(hash, more); err != nil {
		return Block{}, err
	}
	hash.Sum(passed[:cidBytes-sha256.Size])
	return Block{&claimed, []byte{}, &passed}, nil
}

// pass copies the next n bytes to w, which cannot fail.
func (r *Reader) pass(w io.Writer, n int64) error {
	for n > 0 {
		if len(r.rest) == 0 {
			if err := r.fill(1); err != nil {
				return r.cut(err)
			}
		}
		part := min(n, int64(len(r.rest)))
		_, _ = w.Write(r.rest[:part])
		r.rest, r.offset, n = r.rest[part:], r.offset+part, n-part
	}
	return nil
}

// largeStartBytes of a section that is too large hold any CID.
const largeStartBytes = 4 << 10

// section reads the next one. Of one that is too large it reads only the start, and returns how much more there is.
func (r *Reader) section(maxOffset int64) (start []byte, more int64, _ error) {
	size, head := binary.Uvarint(r.rest)
	for head == 0 && len(r.rest) < binary.MaxVarintLen64 {
		if err := r.fill(len(r.rest) + 1); errors.Is(err, io.EOF) && len(r.rest) == 0 {
			return nil, 0, io.EOF
		} else if err != nil {
			return nil, 0, r.cut(err)
		}
		size, head = binary.Uvarint(r.rest)
	}
	if head <= 0 || head > 1 && r.rest[head-1] == 0 {
		return nil, 0, flaw.Malformed("bad CAR length at byte %d", r.offset)
	}
	if room := maxOffset - r.offset - int64(head); room < 0 || size > uint64(room) {
		return nil, 0, flaw.Limit("CAR section at byte %d ends past the limit of %d bytes", r.offset, maxOffset)
	}
	if size > uint64(MaxBlockBytes+cidBytes) {
		size, more = largeStartBytes, int64(size)-largeStartBytes
	}
	end := head + int(size)
	if len(r.rest) < end {
		if err := r.fill(end); err != nil {
			return nil, 0, r.cut(err)
		}
	}
	section := r.rest[head:end:end]
	r.rest = r.rest[end:]
	r.offset += int64(end)
	return section, more, nil
}

// fill makes rest at least n bytes long.
func (r *Reader) fill(n int) error {
	if r.stream == nil {
		return io.EOF
	}
	if n > len(r.buf) {
		r.buf = make([]byte, max(n, 2*len(r.buf)))
	}
	held := copy(r.buf, r.rest)
	read, err := io.ReadAtLeast(r.stream, r.buf[held:], n-held)
	r.rest = r.buf[:held+read]
	return err
}

// cut describes input that stopped inside a section. The result never matches io.EOF.
func (r *Reader) cut(cause error) error {
	if errors.Is(cause, io.EOF) {
		cause = io.ErrUnexpectedEOF
	}
	return flaw.Incomplete("reading CAR at byte %d: %w", r.offset, cause)
}

// AppendHeader appends the start of a CAR.
func AppendHeader(dst []byte, root atp.CID) []byte {
	dst = dagcbor.AppendLink(append(dst, "\x3a\xa2\x65roots\x81"...), (*[36]byte)(&root))
	return append(dst, "\x67version\x01"...)
}

// AppendBlock appends one block.
func AppendBlock(dst []byte, cid atp.CID, block []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(cidBytes+len(block)))
	return append(append(dst, cid[:]...), block...)
}
