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
