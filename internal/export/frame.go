package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// A frame is its kind, the length of the rest in four bytes, and the rest. Items are
// each a frame within it. The last frame has a cursor or an error.
const (
	kindItems byte = iota
	kindCursor
	kindError
	kindLastPart // of a snapshot
	kindPart
	kindWithdrawn // a frame with the DID of a snapshot whose last part will not come

	headBytes = 5
	// maxFrameBytes is more than a page with the largest records.
	maxFrameBytes = 64 << 20
)

var errBadFrame = errors.New("the node's answer is not an export")

// Frame is some snapshots, or parts of them. It is read in place.
type Frame struct{ data []byte }

var spareFrames = sync.Pool{New: func() any { return new(Frame) }}

// Recycle lets a later frame use its memory.
func (f *Frame) Recycle() { spareFrames.Put(f) }

func (f *Frame) kind() byte { return f.data[0] }

func newFrame(kind byte, text string) *Frame {
	f := spareFrames.Get().(*Frame)
	f.data = append(append(f.data[:0], kind, 0, 0, 0, 0), text...)
	return f
}

func itemsFrame(items []changelog.Item, firstSeen bool) (f *Frame, err error) {
	f = newFrame(kindItems, "")
	for _, item := range items {
		kind := kindLastPart
		if item.More {
			kind = kindPart
		}
		if !firstSeen {
			if item.Data, err = changelog.WithoutFirstSeen(item.Data); err != nil {
				return nil, err
			}
		}
		f.data = append(binary.BigEndian.AppendUint32(append(f.data, kind), uint32(len(item.Data))), item.Data...)
	}
	return f, nil
}

// sealed returns the frame's bytes, with their length.
func (f *Frame) sealed() []byte {
	binary.BigEndian.PutUint32(f.data[1:], uint32(len(f.data)-headBytes))
	return f.data
}

// readFrame returns the next frame, or else the cursor with which the export ends.
func readFrame(r io.Reader) (_ *Frame, cursor string, err error) {
	f := newFrame(kindItems, "")
	_, err = io.ReadFull(r, f.data)
	if size := int(binary.BigEndian.Uint32(f.data[1:])); size > maxFrameBytes || f.kind() > kindError && f.kind() != kindWithdrawn {
		return nil, "", errBadFrame
	} else if err == nil {
		f.data = slices.Grow(f.data, size)[:headBytes+size]
		_, err = io.ReadFull(r, f.data[headBytes:])
	}
	switch rest := f.data[headBytes:]; {
	case err != nil:
		return nil, "", fmt.Errorf("the node's answer broke off: %w", err)
	case f.kind() == kindError:
		return nil, "", fmt.Errorf("the node gave up: %q", rest)
	case f.kind() == kindCursor:
		return nil, string(rest), nil
	}
	return f, "", nil
}

// EachItem calls fn for each item, which aliases the frame.
func (f *Frame) EachItem(fn func(changelog.Item) error) error {
	for rest := f.data[headBytes:]; len(rest) > 0; {
		if len(rest) < headBytes || int(binary.BigEndian.Uint32(rest[1:])) > len(rest)-headBytes {
			return errBadFrame
		}
		end := headBytes + int(binary.BigEndian.Uint32(rest[1:]))
		if err := fn(changelog.Item{Data: rest[headBytes:end], More: rest[0] == kindPart}); err != nil {
			return err
		}
		rest = rest[end:]
	}
	return nil
}

// openEnd returns the DID of the snapshot that the frame ends inside of, or "", and where its parts begin.
func (f *Frame) openEnd() (start int, did string, err error) {
	var last changelog.Item
	start = headBytes
	end := start
	err = f.EachItem(func(item changelog.Item) error {
		if last, end = item, end+headBytes+len(item.Data); !item.More {
			start = end
		}
		return nil
	})
	if err != nil || !last.More {
		return start, "", err
	}
	part, err := changelog.DecodePart(last.Data)
	return start, part.DID, err
}

// firstDID returns that of the frame's first item, or "".
func (f *Frame) firstDID() (did string, err error) {
	err = f.EachItem(func(item changelog.Item) (err error) {
		if did == "" {
			var part changelog.Part
			part, err = changelog.DecodePart(item.Data)
			did = part.DID
		}
		return err
	})
	return did, err
}
