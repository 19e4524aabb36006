package store

import (
	"bytes"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// LabelKey returns what starts one kind of the rows that package labels lays out.
func (s Shard) LabelKey(kind byte) kv.Key { return s.Key(kv.TagLabels).Tag(kind) }

// isSixthLabelRow knows a label under its record's version, a place with a mark, and the notes of whose labels were dropped.
func (s Shard) isSixthLabelRow(k, value []byte) bool {
	if rest, ok := bytes.CutPrefix(k, s.LabelKey('l')); ok {
		return bytes.Count(rest, []byte{0}) > 2
	} else if bytes.HasPrefix(k, s.LabelKey('q')) {
		return true
	}
	return bytes.HasPrefix(k, s.LabelKey('p')) && bytes.Contains(value, []byte("\x64Mark\x1b")) || bytes.HasPrefix(k, s.LabelKey('d')) && len(value) > 0
}
