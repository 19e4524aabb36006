package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFiltersEndWithTheLatest(t *testing.T) {
	require.Equal(t, Only(0), Only(0).With(0))
	require.Equal(t, []uint8{0, 200}, Only(0).With(200).Numbers())
	require.Equal(t, []uint8{1, 200, 0}, Only(0).With(1).With(200).With(0).Numbers())
}

func TestARepoThatLacksRecordsIsFetchedAsBackfill(t *testing.T) {
	g := loadedRig(t)
	g.do(func() { g.Refiltered(g.Filters.With(1)) })
	class, wanted := g.Wanted()
	require.True(t, wanted)
	require.Equal(t, Backfill, class)
	require.NoError(t, g.Admit(g.w, Attempt{Epoch: g.Epoch}, g.truth.head().head), "the held revision will do")

	require.True(t, g.begin())
	g.deliver(g.frames(1)...)
	g.told() // Or the export would be older than the copy.
	g.end(true)
	g.told("commit 1")

	g.deliver(g.frames(1)...)
	g.told("commit 2")
	_, wanted = g.Wanted()
	require.False(t, wanted, "a commit does not end the backoff")

	g.deliver(g.frames(2)[1])
	g.pass(2 * time.Second)
	class, wanted = g.Wanted()
	require.True(t, wanted)
	require.Equal(t, Repair, class, "a gap is urgent")
}
