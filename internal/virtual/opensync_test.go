package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestOpenBugsOfSync(t *testing.T) { playStories(t, "TestOpenSyncChild", openSyncStories()) }

func TestOpenSyncChild(t *testing.T) { playStory(t, openSyncStories()) }

func (m *mirror) expectWrong(p *person) {
	err := m.differs(p)
	testenv.ExpectFailure(m.t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func openSyncStories() []story {
	return []story{{"a host that is given as a relay takes down the copy of an account that has left it", func(m *mirror) {
		p := m.people[0]
		m.follow(m.hosts...)
		m.cfg.RelayIsHost = nil
		m.load()
		m.with(func() {
			m.move(p, "deactivated")
			m.hold(m.hosts[0], p, "takendown")
		})
		time.Sleep(10 * time.Minute)
		m.expectWrong(p)
		m.follow(m.hosts...)
		m.start()
	}}, {"the relay is late with a host that seldom commits", func(m *mirror) {
		p := m.people[0]
		p.host.fails["listRepos"] = http.StatusNotImplemented // A listing could find a commit by chance.
		m.load()
		for i := range 5 {
			time.Sleep(2 * time.Minute)
			m.with(func() {
				p.SetRev(atp.RevAt(time.Now(), 0))
				frame := p.Commit(verifytest.Put("app.test.note/a", map[string]any{"n": i})).Frame
				m.send(frame, p.host)
				p.host.fails["getRepo"] = http.StatusBadGateway // So could a question.
				time.AfterFunc(20*time.Second, func() { m.with(func() { m.send(frame, m.relays[0]) }) })
			})
		}
		time.Sleep(5 * time.Second)
		m.expectWrong(p)
	}}, {"the directory is down for long", func(m *mirror) {
		m.load()
		m.with(func() { m.directory.fails[""] = http.StatusServiceUnavailable })
		time.Sleep(16 * time.Minute)
		m.with(func() { m.commit(m.people[0]) })
		time.Sleep(5 * time.Second)
		m.expectWrong(m.people[0])
		m.with(func() { clear(m.directory.fails) })
	}}}
}
