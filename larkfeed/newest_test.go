package larkfeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
)

func TestASlowMachineTakesNoNewKeyForOneFromTheFuture(t *testing.T) {
	agreed := time.Now().Add(10 * time.Minute)
	entries, _, err := datedList{
		now: agreed,
		scan: func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
			require.Empty(t, r.To, "the newest is left for the end")
			return []atmirror.IndexEntry{{}}, nil, nil
		},
		tidOf: func(atmirror.IndexEntry) uint64 { return uint64(agreed.UnixMicro()) << 10 },
	}.page(nil, 1)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
