package store

import (
	"bytes"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2"
)

// fenceTags start a new table in every shard. The change log and the packs only grow at their ends, so tables
// that have nothing else move down the levels unread.
var fenceTags = []byte{tagChange, tagChange + 1, tagPack, tagPack + 1, tagState, tagState + 1}

// withFences is a trial. A flush must write few files, and Pebble does not say who asks, so it looks at the stack.
func withFences(policy pebble.SpanPolicyFunc) pebble.SpanPolicyFunc {
	return func(first []byte) (pebble.SpanPolicy, []byte, error) {
		p, end, err := policy(first)
		if len(first) < 3 || first[0] >= stageSpan>>8 || bytes.Contains(debug.Stack(), []byte("flush1")) {
			return p, end, err
		}
		fence := key(first[:2]).end().tag(fenceTags[0])
		for i := len(fenceTags) - 1; i >= 0 && fenceTags[i] > first[2]; i-- {
			fence = key{first[0], first[1], fenceTags[i]}
		}
		if bytes.Compare(fence, end) < 0 {
			end = fence
		}
		return p, end, err
	}
}
