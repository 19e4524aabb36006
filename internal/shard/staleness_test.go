package shard

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAFastClockAgesNoCommitBeforeAServerHasGivenTheDate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(30 * 365 * 24 * time.Hour)
		l, rev := &Leader{env: new(Env), clock: shardClock{at: time.Now()}}, atp.Rev(time.Now().UnixMicro()<<10)
		l.env.Wall.Machine = func() time.Time { return time.Now().Add(2 * time.Minute) }
		require.Zero(t, l.madeAt(rev))
		l.env.Wall.Observe("relay", http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}})
		require.WithinDuration(t, time.Now(), l.madeAt(rev), time.Second)
	})
}
