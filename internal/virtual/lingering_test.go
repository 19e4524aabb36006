package virtual

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestNoWaitOutlastsItsReason(t *testing.T) {
	playStories(t, "TestLingeringChild", lingeringStories())
}

func TestLingeringChild(t *testing.T) { playStory(t, lingeringStories()) }

// leaveAPlainSource has a host, which the operator has not called one, take down the copy of an account that has left it.
func (m *mirror) leaveAPlainSource() {
	m.follow(m.hosts...)
	m.cfg.RelayIsHost = nil
	m.load()
	m.with(func() { m.move(m.people[0], "deactivated") })
	m.converge()
	m.with(func() { m.hold(m.hosts[0], m.people[0], "takendown") })
}

// outlastsAFormerHostsTakedown reports whether an account whose host is down is served. Until the takedown, describeServer has that failure, if any.
func (m *mirror) outlastsAFormerHostsTakedown(failure int) bool {
	p, former := m.people[0], m.hosts[0]
	m.follow(m.relays[0], former)
	m.cfg.RelayIsHost = nil
	m.load()
	m.with(func() {
		for _, q := range m.people {
			if q.host == former {
				m.move(q, "deactivated")
			}
		}
	})
	m.converge()
	time.Sleep(20 * time.Minute)
	m.with(func() { former.fails["describeServer"] = failure })
	m.start()
	time.Sleep(15 * time.Second)
	m.with(func() {
		p.host.fails[""] = http.StatusBadGateway
		m.hold(former, p, "takendown")
	})
	time.Sleep(time.Second)
	m.with(func() { clear(former.fails) })
	time.Sleep(10 * time.Minute)
	defer m.with(func() { clear(p.host.fails) })
	return m.serves(p)
}

func (m *mirror) isRightAfter(d time.Duration) {
	m.t.Helper()
	time.Sleep(d)
	require.NoError(m.t, m.wrongs())
}

func (m *mirror) loadSeldomHost() {
	host := m.hosts[0]
	host.fails["listRepos"] = http.StatusNotImplemented // A listing could find a commit by chance.
	m.load()
	m.with(func() { host.fails["getRepo"] = http.StatusBadGateway }) // So could a question.
}

// commitSeldom returns five seconds after a commit that the first relay brings with a delay, and the timely ones at once.
func (m *mirror) commitSeldom(delay time.Duration, timely ...*server) {
	p := m.people[0]
	time.Sleep(2 * time.Minute)
	m.with(func() {
		p.SetRev(atp.RevAt(time.Now(), 0))
		frame := p.Commit(verifytest.Put("app.test.note/a", map[string]any{"n": time.Now().Unix()})).Frame
		m.send(frame, p.host)
		m.send(frame, timely...)
		time.AfterFunc(delay, func() { m.with(func() { m.send(frame, m.relays[0]) }) })
	})
	time.Sleep(5 * time.Second)
}

// announceAndDelete deletes an account after an #identity event that no operation accounts for. The export goes on, in another shard.
func (m *mirror) announceAndDelete(around func(func())) {
	p := m.people[0]
	m.load()
	other := m.people[slices.IndexFunc(m.people, func(q *person) bool { return m.node.ShardOf(q.DID) != m.node.ShardOf(p.DID) })]
	m.meanwhile(2*time.Second, func() { m.operate(other) })
	m.with(func() {
		p.SetRev(atp.RevAt(time.Now(), 0))
		m.commit(p) // It dates the event.
		m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
	})
	around(func() { m.with(func() { m.setStatus(p, deleted) }) })
}

func (m *mirror) dropRelayAfter(takedown time.Duration) {
	m.follow(m.relays...)
	m.load()
	m.with(func() { m.hold(m.relays[1], m.people[0], "takendown") })
	time.Sleep(takedown)
	m.follow(m.relays[0])
	m.start()
	time.Sleep(500 * time.Millisecond)
	m.start() // The first lead's debt passes to the next.
	m.isRightAfter(10 * time.Second)
}

func lingeringStories() []story {
	return []story{{"a former host is given as a relay, and takes its copy down", func(m *mirror) {
		m.leaveAPlainSource()
		for range 600 {
			m.isRightAfter(time.Second)
		}
	}}, {"it does so after a restart, while the new host is down", func(m *mirror) {
		require.True(m.t, m.outlastsAFormerHostsTakedown(0))
	}}, {"it does so then, and describes itself only afterwards", func(m *mirror) {
		require.True(m.t, m.outlastsAFormerHostsTakedown(http.StatusBadGateway))
	}}, {"it never describes itself", func(m *mirror) {
		m.hosts[0].fails["describeServer"] = http.StatusNotImplemented
		m.leaveAPlainSource()
		for range 600 {
			m.isRightAfter(time.Second)
		}
	}}, {"it does so before the move has shown", func(m *mirror) {
		m.follow(m.hosts...)
		m.cfg.RelayIsHost = nil
		m.load()
		m.with(func() {
			m.move(m.people[0], "deactivated")
			m.hold(m.hosts[0], m.people[0], "takendown")
		})
	}}, {"it did so before the mirror began", func(m *mirror) {
		m.follow(m.hosts...)
		m.cfg.RelayIsHost = nil
		m.move(m.people[0], "takendown")
		m.start()
	}}, {"it describes itself only an hour later", func(m *mirror) {
		m.hosts[0].fails["describeServer"] = http.StatusBadGateway
		m.leaveAPlainSource()
		time.Sleep(time.Hour)
		m.with(func() { clear(m.hosts[0].fails) })
	}}, {"a relay that lists other hosts describes itself as a host, and an account has once named it", func(m *mirror) {
		m.relays[0] = m.serve(func(s *server, method string, r *http.Request) (int, any) {
			return pick(method == "describeServer", m.asHost, m.asRelay)(s, method, r)
		})
		m.follow(m.relays[0])
		m.escape(map[string]int{})
		m.neverServes(m.people[0], 10*time.Minute)
	}}, {"a relay keeps an archive and lists no hosts, and the first, middle and last of its accounts name it", func(m *mirror) {
		relay, p := m.relays[0], m.people[0]
		relay.fails["listHosts"] = http.StatusNotFound
		home := p.host
		for _, q := range []*person{p, m.people[len(m.people)/2], m.people[len(m.people)-1]} {
			q.host = relay
			m.operate(q)
		}
		m.follow(relay)
		m.choose(p)
		m.start()
		time.Sleep(time.Minute)
		m.with(func() {
			p.host = home
			m.operate(p)
			m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
		})
		m.converge()
		m.with(func() { m.hold(relay, p, "takendown") })
		time.Sleep(5 * time.Second)
		m.neverServes(p, time.Minute)
	}}, {"a relay is dropped two hours after its takedown", func(m *mirror) {
		m.dropRelayAfter(2 * time.Hour)
	}}, {"an announced deletion follows an #identity event", func(m *mirror) {
		m.announceAndDelete(func(remove func()) {
			time.Sleep(2 * time.Minute)
			remove()
		})
		m.isRightAfter(30 * time.Second)
	}}, {"the mirror restarts between them, and the export fails at first", func(m *mirror) {
		m.announceAndDelete(func(remove func()) {
			time.Sleep(time.Second)
			m.stop()
			time.Sleep(50 * time.Second)
			m.with(func() { m.directory.fails["export"] = http.StatusBadGateway })
			remove()
			m.start()
			time.Sleep(10 * time.Second)
			m.with(func() { clear(m.directory.fails) })
		})
		m.isRightAfter(90 * time.Second)
	}}, {"one of two relays is late with a host that seldom commits", func(m *mirror) {
		m.follow(m.relays[0], m.relays[1])
		m.loadSeldomHost()
		for i := range 2 {
			m.commitSeldom(20*time.Second, m.relays[1])
			require.NoError(m.t, m.wrongs(), "commit %d", i)
		}
	}}, {"the relay is late with a host that seldom commits, and then no longer", func(m *mirror) {
		m.loadSeldomHost()
		for i := range 8 {
			if m.commitSeldom(20 * time.Second); i >= 2 {
				require.NoError(m.t, m.wrongs(), "commit %d", i)
			}
		}
		m.commitSeldom(0)
		time.Sleep(time.Minute)
		m.with(func() { // Only the host's own stream has this one.
			m.people[0].SetRev(atp.RevAt(time.Now(), 0))
			m.hosts[0].fails[""] = http.StatusBadGateway
			m.send(m.people[0].Commit().Frame, m.hosts[0])
		})
		time.Sleep(5 * time.Second)
		require.Error(m.t, m.wrongs(), "that stream is still open")
		m.with(func() { clear(m.hosts[0].fails); m.commit(m.people[0]) })
	}}}
}
