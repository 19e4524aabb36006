package changelog_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/collections"
)

func (m *mirror) purge(did, status string) {
	m.setUnloaded(did, status)
	m.Change(app.Purge, did, nil)
}

func (m *mirror) loadTwice(did string) {
	m.commit(did)
	m.purge(did, actor.Deleted)
	m.setUnloaded(did, "")
	m.commit(did)
}

// exporter adds a consumer that reads history, and grant gives it all repos.
func (m *mirror) exporter(only collections.Filter) (c *consumer, grant func()) {
	c = m.keeper()
	c.replace, c.Collections = false, only
	require.NoError(m.t, c.connect())
	c.req.History = true
	return c, func() {
		m.Update(func(u changelog.Update, cs *changelog.Consumers) {
			_, err := cs.Grant(u, c.name, u.Header.Changes.Loads)
			require.NoError(m.t, err)
		})
	}
}

func TestAnExportIsSentNoPurge(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.loadTwice(m.dids[0])
		c, grant := m.exporter(nil)
		m.purge(m.dids[0], actor.Erased)
		grant()
		c.readToEnd()
		require.Empty(m.t, c.history)
	})
}

func TestAnExportOfSomeCollectionsLacksAReturnedAccountWithoutThem(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.loadTwice(m.dids[0])
		c, grant := m.exporter(collections.Filter{"not.in.use"})
		grant()
		c.readToEnd()
		require.Empty(m.t, c.history)
	})
}

func TestAnExportLacksAnAccountFromTheOrderToEraseIt(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		large, later := m.dids[0], m.dids[1]
		text := changelogtest.Text(strings.Repeat("x", 70_000))
		m.Change(app.Commit, large, records{"a.b.c/1": text, "a.b.c/2": text, "a.b.c/3": text})
		m.commit(later)
		c, grant := m.exporter(nil)
		grant()
		req := c.req
		req.MaxBytes = 1
		page, err := m.Read(req)
		require.NoError(m.t, err)
		require.NotEmpty(m.t, page.Path)

		m.purge(large, actor.Erased)
		m.purge(later, actor.Erased)
		req.From, req.Path = page.Next, page.Path
		_, err = m.Read(req)
		require.ErrorIs(m.t, err, changelog.ErrInterrupted)
		for c.req.From.Loads < 2 {
			c.read()
		}
		require.Empty(m.t, c.history)
		c.req.History = false
		m.settle()
	})
}
