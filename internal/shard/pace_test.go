package shard

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// The shard is one of a thousand, so each of its entries stands for as many.
func TestReposAreLookedUpAheadOfTheExportOnlyWhileItIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		perSecond      int
		lasts          time.Duration
		first, patient time.Duration // the first lookup comes between these
	}{
		"silent":          {0, 0, 0, 10 * time.Second},
		"slow":            {1, time.Hour, 0, 10 * time.Second},
		"quick":           {4, time.Hour, 3 * time.Minute, 190 * time.Second},
		"quick, and ends": {9, 30 * time.Second, 30 * time.Second, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, asked := time.Now(), &counting{at: map[string]time.Time{}}
				l, _ := leadAlone(t, mute{}, asked, func(l *Leader) { l.visits.Shards = 1000 })
				_, err := l.Listed(t.Context(), "https://host.test", []hosts.Listed{{DID: verifytest.DID(0), Active: true}})
				require.NoError(t, err)
				for seq := 1 << 20; len(asked.sofar()) == 0; time.Sleep(time.Second) {
					require.Less(t, time.Since(began), c.patient)
					if time.Since(began) >= c.lasts {
						continue
					}
					entries := make([]Exported, c.perSecond)
					for i := range entries {
						seq--
						entries[i] = Exported{DID: verifytest.DID(seq), Seq: int64(seq), Key: fmt.Append(nil, seq), Host: "https://host.test", Earlier: true}
					}
					require.NoError(t, l.Export(t.Context(), entries, true, true))
				}
				require.GreaterOrEqual(t, asked.sofar()[verifytest.DID(0)].Sub(began), c.first)
				require.Equal(t, hosts.KeysTrickle, hostPort{l}.Keys())
			})
		})
	}
}

func TestNothingWaitsForAShortExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := leadAlone(t, mute{}, directory{})
		require.Equal(t, hosts.KeysPour, hostPort{l}.Keys())
		require.NoError(t, l.Export(t.Context(), nil, false, false))
		require.Equal(t, hosts.KeysTrickle, hostPort{l}.Keys())
		require.NoError(t, l.Export(t.Context(), nil, true, false))
		require.Equal(t, hosts.KeysAreIn, hostPort{l}.Keys())
	})
}
