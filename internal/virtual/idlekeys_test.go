package virtual

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestWithTheExportDownEveryIdleAccountsKeyShowsWithinTenMinutes(t *testing.T) {
	playStories(t, "TestIdleKeysChild", idleKeyStories)
}

func TestIdleKeysChild(t *testing.T) { playStory(t, idleKeyStories) }

// Twelve accounts at a lookup a minute stand for 36,000 at the mirror's own 50 a second.
var idleKeyStories = []story{{"there are more accounts than lookups", func(m *mirror) {
	m.load()
	m.cfg.HostLimits = []string{m.directory.url + "=1/1m"}
	m.start()
	m.silently(func() {
		m.directory.fails["export"] = http.StatusInternalServerError
		for _, p := range m.people {
			p.Rotate()
			m.operate(p)
		}
	})
	outdated := func() (n int) {
		for _, p := range m.people {
			ids, err := m.node.Identities(m.ctx, []string{p.DID})
			require.NoError(m.t, err)
			n += pick(strings.HasSuffix(ids[0].Key, p.Key().String()), 0, 1)
		}
		return n
	}
	time.Sleep(10 * time.Minute)
	late := outdated()
	testenv.ExpectFailure(m.t, func(t assert.TestingT) { assert.Zero(t, late) })
	m.cfg.HostLimits = nil
	m.start()
	time.Sleep(10 * time.Minute)
	require.Zero(m.t, outdated())
}}}
