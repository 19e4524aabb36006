package pack

import (
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// A pack in rows is the layout up to version 4. It starts with the bits that were lifted out of its
// records, after their length. Its text has each record's path, and its stored form without those.

type rowReader struct {
	packText
	bits codec.Codec
}

func (r *rowReader) open(pack []byte) (size int, err error) {
	in := codec.Codec{In: pack}
	r.bits = codec.Codec{In: in.ReadBytes()}
	err = r.decompress(in.In)
	return len(r.raw) + len(r.bits.In)/5*8, err
}

func (r *rowReader) Failed() bool { return r.text.Failed || r.bits.Failed }

func (r *rowReader) Next() ([]byte, bool) {
	if len(r.text.In) == 0 {
		return nil, false
	}
	r.readPath()
	return r.path, !r.Failed()
}
