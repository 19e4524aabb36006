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

// operator-1. The first entry to say that an account is hidden may have ops of its own.
func TestAWithdrawalTakesBackWhatTheConsumerHolds(t *testing.T) {
	eachSeed(t, func(m *mirror) {
		m.activeOnly, m.faults, m.sound, m.overtakes = true, true, true, true
		for range 3 {
			m.addConsumer(m.chance(2))
			m.run(200, nil)
		}
		m.settle()
	})
}
