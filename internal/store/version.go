package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pack"
	"github.com/larkfeed/atmirror/internal/version"
)

// VersionIn returns the cluster version that a program needs for a batch's rows, by their own looks and by the header.
// Tests of mixed programs judge by it, so teach it each new version.
func (s Shard) VersionIn(batch []byte) int {
	header, _ := s.HeaderIn(batch)
	needed, packs := header.Format, s.Key(kv.TagPack)
	for r := batchrepr.Read(batch); ; {
		kind, k, value, more, _ := r.Next()
		if !more {
			return needed
		} else if kind == pebble.InternalKeyKindSet && bytes.HasPrefix(k, packs) {
			needed = max(needed, pack.Version(value))
		} else if kind == pebble.InternalKeyKindSet && bytes.HasPrefix(k, s.Key(kv.TagRow)) && (hasSum(value) || bytes.HasPrefix(value, []byte{escapedZero})) {
			needed = max(needed, version.Sixth)
		} else if kind == pebble.InternalKeyKindSet && s.isSixthLabelRow(k, value) {
			needed = max(needed, version.Sixth)
		} else if kind == pebble.InternalKeyKindSet && (bytes.HasPrefix(k, s.Key(kv.TagOrder)) || bytes.HasPrefix(k, s.Key(kv.TagSeal))) {
			needed = max(needed, version.Sixth)
		} else if kind == pebble.InternalKeyKindSet && bytes.HasPrefix(k, s.Key(kv.TagState)) && isSixthState(value) {
			needed = max(needed, version.Sixth)
		}
	}
}

func isSixthState(value []byte) bool {
	var s actor.State
	err := DecodeState(value, &s)
	fitted := s
	fitted.FitVersion5()
	return err == nil && fitted != s
}
