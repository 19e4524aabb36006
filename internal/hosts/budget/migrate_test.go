package budget

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestLimitsThatFormat3FoundByTrialAreKept(t *testing.T) {
	type row = map[int]any
	for name, old := range map[string]row{
		"hidden":     {1: true, 2: []row{{1: 3000, 3: 5 * time.Minute}, {1: 6000, 3: 5 * time.Minute}, {}}, 3: 3000, 4: 5 * time.Minute},
		"overstated": {2: []row{{1: 200, 2: 100, 3: 10 * time.Second}, {}, {}}},
		"unstated":   {2: []row{{4: 10.0, 5: 10.3, 6: time.Second}, {}, {}}},
	} {
		data, err := cbor.Marshal(old)
		require.NoError(t, err)
		var saved Saved
		require.NoError(t, cbor.Unmarshal(data, &saved))
		h := New(0, false)
		h.Restore(time.Hour, saved)
		require.InDelta(t, 9.8, h.Rate(Repo), 0.01, name)
	}
}
