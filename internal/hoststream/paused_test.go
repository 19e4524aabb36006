package hoststream

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAStreamOutlastsTheRelaysReturnOnlyIfItHasLedThem(t *testing.T) {
	for lead, want := range map[time.Duration]time.Duration{tick: tick, 2 * time.Second: endAfter} {
		synctest.Test(t, func(t *testing.T) {
			const name = "ws://1"
			d := newDecider(New(Config{Hosts: new(crowd), ShardOf: func(string) int { return 0 }, Date: time.Now, Logger: slog.New(slog.DiscardHandler)}))
			st := newStream(d.Service, candidate{name: name, owner: &owner{ctx: t.Context()}}, Saved{})
			d.streams[name], st.stop = st, func() {}
			returns := time.Now().Add(lead)
			for len(d.streams) > 0 && time.Since(returns) < time.Minute {
				time.Sleep(tick)
				now, rev := time.Now(), atp.RevAt(time.Now(), 0)
				if st.update(func(s *state) { s.listening, s.Newest = false, rev }); now.After(returns) {
					d.hear(Report{Relayed: map[string]Count{name: {1, rev}}}, now)
				}
				d.tend(st, now)
			}
			require.Equal(t, want, time.Since(returns))
		})
	}
}
