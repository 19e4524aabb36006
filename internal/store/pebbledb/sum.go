package pebbledb

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/codec"
)

// SumMerger adds up signed varints, so that a counter changes without a read.
var SumMerger = &pebble.Merger{
	Name: "atmirror.sum",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		s := sum(codec.Varint(value))
		return &s, nil
	},
}

type sum int64

func (s *sum) MergeNewer(value []byte) error { *s += sum(codec.Varint(value)); return nil }

func (s *sum) MergeOlder(value []byte) error { return s.MergeNewer(value) }

func (s *sum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendVarint(nil, int64(*s)), nil, nil
}
