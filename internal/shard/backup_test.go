package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestABackupWaitsOnlyForThePurgesFromBeforeIt(t *testing.T) {
	var log store.ChangeLog
	earlier := changelog.Tick(&log, time.Now().Add(-time.Hour))
	later := changelog.Tick(&log, time.Now().Add(-time.Second))
	require.GreaterOrEqual(t, positionAgo(log, time.Minute), earlier)
	require.Less(t, positionAgo(log, time.Minute), later)

	misdated := changelog.Tick(&log, time.Now().Add(time.Hour))
	require.GreaterOrEqual(t, positionAgo(log, time.Minute), misdated)
}
