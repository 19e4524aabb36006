package virtual

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestARelaysWordCountsInItsOrder(t *testing.T) {
	playStories(t, "TestRelayWordChild", relayWordStories())
}

func TestRelayWordChild(t *testing.T) { playStory(t, relayWordStories()) }

// lateRelay returns one that sends what the second does, once that is as old as delay says.
func (m *mirror) lateRelay(delay func() time.Duration) *server {
	late, timely := m.serve(m.asRelay), m.relays[1]
	late.frames, late.forgotten = slices.Clone(timely.frames), timely.forgotten
	sentAt := make([]time.Time, len(late.frames))
	m.meanwhile(20*time.Millisecond, func() {
		for len(sentAt) < len(timely.frames) {
			sentAt = append(sentAt, time.Now())
		}
		for i := len(late.frames); i < len(sentAt) && time.Since(sentAt[i]) >= delay(); i++ {
			m.send(func(atp.Seq) []byte { return timely.frames[i] }, late)
		}
	})
	return late
}

// meanwhile changes the village at intervals, until the test ends.
func (m *mirror) meanwhile(every time.Duration, change func()) {
	go func() {
		for syncx.Sleep(m.ctx, every) {
			m.with(change)
		}
	}()
}

func (m *mirror) deleteUnlisted(code int) {
	p := m.people[0]
	p.host.evades, p.host.fails["listRepos"] = code, http.StatusNotImplemented
	m.load()
	m.silently(func() { m.setStatus(p, deleted) })
	m.promised(func() error { return pick(m.info(p).Loaded, errors.New("it is not purged"), nil) })
}

func (m *mirror) returnBeforeALateRelay(status string) {
	p := m.people[0]
	m.follow(m.relays[0], m.lateRelay(func() time.Duration { return 20 * time.Second }))
	m.load()
	m.with(func() { m.setStatus(p, status) })
	time.Sleep(3 * time.Second)
	m.with(func() {
		m.commit(p) // It dates the event.
		m.setStatus(p, "")
	})
	time.Sleep(3 * time.Second)
	m.with(func() { p.host.fails[""] = http.StatusBadGateway })
	for range 30 {
		time.Sleep(time.Second)
		require.True(m.t, m.serves(p) || status == "takendown")
	}
	require.True(m.t, m.serves(p))
}

func relayWordStories() []story {
	return []story{{"a late relay brings a deactivation that is over, while the host is down", func(m *mirror) {
		m.returnBeforeALateRelay("deactivated")
	}}, {"a late relay brings a takedown that is over, while the host is down", func(m *mirror) {
		m.returnBeforeALateRelay("takendown")
	}}, {"a relay's answers are behind its lifting", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		m.load()
		m.with(func() { m.hold(relay, p, "takendown") })
		time.Sleep(10 * time.Second)
		m.with(func() {
			m.hold(relay, p, "")
			relay.says[p] = "takendown"
		})
		m.neverServes(p, 2*time.Second)
		m.with(func() { delete(relay.says, p) })
		time.Sleep(4 * time.Second)
		require.True(m.t, m.serves(p))
	}}, {"a suspension ends in a gap of a relay that only streams", func(m *mirror) {
		p := m.people[0]
		m.relays[0].fails = map[string]int{"getRepoStatus": http.StatusNotImplemented, "listRepos": http.StatusNotImplemented}
		m.load()
		m.with(func() { m.setStatus(p, "suspended") })
		m.converge()
		m.inGap(func() { m.setStatus(p, "") })
		time.Sleep(6 * time.Minute)
		m.with(func() {
			p.SetRev(atp.RevAt(time.Now(), 0))
			m.commit(p)
		})
	}}, {"only the relay knows of a deletion at a host that has no list, and answers 500", func(m *mirror) {
		m.deleteUnlisted(http.StatusInternalServerError)
	}}, {"only the relay knows of a deletion at a host that has no list, and answers 404", func(m *mirror) {
		m.deleteUnlisted(http.StatusNotFound)
	}}, {"an account that has long had no host is deleted unheard", func(m *mirror) {
		p := m.people[0]
		m.load()
		m.with(func() {
			p.host = &server{sent: make(chan struct{})}
			m.operate(p)
		})
		time.Sleep(35 * time.Minute)
		m.silently(func() { m.setStatus(p, deleted) })
	}}, {"a relay keeps calling a living account deleted", func(m *mirror) {
		m.relays[0].says[m.people[0]] = deleted
		m.start()
		time.Sleep(time.Minute)
		for range 15 * 60 {
			time.Sleep(time.Second)
			require.True(m.t, m.serves(m.people[0]))
		}
		m.with(func() { clear(m.relays[0].says) })
	}}, {"made-up accounts flood a stream", func(m *mirror) {
		m.load()
		for second := range 10 {
			m.with(func() {
				for i := range 600 {
					m.send(verifytest.NewRepo(verifytest.DID(1000+600*second+i)).Commit().Frame, m.relays[0])
				}
			})
			time.Sleep(time.Second)
		}
		p := m.people[0]
		m.with(func() {
			m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
			m.commit(p)
		})
		time.Sleep(5 * time.Second)
		require.NoError(m.t, m.differs(p))
	}}, {"a second relay's delay grows", func(m *mirror) {
		var delay time.Duration
		m.follow(m.relays[0], m.lateRelay(func() time.Duration { return delay }))
		m.load()
		for i := range 1000 {
			time.Sleep(10 * time.Millisecond)
			m.with(func() {
				if delay += time.Millisecond; i%50 == 0 { // Only work that waits shows a pause.
					p, _ := m.signUp()
					m.commit(p)
				}
				m.people[i%12].SetRev(atp.RevAt(time.Now(), 0))
				m.commit(m.people[i%12])
			})
			require.NotContains(m.t, m.node.Stats().Paused, "late")
		}
	}}, {"the directory's clock is fast, and no reply of the relay's has given the date", func(m *mirror) {
		m.directory.clockAhead, m.relays[0].undated = 2*time.Hour, true
		m.start()
		for range 900 {
			time.Sleep(100 * time.Millisecond)
			require.InDelta(m.t, 0, m.node.Stats().ClockSeconds, 2)
		}
	}}, {"a second relay has few of the accounts", func(m *mirror) {
		small := m.serve(func(s *server, method string, r *http.Request) (int, any) {
			if method == "listRepos" {
				return m.list(func(p *person) (string, bool) { return "", p == m.people[0] })
			}
			return m.asRelay(s, method, r)
		})
		m.grow(2000)
		m.follow(m.relays[0], small)
		m.load()
		m.with(func() { clear(small.asked) })
		time.Sleep(10 * time.Minute)
		m.with(func() { require.LessOrEqual(m.t, small.asked["getRepoStatus"], 10*600) })
	}}, {"a slow relay passes on the host's activation of an account that it has taken down", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		m.load()
		m.with(func() { m.hold(relay, p, "takendown") })
		m.converge()
		m.with(func() {
			relay.slowStatus = 5 * time.Second
			m.send(func(seq atp.Seq) []byte { return p.AccountFrame(seq, "") }, relay)
		})
		m.neverServes(p, time.Minute)
	}}, {"a host with a fast clock calls an account active and goes down, and the relay then tells of its deletion", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		dated := func(ahead time.Duration, status string) func(atp.Seq) []byte {
			clock := verifytest.NewRepo(p.DID)
			clock.SetRev(atp.RevAt(time.Now().Add(ahead), 0))
			clock.Commit()
			return func(seq atp.Seq) []byte { return clock.AccountFrame(seq, status) }
		}
		m.load()
		m.with(func() { // So the host's own stream is read.
			relay.fails[""], relay.hangsUp = http.StatusBadGateway, true
			m.chatter()
		})
		time.Sleep(30 * time.Second)
		m.with(func() {
			p.SetRev(atp.RevAt(time.Now(), 0))
			m.commit(p)
			m.send(dated(4*time.Minute, ""), p.host)
		})
		m.isRightAfter(5 * time.Second)
		m.with(func() {
			p.host.fails[""], relay.fails[""], relay.hangsUp, p.status = http.StatusBadGateway, 0, false, deleted
			m.send(dated(0, deleted), relay)
		})
		time.Sleep(90 * time.Second)
		m.neverServes(p, time.Minute)
		m.with(func() { clear(p.host.fails) })
	}}, {"a relay comes back with a deactivation whose end came on the host's stream, while the host is down", func(m *mirror) {
		p, relay := m.people[0], m.relays[0]
		m.load()
		m.with(func() {
			relay.fails[""], relay.hangsUp = http.StatusBadGateway, true
			m.chatter()
		})
		time.Sleep(30 * time.Second)
		for _, status := range []string{"deactivated", ""} {
			m.with(func() {
				p.SetRev(atp.RevAt(time.Now(), 0))
				m.commit(p) // It dates the event.
				m.setStatus(p, status)
			})
			m.isRightAfter(5 * time.Second)
		}
		m.with(func() { p.host.fails[""], relay.fails[""], relay.hangsUp = http.StatusBadGateway, 0, false })
		for range 90 {
			m.isRightAfter(time.Second)
		}
	}}}
}

func TestACachedAnswerUndoesAListedTakedownOnlyForAWhile(t *testing.T) {
	playStories(t, "TestCachedAnswerChild", cachedAnswerStories())
}

func TestCachedAnswerChild(t *testing.T) { playStory(t, cachedAnswerStories()) }

// cachedAnswerStories have a relay whose list is read only once after the takedown, as a large one is.
func cachedAnswerStories() (all []story) {
	for _, lag := range []time.Duration{20 * time.Second, 2 * time.Minute, 5 * time.Minute} {
		for _, before := range []string{"deactivated", "takendown"} {
			all = append(all, story{fmt.Sprint("it was ", before, ", and the cache lasts ", lag), func(m *mirror) {
				p := m.people[0]
				var cachedUntil time.Time
				relay := m.serve(func(s *server, method string, r *http.Request) (int, any) {
					if method == "getRepoStatus" && r.FormValue("did") == p.DID && time.Now().Before(cachedUntil) {
						return http.StatusOK, row(p, "")
					}
					return m.asRelay(s, method, r)
				})
				m.with(func() { m.relays[0], relay.listsAll = relay, true })
				m.follow(relay)
				m.load()
				m.with(func() { m.setStatus(p, before) })
				time.Sleep(5 * time.Second)
				m.with(func() {
					p.SetRev(atp.RevAt(time.Now(), 0))
					m.commit(p) // It dates the event.
					m.setStatus(p, "")
				})
				time.Sleep(5 * time.Second)
				m.inGap(func() { m.hold(relay, p, "takendown"); cachedUntil = time.Now().Add(lag) })
				time.Sleep(15 * time.Second)
				require.True(m.t, m.serves(p), "the row may be the older word")
				m.with(func() { relay.fails["listRepos"] = http.StatusInternalServerError })
				time.Sleep(min(2*lag, 6*time.Minute) - 5*time.Second)
				m.neverServes(p, time.Minute)
			}})
		}
	}
	return all
}
