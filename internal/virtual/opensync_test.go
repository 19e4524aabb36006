package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestOpenBugsOfSync(t *testing.T) { playStories(t, "TestOpenSyncChild", openSyncStories()) }

func TestOpenSyncChild(t *testing.T) { playStory(t, openSyncStories()) }

func (m *mirror) expectWrong(p *person) {
	err := m.differs(p)
	testenv.ExpectFailure(m.t, func(t assert.TestingT) { assert.NoError(t, err) })
}

func openSyncStories() []story {
	return []story{{"the relay is late with the first commit of a host that seldom makes one", func(m *mirror) {
		m.loadSeldomHost()
		m.commitSeldom(20 * time.Second)
		m.expectWrong(m.people[0])
	}}, {"an idle account's suspension ends in a gap of a relay that only streams", func(m *mirror) {
		p := m.people[0]
		m.relays[0].fails = map[string]int{"getRepoStatus": http.StatusNotImplemented, "listRepos": http.StatusNotImplemented}
		m.load()
		m.with(func() { m.setStatus(p, "suspended") })
		m.converge()
		m.inGap(func() { m.setStatus(p, "") })
		time.Sleep(10 * time.Minute)
		m.expectWrong(p)
		m.with(func() { m.setStatus(p, "") })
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
