package tap

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEventThatIsNeverAckedIsSetAsideUntilTheAppIsMended(t *testing.T) {
	const bob = "did:web:bob.test"
	for _, works := range []bool{true, false} {
		m, got := newMirror(t, true), map[string]int{}
		m.do(alice, "create old")
		m.do(bob, "create old")
		m.after(0)
		m.do(alice, "create poison", "create next")
		pass := func(minutes int, acks func(wireEvent) bool) {
			for range 2 * minutes {
				m.do(bob, fmt.Sprint("create ", m.version))
				m.read(0, 1<<30)
				m.now = m.now.Add(time.Second)
				events := m.take(m.client)
				m.now = m.now.Add(29 * time.Second)
				for _, e := range events {
					if acks(e) {
						got[e.Record.RKey]++
						m.queue.ack([]uint64{e.ID})
					}
				}
				m.sweep(m.now.Add(-time.Minute))
				m.sweep(m.now.Add(-time.Minute))
				m.storeDoubts()
			}
		}
		pass(30, func(e wireEvent) bool { return works && e.Record.RKey != "poison" })
		if !works {
			require.Equal(t, []string{"poison", "next"}, m.liveKeysOf(alice), "an app that is down loses no event")
			continue
		}
		require.Equal(t, 1, got["next"])
		require.Equal(t, m.ends, m.saved())
		pass(61, func(wireEvent) bool { return true })
		require.Equal(t, 1, got["poison"])
	}
}

func (m *mirror) liveKeysOf(did string) (keys []string) {
	m.queue.sweep(m.now.Add(time.Hour))
	for _, e := range m.drain() {
		if e.Record.DID == did && e.Record.Live {
			keys = append(keys, e.Record.RKey)
		}
	}
	return keys
}

// failOn has bob write, and acks all but some events, for so many minutes.
func (m *mirror) failOn(minutes int, fails func(wireEvent) bool, each func()) {
	for range 30 * minutes {
		m.do("did:web:bob.test", fmt.Sprint([]string{"create", "delete"}[len(m.shard.Records("did:web:bob.test"))], " a"))
		m.read(0, 1<<30)
		for events := m.take(m.client); len(events) > 0; events = m.take(m.client) {
			m.now = m.now.Add(time.Millisecond)
			for _, e := range events {
				if !fails(e) {
					m.queue.ack([]uint64{e.ID})
				}
			}
		}
		m.queue.sweep(time.Time{})
		m.now = m.now.Add(2 * time.Second)
		m.queue.sweep(m.now.Add(-time.Minute))
		each()
		m.storeDoubts()
	}
}

func TestManyFailingEventsOfARepoHoldTheSavedPositionLittleLongerThanOne(t *testing.T) {
	m := newMirror(t, true)
	for i := range 50 {
		m.do(alice, fmt.Sprint("create poison", i))
	}
	end, pinned := m.ends[0], false
	m.failOn(9, func(e wireEvent) bool { return e.Record != nil && e.Record.DID == alice }, func() {
		pinned = pinned || m.queue.doubtedFrom(0) == 0
	})
	require.True(t, pinned, "nothing is saved until they are stored")
	require.GreaterOrEqual(t, m.saved()[0], end)
}

func TestTheMendsOfAFailingIdentityEventDoNotPileUpBeforeADelete(t *testing.T) {
	m, deleted := newMirror(t, true), false
	m.do(alice, "create a")
	event := m.drain()[0].text
	m.do(alice, "active")
	for range 30 {
		m.ledger.report([]byte(event), m.now, true)
		m.storeDoubts()
	}
	m.do(alice, "delete a")
	m.failOn(10, func(e wireEvent) bool {
		deleted = deleted || e.brief() == "delete a"
		return e.Identity != nil && e.Identity.DID == alice
	}, func() {})
	require.True(t, deleted)
}

func TestNewReadingsDoNotProlongTheTimeOfAFailingEvent(t *testing.T) {
	m := newMirror(t, true)
	m.do(alice, "create poison")
	end, turn := m.ends[0], 0
	m.failOn(6, func(e wireEvent) bool { return e.brief() == "create poison" }, func() {
		if turn++; turn%10 == 0 {
			m.reread()
		}
	})
	m.read(0, 1<<30)
	require.GreaterOrEqual(t, m.saved()[0], end)
}

// An app that takes longer than the short try would otherwise get them round and round.
func TestAMendThatIsSetAsideAfterAShortTryWaitsLong(t *testing.T) {
	m := newMirror(t, true)
	for i := range 50 {
		m.do(alice, fmt.Sprint("create poison", i))
	}
	sent := 0
	fails := func(e wireEvent) bool {
		if e.Record != nil && e.Record.DID == alice {
			sent++
			return true
		}
		return false
	}
	m.failOn(20, fails, func() {})
	sent = 0
	m.failOn(10, fails, func() {})
	require.Zero(t, sent)
}
