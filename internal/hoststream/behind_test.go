package hoststream

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestTheMirrorsOwnDelaysOpenNoStream(t *testing.T) {
	const name, lasts = "ws://1", 30 * time.Second
	for what, c := range map[string]struct {
		behind, stopped bool
		streams         int
	}{"the relays drop the host": {streams: 1}, "the node that has its repos is behind": {behind: true}, "this node is stopped": {stopped: true}} {
		synctest.Test(t, func(t *testing.T) {
			never := func() bool { return false }
			d := newDecider(New(Config{
				Hosts: &crowd{dialled: map[int64]time.Time{}}, Sightings: new(Sightings), ShardOf: func(string) int { return 0 }, Sockets: 2,
				RelaysDown: never, Stalled: never, Date: time.Now, Logger: slog.New(slog.DiscardHandler),
			}))
			d.owners[0] = &owner{Shard: blankShard{}, ctx: t.Context()}
			opened := map[*stream]bool{}
			pass := func(span time.Duration, report func() Report) {
				for range span / tick {
					time.Sleep(tick)
					d.hear(report(), time.Now())
					if d.decide(t.Context(), time.Now()); d.streams[name] != nil {
						opened[d.streams[name]] = true
					}
				}
			}
			pass(lasts, func() Report { return Report{Relayed: map[string]Count{name: {5, atp.RevAt(time.Now(), 0)}}} })
			if c.stopped {
				time.Sleep(lasts)
			}
			pass(map[bool]time.Duration{true: 2 * tick, false: lasts}[c.stopped], func() Report { return Report{Behind: c.behind} })
			assert.Len(t, opened, c.streams, what)
		})
	}
}
