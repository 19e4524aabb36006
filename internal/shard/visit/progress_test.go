package visit

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestProgressRisesInASmallShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{})
		for i := range 200 {
			shard.Edit(fmt.Sprint("did:plc:", i), func(changelog.Update, *actor.State) {})
		}
		var heard []uint32
		var turn atomic.Int64
		began := time.Now()
		_, err := Pass{
			Wanted: func() bool { return true },
			Due:    func(*actor.State) bool { return true },
			Do: func(string) string {
				time.Sleep(time.Until(began.Add(time.Duration(turn.Add(1)) * time.Second)))
				return ""
			},
			Progress: func(at Place) error { heard = append(heard, at.Scanned); return nil },
		}.Run(t.Context(), shard.View)
		require.NoError(t, err)
		require.Greater(t, len(heard), 10)
		require.IsIncreasing(t, heard)
		require.Greater(t, heard[len(heard)-1], uint32(150))
	})
}
