// Package dagcbor reads and writes single DAG-CBOR items in place.
//
// A general decoder builds values, which costs more than hashing and checking a whole commit.
// The structures that we read have fixed layouts, so callers walk them item by item and get
// slices of the input. Nothing here allocates or recurses, whatever the input claims.
package dagcbor

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/x448/float16"
)

// Major is an item's type.
type Major byte

// The major types.
const (
	Uint Major = iota
	NegInt
	Bytes
	Text
	Array
	Map
	Tag
	Simple
)

// The items of type Simple, floats aside, that the data model allows.
const (
	False = 0xf4
	True  = 0xf5
	Null  = 0xf6
)

// The heads of floats.
const (
	float16Head = 0xf9
	float32Head = 0xfa
	float64Head = 0xfb
)

// LinkTag starts every link.
const LinkTag = "\xd8\x2a"

// LinkPrefix comes before the 36 bytes of a CID: tag 42, a byte string of 37, and a zero.
const LinkPrefix = LinkTag + "\x58\x25\x00"

// Reasons for a Reader to stop.
var (
	ErrShort = errors.New("CBOR ends early")
	ErrForm  = errors.New("CBOR is not in its one legal form")
	ErrType  = errors.New("CBOR item has the wrong type")
)

// Reader reads items from a slice. The first error sticks: after it every read returns a zero
// value, so a caller may read a whole structure and ask Err once.
type Reader struct {
	data []byte
	pos  int
	err  error
}

// NewReader returns a reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Pos returns the number of bytes read.
func (r *Reader) Pos() int { return r.pos }

// Rest returns the unread bytes.
func (r *Reader) Rest() []byte { return r.data[r.pos:] }

// Fail stops the reader, unless it has stopped already.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
	r.pos = len(r.data)
}

// End returns the first error, counting unread bytes as one.
func (r *Reader) End() error {
	if r.pos != len(r.data) {
		r.Fail(ErrForm)
	}
	return r.err
}

// Head reads an item's type and argument. A length that it returns fits the remaining input.
// A float is Simple, with its bits as the argument.
func (r *Reader) Head() (Major, uint64) {
	rest := r.Rest()
	if len(rest) == 0 {
		r.Fail(ErrShort)
		return Simple, 0
	}
	major, n, size := Major(rest[0]>>5), uint64(rest[0]&31), 0
	if n >= 24 {
		if n > 27 {
			r.Fail(ErrForm)
			return Simple, 0
		}
		least := [4]uint64{24, 1 << 8, 1 << 16, 1 << 32}[n-24]
		if size = 1 << (n - 24); len(rest) <= size {
			r.Fail(ErrShort)
			return Simple, 0
		}
		n = 0
		for _, b := range rest[1 : 1+size] {
			n = n<<8 | uint64(b)
		}
		if n < least && major != Simple {
			r.Fail(ErrForm)
			return Simple, 0
		}
	}
	r.pos += 1 + size
	if major >= Bytes && major <= Map && n > uint64(len(r.data)-r.pos) {
		r.Fail(ErrShort)
		return Simple, 0
	}
	return major, n
}

// Len reads the head of a string, array or map.
func (r *Reader) Len(want Major) int {
	major, n := r.Head()
	if major != want {
		r.Fail(ErrType)
		return 0
	}
	return int(n)
}

// Take returns the n bytes of a string whose head was just read.
func (r *Reader) Take(n int) []byte {
	r.pos += n
	return r.data[r.pos-n : r.pos : r.pos]
}

// Text reads a text string, without checking its UTF-8.
func (r *Reader) Text() []byte {
	// Nearly all text is under 256 bytes, and is read here without the general head.
	if rest := r.Rest(); len(rest) > 1 {
		if n := int(rest[0] - byte(Text)<<5); n < 24 && n < len(rest) {
			r.pos += 1 + n
			return rest[1 : 1+n : 1+n]
		} else if size := int(rest[1]); n == 24 && size >= 24 && size+2 <= len(rest) {
			r.pos += 2 + size
			return rest[2 : 2+size : 2+size]
		}
	}
	return r.Take(r.Len(Text))
}

// Bytes reads a byte string.
func (r *Reader) Bytes() []byte { return r.Take(r.Len(Bytes)) }

// Int reads an integer.
func (r *Reader) Int() int64 {
	switch major, n := r.Head(); {
	case major == Uint && n <= math.MaxInt64:
		return int64(n)
	case major == NegInt && n <= math.MaxInt64:
		return -1 - int64(n)
	}
	r.Fail(ErrType)
	return 0
}

// AtFloat reports whether a float is next.
func (r *Reader) AtFloat() bool {
	rest := r.Rest()
	return len(rest) > 0 && rest[0] >= float16Head && rest[0] <= float64Head
}

// Float reads a float. DRISL writes 64 bits, but many encoders choose the shortest exact form.
func (r *Reader) Float() float64 {
	if !r.AtFloat() {
		r.Fail(ErrType)
		return 0
	}
	head := r.data[r.pos]
	switch _, bits := r.Head(); head {
	case float16Head:
		return float64(float16.Frombits(uint16(bits)).Float32())
	case float32Head:
		return float64(math.Float32frombits(uint32(bits)))
	default:
		return math.Float64frombits(bits)
	}
}

// Bool reads true or false.
func (r *Reader) Bool() bool {
	if r.Accept("\xf5") {
		return true
	}
	r.Expect("\xf4")
	return false
}

// Null reads a null if one is next.
func (r *Reader) Null() bool { return r.Accept("\xf6") }

// Link reads a link of 36 bytes and returns a pointer into the input.
func (r *Reader) Link() *[36]byte {
	if !r.Accept(LinkPrefix) {
		r.Fail(ErrType)
		return nil
	}
	if len(r.Rest()) < 36 {
		r.Fail(ErrShort)
		return nil
	}
	return (*[36]byte)(r.Take(36))
}

// LinkOrNull is Link, but returns nil for a null.
func (r *Reader) LinkOrNull() *[36]byte {
	if r.Null() {
		return nil
	}
	return r.Link()
}

// Accept reads these exact bytes if they are next.
func (r *Reader) Accept(encoded string) bool {
	if end := r.pos + len(encoded); end <= len(r.data) && string(r.data[r.pos:end]) == encoded {
		r.pos = end
		return true
	}
	return false
}

// Expect reads these exact bytes.
func (r *Reader) Expect(encoded string) {
	if !r.Accept(encoded) {
		r.Fail(ErrType)
	}
}

// Skip passes over one item, however deep, and returns its encoding.
func (r *Reader) Skip() []byte {
	start := r.pos
	for pending := uint64(1); pending > 0; pending-- {
		switch major, n := r.Head(); major {
		case Bytes, Text:
			r.pos += int(n)
		case Array:
			pending += n
		case Map:
			pending += 2 * n
		case Tag:
			pending++
		}
		if r.err != nil {
			return nil
		}
	}
	return r.data[start:r.pos:r.pos]
}

// KeyFollows reports whether a map's key may come after another: shorter ones come first.
func KeyFollows(key, last []byte) bool {
	return len(key) > len(last) || len(key) == len(last) && string(key) > string(last)
}

// AppendHead appends an item's type and argument in the shortest form.
func AppendHead(dst []byte, major Major, n uint64) []byte {
	first := byte(major) << 5
	switch {
	case n < 24:
		return append(dst, first|byte(n))
	case n <= math.MaxUint8:
		return append(dst, first|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(dst, first|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(dst, first|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(dst, first|27), n)
}

// AppendLink appends a link, or null for nil.
func AppendLink(dst []byte, cid *[36]byte) []byte {
	if cid == nil {
		return append(dst, Null)
	}
	return append(append(dst, LinkPrefix...), cid[:]...)
}
