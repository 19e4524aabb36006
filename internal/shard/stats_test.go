package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAListingWaitsForAStreamHoweverFarBehind(t *testing.T) {
	var e Env
	now := time.Now()
	rev := func(ago time.Duration) atp.Rev { return atp.Rev(now.Add(-ago).UnixMicro() << 10) }
	e.sawEvent("", rev(time.Hour), now)
	require.True(t, e.streamBefore("", rev(30*time.Minute)))
	require.False(t, e.streamBefore("", rev(2*time.Hour)), "the stream has passed it")
	require.False(t, e.streamBefore("", rev(-time.Hour)), "its host's clock is wrong")
	e.sawEvent("", rev(time.Hour), now.Add(-time.Minute))
	require.False(t, e.streamBefore("", rev(30*time.Minute)), "the stream is quiet")
}

func TestAPausedNodeDoesNotTakeItsStreamForQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e Env
		listed := atp.RevAt(time.Now(), 0)
		e.sawEvent("", atp.RevAt(time.Now().Add(-10*time.Second), 0), time.Now())
		require.True(t, e.streamBefore("", listed))
		time.Sleep(30 * time.Second)
		require.True(t, e.streamBefore("", listed), "BROKEN: commits that wait at the relay would be fetched")
		for range 15 {
			time.Sleep(time.Second)
			e.streamBefore("", listed)
		}
		require.False(t, e.streamBefore("", listed), "the stream is quiet")
	})
}

func TestAListingWaitsForTheLateSourceOfSeveral(t *testing.T) {
	e, now := Env{Sources: make([]Source, 2)}, time.Now()
	rev := func(ago time.Duration) atp.Rev { return atp.Rev(now.Add(-ago).UnixMicro() << 10) }
	e.sawEvent("late", rev(time.Hour), now)
	e.sawEvent("timely", rev(0), now)
	require.False(t, e.streamBefore("", rev(time.Minute)))
	require.True(t, e.streamBefore("late", rev(time.Minute)))
	require.False(t, e.streamBefore("timely", rev(time.Minute)))
	require.False(t, e.streamBefore("unheard", rev(time.Minute)))
}

func TestCountersAreComparedOnlyWithTheirOwnHosts(t *testing.T) {
	for sources := 1; sources <= 2; sources++ {
		e, now := Env{Sources: make([]Source, sources)}, time.Now()
		dated := atp.Rev(now.UnixMicro() << 10)
		e.sawEvent("counting", 5000<<10, now)
		require.False(t, e.streamBefore("counting", 4999<<10), "the stream has passed it")
		require.True(t, e.streamBefore("counting", 5001<<10))
		require.False(t, e.streamBefore("other", dated), "a counter says nothing of the stream's age")
	}
}
