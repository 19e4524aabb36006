package changelog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// readTrue takes a page, and compares its replacements with the accounts that have not changed since.
func (c *consumer) readTrue() (atEnd bool) {
	page := c.read()
	for _, item := range page.Items {
		part, err := changelog.DecodePart(item.Data)
		require.NoError(c.m.t, err)
		if s := c.m.State(part.DID); part.Kind == changelog.Replace && s.InLog.Last <= item.At && s.Served() && s.InLog.Hidden == 0 {
			require.True(c.m.t, part.Active && part.Rev == s.Rev, "the active %s reads %q at %s", part.DID, part.Status, part.Rev)
		}
	}
	return page.AtEnd && c.req.From.Loads >= page.Loads
}

func TestARecoveryEmptiesNoAccountThatWasLoadedTwice(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored ", restored), func(t *testing.T) {
			m, did := mirrorOfOne(t)
			m.loadTwice(did)
			c, backup := m.keeper(), m.backup()
			c.catchUp()
			if m.commit(did); restored {
				c.catchUp()
				m.restore(backup)
			} else {
				m.trim(changelog.Retention{})
			}
			require.NoError(t, c.connect())
			for !c.readTrue() {
			}
			require.Equal(t, 1, c.replaced[did])
			m.settle()
		})
	}
}

func TestARecoveryCallsNoAccountDeactivatedThatIsOnItsWayBack(t *testing.T) {
	m, did := mirrorOfOne(t)
	m.commit(did)
	c := m.keeper()
	c.catchUp()
	m.purge(did, actor.Untracked)
	m.setUnloaded(did, "")
	m.Change(app.Status, did, nil)
	m.trim(changelog.Retention{})
	require.NoError(t, c.connect())
	c.catchUp()
	require.Equal(t, actor.Untracked, c.held.repos[did].status, "as if it had not lapsed")
}

// Accounts are purged and return also between their turns.
func TestARecoveryHidesNoActiveAccount(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.activeOnly = m.chance(2)
		m.addConsumer(true)
		c := m.consumers[0]
		for range 6 {
			m.run(150, nil)
			m.trim(changelog.Retention{})
			require.NoError(m.t, c.connect())
			for !c.readTrue() {
				for range m.rng.IntN(3) {
					m.act()
				}
				if m.chance(4) {
					m.erase()
				}
			}
			m.settle()
		}
	})
}
