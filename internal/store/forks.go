package store

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// KeptForks is how many a shard remembers. A timeline's row is the one with its remainder by that.
const KeptForks = 4096

// Fork says how the change log stood when it left a timeline.
type Fork struct {
	_           struct{} `cbor:",toarray"`
	Timeline    uint32
	Head, Named uint64
}

func (s Shard) fork(timeline uint32) kv.Key { return s.Key(kv.TagFork).U32(timeline % KeptForks) }

// PutFork writes one.
func (w *Writes) PutFork(f Fork) { w.setCBOR(w.Shard.fork(f.Timeline), f) }

// Fork returns the zero Fork unless the timeline is among the log's past ones.
func (v View) Fork(timeline uint32) (f Fork, err error) {
	if _, err = v.Get(v.Shard.fork(timeline), func(value []byte) error { return cbor.Unmarshal(value, &f) }); f.Timeline != timeline {
		return Fork{}, err
	}
	return f, err
}
