package store

import (
	"bytes"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/version"
)

// VersionIn returns the cluster version that a program needs for a batch's rows, by their own looks and by the header.
// Tests of mixed programs judge by it, so teach it each kind of row that is newer than version.Oldest.
func (s Shard) VersionIn(batch []byte) int {
	header, _ := s.HeaderIn(batch)
	if header.Owed != (Owed{}) {
		return max(header.Format, version.Eighth)
	}
	return max(header.Format, versionOfBulkIn(batch), s.versionOfStatesIn(batch), s.versionOfChecksIn(batch), s.versionOfAppsIn(batch))
}

func (s Shard) versionOfAppsIn(batch []byte) (needed int) {
	must(kv.EachRow(batch, func(r kv.Row) {
		var a App
		if bytes.HasPrefix(r.Key, s.Key(kv.TagAppInfo)) && cbor.Unmarshal(r.Value, &a) == nil && len(a.Collections) > 0 {
			needed = version.Eighth
		}
	}))
	return needed
}

func versionOfBulkIn(batch []byte) (needed int) {
	must(kv.EachRow(batch, func(r kv.Row) {
		if _, ok := bulk.RefOf(r.Key, r.Value); ok || isPackedPage(r) {
			needed = version.Eighth
		}
	}))
	return needed
}

// isPackedPage knows a stage's or a merged layer's by the mark of its first block, in the bits that are zero in older ones.
func isPackedPage(r kv.Row) bool {
	const partAt, markAt = 3 + 8, 3
	return len(r.Key) > partAt && (r.Key[2] == kv.TagStage || r.Key[2] == kv.TagMerged) && r.Key[partAt] == 'b' && len(r.Value) > markAt && r.Value[0] == 1 && r.Value[markAt]&0x1f != 0
}
