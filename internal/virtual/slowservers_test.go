package virtual

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowServerIsNotADeadOne(t *testing.T) {
	playStories(t, "TestSlowServerChild", slowServerStories())
}

func TestSlowServerChild(t *testing.T) { playStory(t, slowServerStories()) }

// requireExports fails unless the first host has been asked for so many exports.
func (m *mirror) requireExports(n int) {
	m.t.Helper()
	var asked int
	m.with(func() { asked = m.hosts[0].asked["getRepo"] })
	require.Equal(m.t, n, asked)
}

func slowServerStories() []story {
	return []story{{"every export takes 100 s to begin, also after a restart", func(m *mirror) {
		m.hosts[0].slow = map[string]time.Duration{"getRepo": 100 * time.Second}
		m.load()
		m.requireExports(len(m.people) / 2)
		m.start()
		m.inGap(func() { m.commit(m.people[0]) })
		m.converge()
		m.requireExports(len(m.people)/2 + 1)
	}}, {"every export takes five minutes", func(m *mirror) {
		m.hosts[0].slow = map[string]time.Duration{"getRepo": 5 * time.Minute}
		m.start()
		time.Sleep(20 * time.Minute)
	}}, {"a quick host's exports come to take 45 s", func(m *mirror) {
		m.load()
		m.with(func() { m.hosts[0].slow = map[string]time.Duration{"getRepo": 45 * time.Second} })
		m.inGap(func() { m.commit(m.people[0]) })
	}}, {"listings and status take 45 s", func(m *mirror) {
		m.hosts[0].slowList, m.hosts[0].slowStatus = 45*time.Second, 45*time.Second
		m.load()
		m.with(func() { m.setStatus(m.people[0], "deactivated") })
		m.converge()
		m.with(func() { m.setStatus(m.people[0], "") })
	}}, {"the directory takes 45 s for a lookup, and has no export", func(m *mirror) {
		m.directory.fails["export"], m.directory.slow = http.StatusNotFound, map[string]time.Duration{"": 45 * time.Second}
		m.start()
	}}}
}
