package backup

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/clock"
)

func TestServersWhoseDatesAreAheadExpireNoBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Hour
		now, s := time.Now(), &Source{wall: new(clock.Wall), schedule: Schedule{Every: day, Keep: 14 * day}}
		for _, server := range []string{"directory", "relay"} {
			s.wall.Observe(server, http.Header{"Date": {now.Add(30 * day).UTC().Format(http.TimeFormat)}})
			require.WithinDuration(t, now.Add(-14*day), s.expiredBefore(now), 0)
			require.WithinDuration(t, now, s.date(), 0, "a backup of a later date would keep erased accounts too long")
		}
	})
}
