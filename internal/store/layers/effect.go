package layers

import (
	"hash/maphash"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/codec"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// effect is what one write may change of all that [Moments] remembers.
type effect struct {
	shard      store.Shard
	outline    bool
	open       bool     // the open layer
	counters   []uint64 // by counterHash
	stages     []Layer  // published, with counters of their own
	everything bool     // any counter
}

var counterSeed = maphash.MakeSeed()

// counterHash leaves out the app, whose ID differs among the shards.
func counterHash(name []byte) uint64 { return maphash.Bytes(counterSeed, name) }

func (t *effect) read(batch []byte) {
	for r := batchrepr.Read(batch); ; {
		kind, k, value, ok, err := r.Next()
		if must(err); !ok {
			return
		}
		switch k[2] {
		case kv.TagOpened:
			if t.open = true; kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindMerge {
				t.everything = t.everything || bundleNumber(k[3+8:]) == 0 || eachBundled(value, t.noteRow) != nil
			}
		case kv.TagLayers:
			if t.outline = true; kind == pebble.InternalKeyKindSet && k[3] == listPublished {
				t.notePublished(value)
			}
		case kv.TagAppInfo:
			t.outline = true
		case kv.TagApp, kv.TagOldPublished:
			t.everything = true
		}
	}
}

func (t *effect) noteRow(r *kv.Row) {
	if _, rest := splitApp(r.Key); appKind(r.Key) == kindCounter {
		t.counters = append(t.counters, counterHash(rest[1:]))
	}
}

// notePublished passes over a layer that is closed as it lies, whose rows have been seen.
func (t *effect) notePublished(value []byte) {
	var l Layer
	if codeLayer(&codec.Codec{In: value}, &l); l.inBlocks() {
		t.stages = append(t.stages, l)
	}
}
