// Package codec encodes the store's rows as varints and bytes.
package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/larkfeed/atmirror/internal/atp"
)

// Codec reads or writes a row field by field, so that one list of the fields
// serves both ways. Fields past the end of a row read as zero: a later format
// may add fields at the end without a migration.
type Codec struct {
	In, Out         []byte
	Writing, Failed bool
}

// ReadUint reads a varint.
func (c *Codec) ReadUint() uint64 {
	if len(c.In) > 0 && c.In[0] < 0x80 {
		n := c.In[0]
		c.In = c.In[1:]
		return uint64(n)
	} else if len(c.In) >= 8 {
		// Lengths vary too much to be predicted, so the bytes' sevens are pushed together without a branch.
		n := binary.LittleEndian.Uint64(c.In)
		if ends := ^n & 0x8080808080808080; ends != 0 {
			c.In = c.In[bits.TrailingZeros64(ends)/8+1:]
			n &= ends ^ (ends - 1)
			n = n&0x007f007f007f007f | n>>1&0x3f803f803f803f80
			n = n&0x00003fff00003fff | n>>2&0x0fffc0000fffc000
			return n&0x000000000fffffff | n>>4&0x00fffffff0000000
		}
	}
	n, size := binary.Uvarint(c.In)
	if size <= 0 {
		c.Failed, c.In = c.Failed || len(c.In) > 0, nil
		return 0
	}
	c.In = c.In[size:]
	return n
}

// ReadBytes reads bytes after their length.
func (c *Codec) ReadBytes() []byte { return c.Read(c.ReadUint()) }

// Read takes the next n bytes.
func (c *Codec) Read(n uint64) (b []byte) {
	if n > uint64(len(c.In)) {
		c.Failed, c.In = true, nil
		return nil
	}
	b, c.In = c.In[:n], c.In[n:]
	return b
}

// Numbers codes each field as a varint.
func Numbers[T ~uint8 | ~uint32 | ~uint64 | ~int64](c *Codec, fields ...*T) {
	for _, f := range fields {
		if c.Writing {
			c.Out = binary.AppendUvarint(c.Out, uint64(*f))
		} else {
			*f = T(c.ReadUint())
		}
	}
}

// Texts codes each field after its length.
func Texts[T ~string](c *Codec, fields ...*T) {
	for _, f := range fields {
		if c.Writing {
			c.Out = append(binary.AppendUvarint(c.Out, uint64(len(*f))), *f...)
		} else {
			*f = T(c.ReadBytes())
		}
	}
}

// Flags codes all fields as one number.
func Flags(c *Codec, fields ...*bool) {
	var bits uint64
	for i, f := range fields {
		if *f {
			bits |= 1 << i
		}
	}
	Numbers(c, &bits)
	for i, f := range fields {
		if !c.Writing {
			*f = bits&(1<<i) != 0
		}
	}
}

// Link codes a CID, which may be zero.
func Link(c *Codec, f *atp.CID) {
	switch {
	case !c.Writing:
		copy(f[:], c.ReadBytes())
	case f.IsZero():
		c.Out = append(c.Out, 0)
	default:
		c.Out = append(append(c.Out, byte(len(f))), f[:]...)
	}
}

// Varint reads a sum. Anything else reads as zero.
func Varint(b []byte) int64 {
	n, _ := binary.Varint(b)
	return n
}
