package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/store"
)

// fakeRelay brings a commit of each of its hosts every second, late by so much.
type fakeRelay struct {
	Tail
	hosts              []string
	ahead              time.Duration // the first host's clock
	late               time.Duration
	away, mute, behind bool
}

func (f *fakeRelay) Behind() bool  { return f.behind }
func (f *fakeRelay) Current() bool { return !f.away && !f.mute && !f.behind }
func (f *fakeRelay) Works() bool   { return !f.away }

// missRig is a leader that has only its streams.
type missRig struct {
	*Leader
	relays []*fakeRelay
}

func newMissRig(relays ...*fakeRelay) missRig {
	l := &Leader{env: new(Env), clock: startClock(time.Now(), store.Header{})}
	for i, relay := range relays {
		s := l.newStream(i, Source{Origin: string(rune('a' + i))}, new(store.Header))
		s.sub.Store(new(Tail(relay)))
		s.idle.Store(true)
		l.streams = append(l.streams, s)
	}
	g := missRig{l, relays}
	g.run(time.Minute)
	return g
}

func (g missRig) run(d time.Duration) {
	for range d / time.Second {
		time.Sleep(time.Second)
		for i, s := range g.streams {
			relay := g.relays[i]
			for n, host := range relay.hosts {
				if !relay.away && !relay.mute {
					g.env.sawCommit(host, s.bit)
					s.movedAt.Store(g.clock.now())
				}
				if relay.Current() {
					age := relay.late
					if n == 0 {
						age = max(0, age-relay.ahead)
					}
					s.lateness.note(sighting{host, time.Now(), age})
				} else if relay.behind {
					s.place.moveTo(s.placeOf(firehose.Batch{Frames: make([]firehose.Frame, 1)}, true))
				}
			}
			s.look()
		}
	}
}

// wait returns for how long a commit is awaited that a listing has just shown, up to an hour.
func (g missRig) wait(host string, rev atp.Rev, passedBy sourceSet) time.Duration {
	m, began := miss{since: g.clock.now().Add(actor.HintGrace - actor.ReorderGrace), passedBy: passedBy}, time.Now()
	for g.run(actor.HintGrace); g.streamsMayBring(m, host, rev, streamPatience) && time.Since(began) < time.Hour; {
		g.run(time.Second)
	}
	return time.Since(began)
}

func TestHowLongStreamsAreAwaited(t *testing.T) {
	const grace, endless = actor.HintGrace, time.Hour
	x, y, both := []string{"x", "x2"}, []string{"y", "y2"}, []string{"x", "y"}
	for name, c := range map[string]struct {
		relays   []fakeRelay // as they become, a few seconds before the listing of host x
		clock    time.Duration
		counter  bool
		passedBy sourceSet
		want     time.Duration
	}{
		"a timely stream":                           {relays: []fakeRelay{{hosts: both}}, want: grace},
		"a fast clock":                              {relays: []fakeRelay{{hosts: both}}, clock: time.Hour, want: grace},
		"a stream that has just fallen quiet":       {relays: []fakeRelay{{}}, want: quietAfter - 2*time.Second},
		"a late stream":                             {relays: []fakeRelay{{hosts: both, late: 2 * time.Minute}}, want: 2*time.Minute + grace},
		"a late stream, and a slow clock":           {relays: []fakeRelay{{hosts: both, late: 2 * time.Minute}}, clock: -time.Hour, want: 2*time.Minute + grace},
		"a late stream, and counters":               {relays: []fakeRelay{{hosts: both, late: 2 * time.Minute}}, counter: true, want: 2*time.Minute + grace},
		"a late stream, and another's fast clock":   {relays: []fakeRelay{{hosts: []string{"y", "x"}, late: 40 * time.Second, ahead: time.Minute}}, want: 40*time.Second + grace},
		"the relay is away, and a slow clock":       {relays: []fakeRelay{{hosts: both, away: true}}, clock: -time.Hour, want: streamPatience - 2*time.Second},
		"a stream that is too late":                 {relays: []fakeRelay{{hosts: both, late: time.Hour}}, want: streamPatience + grace},
		"a trickle from a slow clock":               {relays: []fakeRelay{{hosts: []string{"y"}, late: time.Hour}}, want: grace},
		"a backlog":                                 {relays: []fakeRelay{{hosts: both, behind: true}}, want: endless},
		"a backlog of the host's part":              {relays: []fakeRelay{{hosts: x, behind: true}, {hosts: y}}, want: endless},
		"a backlog of another part":                 {relays: []fakeRelay{{hosts: x}, {hosts: y, behind: true}}, want: sparePatience - 2*time.Second},
		"a backlog of a spare":                      {relays: []fakeRelay{{hosts: both}, {hosts: both, behind: true}}, want: sparePatience - 2*time.Second},
		"the host's part is late":                   {relays: []fakeRelay{{hosts: x, late: 3 * time.Minute}, {hosts: y}}, want: 3*time.Minute + grace},
		"a spare is late":                           {relays: []fakeRelay{{hosts: both}, {hosts: both, late: 17 * time.Minute}}, want: grace},
		"the relay is away":                         {relays: []fakeRelay{{hosts: both, away: true}}, want: streamPatience - 2*time.Second},
		"the relay does not resume":                 {relays: []fakeRelay{{hosts: both, mute: true}}, want: grace},
		"the host's part is away":                   {relays: []fakeRelay{{hosts: x, away: true}, {hosts: y}}, want: streamPatience - 2*time.Second},
		"a part is away, and none has had the host": {relays: []fakeRelay{{hosts: []string{"z", "z2"}, away: true}, {hosts: y}}, want: streamPatience - 2*time.Second},
		"a spare is away":                           {relays: []fakeRelay{{hosts: both}, {hosts: both, away: true}}, want: sparePatience - 2*time.Second},
		"the backlog itself has shown a gap":        {relays: []fakeRelay{{hosts: both, behind: true}}, passedBy: 1, want: grace},
		"a gap beside another part that's away":     {relays: []fakeRelay{{hosts: x}, {hosts: y, away: true}}, passedBy: 1, want: grace},
		"a gap that a spare may fill":               {relays: []fakeRelay{{hosts: both}, {hosts: both, late: 20 * time.Second}}, passedBy: 1, want: 20*time.Second + grace},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var relays []*fakeRelay
				for _, relay := range c.relays {
					if relay.hosts == nil || len(relay.hosts) == 1 {
						relay.hosts = both
					}
					relays = append(relays, &fakeRelay{hosts: relay.hosts})
				}
				g := newMissRig(relays...)
				for i, relay := range relays {
					*relay = c.relays[i]
				}
				g.run(2 * time.Second)
				rev := atp.RevAt(time.Now().Add(c.clock), 0)
				if c.counter {
					rev = 5000 << 10
				}
				require.Equal(t, c.want, g.wait("x", rev, c.passedBy))
			})
		})
	}
}

func TestAPausedNodeDoesNotTakeItsStreamForQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := &fakeRelay{hosts: []string{"x"}}
		g := newMissRig(relay)
		relay.hosts = nil
		time.Sleep(30 * time.Second)
		require.Equal(t, quietAfter+time.Second, g.wait("x", atp.RevAt(time.Now(), 0), 0), "commits that wait at the relay would be fetched")
	})
}

func TestASpareThatKeepsHangingUpIsAwaitedForAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newMissRig(&fakeRelay{}, &fakeRelay{})
		m, rev, began := miss{since: g.clock.now()}, atp.RevAt(time.Now(), 0), time.Now()
		for awaited := true; awaited; awaited = g.streamsMayBring(m, "x", rev, streamPatience) {
			require.LessOrEqual(t, time.Since(began), sparePatience)
			g.relays[1].away = true
			g.run(2 * time.Second)
			g.relays[1].away = false
			g.run(time.Second)
		}
	})
}
