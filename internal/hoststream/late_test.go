package hoststream

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestAHostThatTheRelaysBringLateIsReadDirectly(t *testing.T) {
	const name, lasts = "ws://1", 5 * time.Minute
	none := func(time.Duration) time.Duration { return 0 }
	swelling := func(at time.Duration) time.Duration { return max(0, min(at, 4*time.Minute-at)/5) }
	for what, c := range map[string]struct {
		delay, othersDelay func(at time.Duration) time.Duration
		slowClock          time.Duration
		streams            int
	}{
		"throttled":                {swelling, none, 0, 1},
		"a slow clock":             {none, none, time.Minute, 1},
		"both":                     {swelling, none, time.Minute, 2},
		"the whole mirror is late": {swelling, swelling, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			never := func() bool { return false }
			d := newDecider(New(Config{
				Hosts: &crowd{dialled: map[int64]time.Time{}}, Sightings: new(Sightings), ShardOf: func(string) int { return 0 }, Sockets: 2,
				RelaysDown: never, Stalled: never, Date: time.Now, Logger: slog.New(slog.DiscardHandler),
			}))
			d.owners[0] = &owner{Shard: blankShard{}, ctx: t.Context()}
			opened := map[*stream]bool{}
			for at := time.Duration(0); at < lasts; at += tick {
				time.Sleep(tick)
				now := time.Now()
				rev := func(age time.Duration) atp.Rev { return atp.RevAt(now.Add(-age), 0) }
				d.hear(Report{Relayed: map[string]Count{name: {1, rev(c.slowClock + c.delay(at))}, "ws://2": {1, rev(c.othersDelay(at))}}}, now)
				d.decide(t.Context(), now)
				if st := d.streams[name]; st != nil {
					opened[st] = true
					st.update(func(s *state) { s.replaying, s.Newest, s.newsAt = false, rev(c.slowClock), now })
				} else if c.delay(at)-c.othersDelay(at) > lateAfter {
					t.Fatalf("%s: no stream at %s", what, at)
				}
			}
			assert.Len(t, opened, c.streams, what)
			assert.Empty(t, d.streams, what)
		})
	}
}
