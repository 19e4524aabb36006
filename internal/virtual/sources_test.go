package virtual

import (
	"context"
	"maps"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestABadSourceHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	for i, s := range badSourceStories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestBadSourceChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestBadSourceChild(t *testing.T) {
	inBubble(t, func(_ context.Context, t *testing.T) {
		m := newMirror(t.Context(), t)
		defer m.close()
		badSourceStories()[*from].play(m)
		m.converge()
	})
}

// lose has one stream's numbers jump.
func (v *village) lose(s *server) {
	s.frames = append(s.frames, make([][]byte, 12_000)...)
	v.chatter()
}

// keepsUp makes a commit each second, after a fault, and demands each within five.
func (m *mirror) keepsUp(seconds int, fault func()) {
	m.t.Helper()
	for i := range seconds {
		m.with(func() {
			fault()
			m.commit(m.people[i%12])
		})
		time.Sleep(time.Second)
		require.NoError(m.t, m.differs(m.people[(i+8)%12]), "after %d s", i)
	}
}

const signalCollection = "app.test.signal"

func signalBy(repo *verifytest.Repo) *verifytest.Commit {
	return repo.Commit(verifytest.Put(signalCollection+"/a", map[string]any{}))
}

func badSourceStories() []story {
	return []story{{"a second relay keeps losing events", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		m.keepsUp(90, func() {
			m.operate(m.people[11])
			m.lose(m.relays[1])
		})
	}}, {"it loses a rotation that only it had, and brings a forgery", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		m.keepsUp(10, func() { m.lose(m.relays[1]) })
		p := m.people[0]
		m.with(func() {
			thief := p.Clone()
			m.directory.fails["export"] = http.StatusInternalServerError
			p.Rotate()
			m.operate(p)
			m.lose(m.relays[1])
			m.send(thief.Commit(verifytest.Put("app.test.note/stolen", map[string]any{})).Frame, m.relays[1])
		})
		time.Sleep(10 * time.Second)
		require.EqualValues(m.t, 1, m.info(p).Records)
	}}, {"a second relay sends one message and hangs up", func(m *mirror) {
		m.follow(m.relays...)
		m.repairWhileHangingUp(m.relays[1])
	}}, {"the only relay does so", func(m *mirror) {
		m.repairWhileHangingUp(m.relays[0])
	}}, {"the relay is down, and a source that is only a host is up", func(m *mirror) {
		m.follow(m.relays[0], m.hosts[1])
		m.load()
		m.stopTheRelay()
		m.keepsUp(12, func() {})
	}}, {"the relay is down, and a host restarts behind a proxy that says 404", func(m *mirror) {
		m.load()
		m.stopTheRelay()
		m.keepsUp(12, func() {})
		m.with(func() {
			m.hosts[0].fails["subscribeRepos"], m.hosts[0].hangsUp = http.StatusNotFound, true
			m.chatter()
		})
		time.Sleep(3 * time.Second)
		m.with(func() { m.hosts[0].fails["subscribeRepos"], m.hosts[0].hangsUp = 0, false })
		time.Sleep(10 * time.Second)
		m.keepsUp(60, func() {})
	}}, {"the relay is down, and a host sends messages of unknown types", func(m *mirror) {
		m.load()
		m.stopTheRelay()
		m.keepsUp(60, func() {})
		requests := func(fault func()) (asked map[string]int) {
			m.with(func() { clear(m.hosts[0].asked) })
			m.keepsUp(60, fault)
			m.with(func() { asked = maps.Clone(m.hosts[0].asked) })
			return asked
		}
		usual := requests(func() {})
		asked := requests(func() {
			for _, factor := range []atp.Seq{0, 1, 1 << 40} {
				m.send(func(seq atp.Seq) []byte { return verifytest.Frame("#cursor", map[string]any{"seq": seq * factor}) }, m.hosts[0])
			}
		})
		for method, count := range asked {
			require.LessOrEqual(m.t, count, usual[method]+1, "%s, as after a loss", method)
		}
	}}, {"a signal is forged", func(m *mirror) {
		m.loadBySignal()
		m.with(func() {
			forger := m.people[4].Clone()
			forger.Rotate()
			m.send(signalBy(forger).Frame, m.relays[0])
			m.publish(m.people[5], signalBy(m.people[5].Repo).Frame)
		})
		m.neverServes(m.people[4], 30*time.Second)
		require.True(m.t, m.serves(m.people[5]))
	}}, {"a signal comes by a host's own stream", func(m *mirror) {
		m.loadBySignal()
		m.stopTheRelay()
		m.with(func() { m.publish(m.people[4], signalBy(m.people[4].Repo).Frame) })
		m.promised(func() error { return m.differs(m.people[4]) })
	}}, {"a host states a later revision than it has signed", func(m *mirror) {
		m.choose(m.people[0])
		m.hosts[0].overstates, m.hosts[0].fails["listRepos"] = true, http.StatusNotImplemented
		m.load()
		m.with(func() { m.setStatus(m.people[0], "deactivated") })
		m.converge()
		m.with(func() { m.setStatus(m.people[0], "") })
		for range 30 {
			time.Sleep(30 * time.Second)
			require.NoError(m.t, m.wrongs())
		}
	}}}
}

func (m *mirror) repairWhileHangingUp(relay *server) {
	m.cfg.RelaysOnly = true
	m.load()
	m.with(func() {
		relay.apologizes = true
		m.chatter()
	})
	m.silently(func() {
		for _, p := range m.people {
			m.commit(p)
		}
	})
}

func (m *mirror) stopTheRelay() {
	for _, p := range m.people {
		m.with(func() { m.commit(p) })
		time.Sleep(time.Second)
	}
	m.with(func() {
		m.relays[0].fails[""], m.relays[0].hangsUp = http.StatusBadGateway, true
		m.chatter()
	})
	time.Sleep(15 * time.Second)
}

func (m *mirror) loadBySignal() {
	m.choose(m.people[:2]...)
	m.cfg.Signal = signalCollection
	m.load()
}
