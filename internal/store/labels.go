package store

import (
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// LabelKey returns what starts one kind of the rows that package labels lays out.
func (s Shard) LabelKey(kind byte) kv.Key { return s.Key(kv.TagLabels).Tag(kind) }
