package firehose

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

func TestOnlyANodeWithABetterLinkOutrunsTheReader(t *testing.T) {
	// The stream is about twice as much.
	narrow := func() *rate.Limiter { return rate.NewLimiter(100<<10, 2<<10) }
	wide := func() *rate.Limiter { return rate.NewLimiter(rate.Inf, 2<<10) }
	relays := narrow()
	for name, c := range map[string]struct {
		reader, other *rate.Limiter
		want          bool
	}{
		"the reader's link is narrow":      {narrow(), wide(), true},
		"both links are narrow":            {narrow(), narrow(), false},
		"the relay's link is narrow":       {relays, relays, false},
		"the reader has all that there is": {wide(), wide(), false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
				ctx, cancel := context.WithCancel(t.Context())
				defer time.Sleep(time.Minute)
				defer cancel()
				machines := memnet.New(memnet.Config{Delay: time.Millisecond})
				network, err := sim.Start(ctx, sim.Config{
					Repos: sim.ReposConfig{Count: 10, Active: 10, ActiveRecords: 10}, Listen: machines.Process(0).Listen,
					Traffic: []sim.Phase{{Rate: 150, For: sim.Duration(time.Minute)}},
				})
				require.NoError(t, err)
				defer network.Close()
				reader := StartRouter(ctx, RouterConfig{
					Config: Config{
						URL: network.RelayURL(), Shards: 1, ShardOf: func([]byte) int { return 0 },
						Net: testenv.Narrow{Network: machines.Process(1), To: network.RelayURL(), Limiter: c.reader},
					},
					Role: func() Role { return Reader },
				})
				other := &Router{cfg: reader.cfg, time: defaultTiming}
				other.cfg.Net = testenv.Narrow{Network: machines.Process(2), To: network.RelayURL(), Limiter: c.other}
				go func() { _ = network.Play(ctx) }()
				time.Sleep(3 * time.Second)
				var theirs float64
				require.Equal(t, c.want, reader.Outrun(ctx, func(after atp.Seq) float64 {
					theirs = other.Try(ctx, after)
					return theirs
				}))
				require.Positive(t, theirs)
			})
		})
	}
}
