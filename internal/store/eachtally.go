package store

import (
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// EachTally visits the number of repos of each host in each condition.
func (v View) EachTally(fn func(host []byte, t Tally, repos int64)) error {
	return v.ScanValues(v.Shard.Key(kv.TagTally), nil, func(rest, value []byte) error {
		fn(rest[:len(rest)-2], Tally(rest[len(rest)-1]), codec.Varint(value))
		return nil
	})
}
