package virtual

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestNoTakedownOrLivingAccountIsLost(t *testing.T) {
	t.Parallel()
	for i, s := range safetyStories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestTakedownChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestTakedownChild(t *testing.T) {
	inBubble(t, func(_ context.Context, t *testing.T) {
		m := newMirror(t.Context(), t)
		defer m.close()
		safetyStories()[*from].play(m)
		m.converge()
	})
}

func (m *mirror) neverServes(p *person, d time.Duration) {
	m.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second) {
		require.False(m.t, m.serves(p))
	}
}

// signUp makes an account, and returns its first commit, which no stream has had.
func (v *village) signUp() (*person, func(atp.Seq) []byte) {
	p := &person{Repo: verifytest.NewRepo(verifytest.DID(len(v.people) + 1)), host: v.hosts[0]}
	v.people = append(v.people, p)
	v.operate(p)
	return p, p.Commit(verifytest.Put("app.test.note/a", map[string]any{})).Frame
}

func safetyStories() []story {
	return []story{{"a late relay brings the creation of an account that another took down before the start", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		var spam, honest *person
		m.with(func() {
			m.hosts[0].fails[""] = http.StatusBadGateway
			var first func(atp.Seq) []byte
			spam, first = m.signUp()
			m.relays[0].says[spam] = "takendown"
			m.send(first, m.relays[1])
			honest, first = m.signUp()
			m.send(first, m.relays[1])
		})
		m.neverServes(spam, 5*time.Second)
		require.True(m.t, m.serves(honest), "a first commit needs no host")
		m.with(func() { clear(m.hosts[0].fails) })
	}}, {"a first commit does not wait for a slow relay, whose takedown still counts", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		m.with(func() {
			m.hosts[0].fails[""], m.relays[0].slowStatus = http.StatusBadGateway, 8*time.Second
			for _, status := range []string{"", "takendown"} {
				p, first := m.signUp()
				m.relays[0].says[p] = status
				m.send(first, m.relays[1])
			}
		})
		time.Sleep(5 * time.Second)
		require.True(m.t, m.serves(m.people[12]))
		time.Sleep(15 * time.Second)
		require.False(m.t, m.serves(m.people[13]))
		m.with(func() { clear(m.hosts[0].fails) })
	}}, {"a host lifts its own takedown while the relay, which has one too, fails", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		relay.listsAll, m.people[1].status = true, "takendown"
		m.load()
		m.with(func() {
			m.hold(relay, p, "takendown")
			m.setStatus(p, "takendown")
		})
		m.converge()
		m.with(func() {
			relay.fails["getRepoStatus"] = http.StatusBadGateway
			m.setStatus(p, "")
		})
		m.neverServes(p, 5*time.Minute)
		m.with(func() { clear(relay.fails) })
	}}, {"a relay's answers and list are behind its stream", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		m.load()
		m.with(func() {
			m.hold(relay, p, "takendown")
			delete(relay.says, p)
		})
		time.Sleep(time.Second)
		m.with(m.gap)
		m.neverServes(p, 3*time.Minute)
		m.with(func() { relay.says[p] = "takendown" })
		m.neverServes(p, 4*time.Minute)
	}}, {"a stream skips a takedown, and the relay lists only active accounts", func(m *mirror) {
		m.skipATakedown()
	}}, {"a stream skips a takedown, and the relay lists its takedowns", func(m *mirror) {
		m.relays[0].listsAll, m.relays[0].says[m.people[1]] = true, "takendown"
		m.skipATakedown()
	}}, {"a stream skips a chosen account's takedown", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.skipATakedown()
	}}, {"a relay lists deactivated accounts, but not its takedowns", func(m *mirror) {
		m.relays[0].listsAll, m.relays[0].omitsOwn, m.people[1].status = true, true, "deactivated"
		m.load()
		m.inGap(func() { m.hold(m.relays[0], m.people[0], "takendown") })
	}}, {"the ban of a host with no listing ends", func(m *mirror) {
		m.relays[0].bans, m.hosts[0].fails["listRepos"] = true, http.StatusNotImplemented
		m.start()
		m.neverServes(m.people[0], 6*time.Minute)
		m.with(func() {
			require.Empty(m.t, m.hosts[0].asked)
			m.relays[0].bans = false
		})
	}}, {"a DID names its new host long before the account is there", func(m *mirror) {
		m.load()
		m.arriveLate(m.people[0])
	}}, {"a chosen DID names its new host long before the account is there", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.load()
		m.arriveLate(m.people[0])
	}}, {"a source that is only a host takes down an account that it has never had", func(m *mirror) {
		m.follow(m.relays[0], m.hosts[1])
		m.load()
		m.with(func() { m.hold(m.hosts[1], m.people[0], "takendown") })
		time.Sleep(5 * time.Second)
		require.True(m.t, m.serves(m.people[0]))
		m.with(m.gap)
		time.Sleep(time.Minute)
	}}}
}

func (m *mirror) skipATakedown() {
	m.load()
	m.silently(func() { m.hold(m.relays[0], m.people[0], "takendown") })
}

func (m *mirror) arriveLate(p *person) {
	m.with(func() {
		m.move(p, "deactivated")
		p.host.awaits = p
	})
	time.Sleep(10 * time.Minute)
	m.start()
	time.Sleep(15 * time.Minute)
	require.True(m.t, m.info(p).Loaded, "a living account is purged")
	m.with(func() { p.host.awaits = nil })
}
