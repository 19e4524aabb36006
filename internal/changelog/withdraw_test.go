package changelog_test

import (
	"testing"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// The consumers check each op against what they hold, and that they hold nothing of a hidden account.
func TestAConsumerOfActiveAccountsHoldsJustTheirRecords(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		replace := m.chance(2)
		m.activeOnly, m.faults, m.sound, m.losses = true, m.chance(2), !replace, replace
		for range 3 {
			m.addConsumer(replace)
			m.run(200, func() {
				if m.chance(10) {
					m.erase()
				} else if replace && m.chance(100) {
					eraseAll(m.t, m.Shard)
					m.trim(changelog.Retention{Age: time.Hour, Bytes: m.rng.Uint64N(100_000)})
				}
			})
		}
		m.settle()
	})
}
