package virtual

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestADeletedAccountIsHiddenAndPurgedInTime(t *testing.T) {
	playStories(t, "TestPurgeTimesChild", purgeTimeStories())
}

func TestPurgeTimesChild(t *testing.T) { playStory(t, purgeTimeStories()) }

func purgeTimeStories() (all []story) {
	for _, c := range []struct {
		name   string
		around func(m *mirror, deletion func())
	}{
		{"announced", (*mirror).with},
		{"in a gap", (*mirror).inGap},
		{"while the node is stopped", func(m *mirror, deletion func()) { m.stop(); m.with(deletion); m.start() }},
		{"in a gap while the node is stopped", func(m *mirror, deletion func()) { m.stop(); m.inGap(deletion); m.start() }},
		{"just before a restart", func(m *mirror, deletion func()) { m.with(deletion); time.Sleep(time.Second); m.start() }},
		{"just after a restart", func(m *mirror, deletion func()) { m.start(); m.with(deletion) }},
		{"just after a move", func(m *mirror, deletion func()) {
			m.with(func() { m.move(m.people[0], deleted) })
			m.converge()
			m.with(deletion)
		}},
	} {
		for _, busy := range []bool{false, true} {
			all = append(all, story{c.name + pick(busy, ", at a busy directory", ", at a quiet directory"), func(m *mirror) {
				if busy {
					m.keepDirectoryBusy(7 * time.Minute)
				}
				m.load()
				p := m.people[0]
				var began time.Time
				c.around(m, func() { began = time.Now(); m.setStatus(p, deleted) })
				time.Sleep(5*time.Second - time.Since(began))
				require.False(m.t, m.serves(p))

				// Some minutes must pass unless the directory shows that the account has not moved.
				wait := pick(busy || strings.HasPrefix(c.name, "in a gap"), 5*time.Minute, 8*time.Minute+30*time.Second)
				time.Sleep(pick(busy && !p.moved, 0, wait) + 20*time.Second - time.Since(began))
				require.False(m.t, m.info(p).Loaded)
				require.Equal(m.t, deleted, m.info(p).Status)
			}})
		}
	}
	return append(all, replayedMoveStories()...)
}

// replayedMoveStories have a stream tell of a move again, while the deletion that followed it waits for the directory.
func replayedMoveStories() (all []story) {
	for _, after := range []time.Duration{4*time.Minute + 50*time.Second, 6*time.Minute + 30*time.Second, 8*time.Minute + 25*time.Second} {
		for _, deletionToo := range []bool{false, true} {
			all = append(all, story{fmt.Sprint("a move is replayed after ", after, pick(deletionToo, ", with the deletion", "")), func(m *mirror) {
				m.load()
				p := m.people[0]
				m.with(func() { m.move(p, deleted) })
				m.converge()
				m.with(func() { m.setStatus(p, deleted) })
				time.Sleep(after)
				m.with(func() {
					if m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") }); deletionToo {
						m.setStatus(p, deleted)
					}
				})
				time.Sleep(8*time.Minute + 50*time.Second - after)
				require.False(m.t, m.info(p).Loaded, "%+v", m.info(p))
			}})
		}
	}
	return all
}
