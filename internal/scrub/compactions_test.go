package scrub

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompactionsThatKeepMeetingDamageAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sv := &Service{cfg: Config{Reports: NewReports()}}
		for range 2 {
			for range stuckAfter/time.Second + 1 {
				require.Empty(t, sv.Stats().Damage)
				time.Sleep(time.Second)
				sv.cfg.Reports.AddCompaction(errors.New("a bad block"))
			}
			require.Equal(t, []string{"its compactions keep failing: a bad block"}, sv.Stats().Damage)
			time.Sleep(failuresEnd + time.Second)
		}
	})
}
