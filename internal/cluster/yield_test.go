package cluster

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/replica"
)

func TestAShardWaitsOnlyBrieflyForADownNodeWithNewerApps(t *testing.T) {
	const never = time.Hour
	for name, tt := range map[string]struct {
		up, able, within time.Duration
		passed           bool
	}{
		"lost":           {never, never, 3 * time.Second, false}, // The rest of the five seconds is for the election.
		"restarted":      {time.Second, time.Second, 2 * time.Second, true},
		"catching up":    {time.Second, 6 * time.Second, 7 * time.Second, true},
		"unable to lead": {0, never, 9 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			heirs := func() []replica.Progress { return []replica.Progress{{Node: 2, Live: time.Since(began) >= tt.up}} }
			require.Equal(t, tt.passed, passLead(t.Context(), heirs, func(uint64) error {
				if time.Since(began) < tt.able {
					return errors.New("it is behind")
				}
				return nil
			}), name)
			require.Less(t, time.Since(began), tt.within, name)
		})
	}
}
