package store

import (
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/atp"
)

// codec reads or writes a row field by field, so that one list of the fields
// serves both ways. Fields past the end of a row read as zero: a later format
// may add fields at the end without a migration.
type codec struct {
	in, out         []byte
	writing, failed bool
}

func (c *codec) readUint() uint64 {
	n, size := binary.Uvarint(c.in)
	if size <= 0 {
		c.failed, c.in = c.failed || len(c.in) > 0, nil
		return 0
	}
	c.in = c.in[size:]
	return n
}

func (c *codec) readBytes() []byte { return c.read(c.readUint()) }

func (c *codec) read(n uint64) (b []byte) {
	if n > uint64(len(c.in)) {
		c.failed, c.in = true, nil
		return nil
	}
	b, c.in = c.in[:n], c.in[n:]
	return b
}

func numbers[T ~uint8 | ~uint32 | ~uint64 | ~int64](c *codec, fields ...*T) {
	for _, f := range fields {
		if c.writing {
			c.out = binary.AppendUvarint(c.out, uint64(*f))
		} else {
			*f = T(c.readUint())
		}
	}
}

func texts[T ~string](c *codec, fields ...*T) {
	for _, f := range fields {
		if c.writing {
			c.out = append(binary.AppendUvarint(c.out, uint64(len(*f))), *f...)
		} else {
			*f = T(c.readBytes())
		}
	}
}

func flags(c *codec, fields ...*bool) {
	var bits uint64
	for i, f := range fields {
		if *f {
			bits |= 1 << i
		}
	}
	numbers(c, &bits)
	for i, f := range fields {
		if !c.writing {
			*f = bits&(1<<i) != 0
		}
	}
}

func link(c *codec, f *atp.CID) {
	switch {
	case !c.writing:
		copy(f[:], c.readBytes())
	case f.IsZero():
		c.out = append(c.out, 0)
	default:
		c.out = append(append(c.out, byte(len(f))), f[:]...)
	}
}
