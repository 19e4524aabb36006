package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

type story struct {
	name string
	play func(m *mirror)
}

// Each story takes minutes of virtual time, and ends with the mirror matching its village.
func TestStories(t *testing.T) {
	t.Parallel()
	for i, s := range stories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestStoryChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestAnswersAreMarkedWhileARelayHidesItsTakedowns(t *testing.T) {
	t.Parallel()
	for variant := range uint64(2) {
		out, err := play(t.Context(), os.Args[0], "TestMuteRelayChild", variant, t.TempDir())
		require.NoError(t, err, "%s", out)
	}
}

func TestMuteRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.relays[0].says[m.people[0]], m.relays[0].fails = "takendown", map[string]int{"listRepos": 500, "getRepoStatus": 500}
		if *from == 1 { // Its list works, and has only active accounts.
			delete(m.relays[0].fails, "listRepos")
		}
		m.start()
		for _, p := range m.people[1:] {
			m.promised(func() error { return m.differs(p) })
		}
		time.Sleep(10 * time.Minute)
		marks := func() string {
			ctx := query.NotingGaps(ctx)
			_, err := m.node.ShownRepo(ctx, m.people[0].DID)
			require.NoError(t, err)
			return query.GapsOf(ctx).String()
		}
		require.Equal(t, "takedowns", marks())
		require.Contains(t, m.node.Gaps().Names(), "takedowns")
		m.start()
		require.Equal(t, "takedowns", marks(), "just after a restart")
		m.with(func() { clear(m.relays[0].fails) })
		require.Eventually(t, func() bool { return marks() == "" }, 3*time.Minute, time.Second)
		require.NoError(t, m.differs(m.people[0]))
	})
}

func TestNoAccountEscapesARelayThatListsNoHostsAndServesExports(t *testing.T) {
	t.Parallel()
	out, err := play(t.Context(), os.Args[0], "TestHostLikeRelayChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out)
}

func TestHostLikeRelayChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.escape(map[string]int{"listHosts": http.StatusNotFound})
		m.converge()
	})
}

func TestStoryChild(t *testing.T) {
	inBubble(t, func(_ context.Context, t *testing.T) {
		m := newMirror(t.Context(), t) // Some outlast the usual limit.
		defer m.close()
		stories()[*from].play(m)
		m.converge()
	})
}

func stories() []story {
	all := slices.Concat(takedownStories(), chosenStories(), deletionStories())
	for _, code := range []int{http.StatusInternalServerError, http.StatusNotFound, http.StatusBadRequest} {
		for _, chosen := range []bool{false, true} {
			all = append(all, story{fmt.Sprint("deleted on a host that answers ", code, pick(chosen, ", chosen", "")), func(m *mirror) {
				if m.hosts[0].evades = code; chosen {
					m.choose(m.people[:4]...)
				}
				m.load()
				m.with(func() { m.relays[0].unaware = m.people[0] })
				m.silently(func() { m.setStatus(m.people[0], deleted) })
				m.with(func() { m.setStatus(m.people[2], deleted) })
				m.promised(func() error { return pick(m.info(m.people[2]).Loaded, errors.New("not purged"), m.wrongs()) })
				require.True(m.t, m.info(m.people[0]).Loaded, "it was purged with no word of a deletion")
				m.silently(func() { m.setStatus(m.people[0], "") })
			}})
		}
	}
	return append(all, story{"the only account of such a host is deleted", func(m *mirror) {
		m.people, m.hosts[0].evades = m.people[:2], http.StatusInternalServerError
		m.load()
		m.silently(func() { m.setStatus(m.people[0], deleted) })
	}}, story{"a host that fails for everybody changes nothing", func(m *mirror) {
		m.load()
		m.with(func() {
			m.hosts[0].fails = map[string]int{"getRepo": 500, "getRepoStatus": 500, "getLatestCommit": 500}
			m.people[0].status = deleted
			m.setStatus(m.people[2], deleted)
		})
		time.Sleep(10 * time.Minute)
		require.True(m.t, m.serves(m.people[0]) && m.info(m.people[2]).Loaded)
		m.with(func() { clear(m.hosts[0].fails) })
	}}, story{"deleted on a host that redirects everything", func(m *mirror) {
		host := m.hosts[0]
		host.redirect = m.serve(func(_ *server, method string, r *http.Request) (int, any) { return m.asHost(host, method, r) })
		m.load()
		m.with(func() { m.setStatus(m.people[0], deleted) })
	}}, story{"an announcement that changes nothing comes before a deletion", func(m *mirror) {
		m.load()
		p := m.people[0]
		m.with(func() {
			m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
			m.setStatus(p, deleted)
		})
		time.Sleep(20 * time.Second)
		require.True(m.t, m.info(p).Loaded, "the directory may only be late")
		m.with(func() {
			for _, other := range m.people[1:] {
				m.operate(other)
			}
		})
		time.Sleep(time.Minute)
		require.False(m.t, m.info(p).Loaded)
	}}, story{"an export is mended after long", func(m *mirror) {
		m.mendExports(func(broken bool) { m.hosts[0].cuts = broken })
	}}, story{"getRepo comes back after long", func(m *mirror) {
		m.mendExports(func(broken bool) { m.hosts[0].fails["getRepo"] = pick(broken, http.StatusNotImplemented, 0) })
	}}, story{"an unlisted account that was hidden before its load commits", func(m *mirror) {
		m.hosts[0].unlisted, m.people[0].status = true, "deactivated"
		m.load()
		m.with(func() { m.setStatus(m.people[0], "deactivated") })
		m.converge()
		m.silently(func() { m.setStatus(m.people[0], "") })
		m.with(func() { m.commit(m.people[0]) })
	}}, story{"no host lists a silent account, nor does the relay", func(m *mirror) {
		m.hosts[0].unlisted, m.hosts[1].fails["listRepos"], m.relays[0].fails["listRepos"] = true, http.StatusNotImplemented, http.StatusNotImplemented
		m.start()
		time.Sleep(10 * time.Second)
		m.with(func() { m.commit(m.people[1]) }) // It shows that the second is a host.
	}}, story{"a listing fails, and the node restarts every three minutes", func(m *mirror) {
		m.people[2].status = "deactivated" // So the listing itself is not in doubt.
		m.load()
		m.silently(func() {
			m.hosts[0].fails["listRepos"] = http.StatusInternalServerError
			m.commit(m.people[0])
		})
		for range 3 {
			time.Sleep(3 * time.Minute)
			m.start()
		}
		time.Sleep(30 * time.Second)
		require.NoError(m.t, m.wrongs())
	}}, story{"only getRepoStatus fails, at a host that lists every account as active", func(m *mirror) {
		m.grow(80)
		m.load()
		m.with(func() { m.hosts[0].fails["getRepoStatus"] = http.StatusBadGateway })
		time.Sleep(3 * time.Minute)
		m.silently(func() {
			for _, p := range m.people[:10] {
				m.commit(p)
			}
		})
		m.with(func() { m.commit(m.people[20]) }) // A listing follows.
		time.Sleep(90 * time.Second)
		require.NoError(m.t, m.wrongs())
	}}, story{"a host refuses an export for long", (*mirror).refuseExport}, story{"a host refuses an export for long, chosen", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.refuseExport()
	}}, story{"an account returns at a host without status methods, whose empty differences have no root", func(m *mirror) {
		m.hosts[0].fails = map[string]int{"getRepoStatus": http.StatusNotImplemented, "getLatestCommit": http.StatusNotImplemented}
		m.hosts[0].terse = true
		m.load()
		m.with(func() { m.setStatus(m.people[0], "deactivated") })
		m.converge()
		m.with(func() { m.setStatus(m.people[0], "") })
	}}, story{"a host without status methods refuses an export for long", func(m *mirror) {
		m.hosts[0].fails = map[string]int{"getRepoStatus": http.StatusNotImplemented, "getLatestCommit": http.StatusNotImplemented}
		m.refuseExport()
	}}, story{"a busy directory takes a tombstone back", func(m *mirror) {
		m.bury(10, 0)
	}}, story{"a busy directory takes a tombstone back, chosen", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.bury(10, 0)
	}}, story{"a directory takes a tombstone back, and has gone quiet", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.bury(0, 70)
	}}, story{"a busy directory takes a move back", (*mirror).misplace}, story{"a busy directory takes a move back, chosen", func(m *mirror) {
		m.choose(m.people[:4]...)
		m.misplace()
	}}, story{"a thief commits, and the owner takes the DID back", (*mirror).rob},
		story{"a thief commits, and the owner takes the DID back, chosen", func(m *mirror) {
			m.choose(m.people[:4]...)
			m.rob()
		}}, story{"a mirror is narrowed during its first load", (*mirror).narrowEarly})
}

// refuseExport ends the refusal with no sign. Once it has lasted, the account is not shown meanwhile.
func (m *mirror) refuseExport() {
	m.load()
	p := m.people[0]
	m.silently(func() {
		p.host.refuses = p
		m.commit(p)
	})
	time.Sleep(20 * time.Minute)
	for range 20 * 60 {
		time.Sleep(time.Second)
		require.False(m.t, m.serves(p))
	}
	m.with(func() { p.host.fails["getRepo"] = http.StatusOK }) // as from a proxy's web page
	for range 10 * 60 {
		time.Sleep(time.Second)
		require.False(m.t, m.serves(p), "a reply that is no export has shown it")
	}
	m.with(func() { p.host.refuses, p.host.fails["getRepo"] = nil, 0 })
}

// bury has a directory that serves no logs call a DID dead for a moment, among other people's operations.
func (m *mirror) bury(busy, quiet int) {
	m.load()
	p := m.people[0]
	m.bustle(20)
	m.with(func() {
		m.directory.buries, m.directory.fails["audit"] = p, http.StatusNotFound
		m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
	})
	time.Sleep(10 * time.Second)
	require.False(m.t, m.info(p).Loaded)
	m.with(func() { m.directory.buries = nil })
	m.bustle(busy)
	time.Sleep(time.Duration(quiet) * time.Minute)
	require.NoError(m.t, m.wrongs())
}

// bustle keeps the directory busy.
func (m *mirror) bustle(minutes int) {
	for range 6 * minutes {
		time.Sleep(10 * time.Second)
		m.with(func() { m.operate(m.people[11]) })
	}
}

// misplace has a directory that serves no logs show a move in a document alone, and take it back.
func (m *mirror) misplace() {
	m.load()
	p := m.people[0]
	m.bustle(20)
	m.with(func() { m.directory.fails["audit"] = http.StatusNotFound })
	for _, misplaced := range []*person{p, nil} {
		m.with(func() {
			m.hosts[1].says[p], m.directory.misplaces = "deactivated", misplaced
			m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
		})
		m.bustle(1)
		require.False(m.t, m.serves(p))
	}
	m.with(func() { m.commit(p) })
	m.bustle(9)
	require.NoError(m.t, m.wrongs())
}

// rob ends with a commit of the owner's that no event tells of, and whose export breaks off for a while.
func (m *mirror) rob() {
	m.load()
	p := m.people[0]
	owner := p.Clone()
	m.with(func() {
		m.move(p, "")
		m.commit(p)
	})
	m.converge()
	stolen := p.Head().Rev
	m.with(func() {
		p.Repo, p.host = owner, m.hosts[0]
		m.operate(p)
		m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
	})
	withheld := func() error { return pick(m.info(p).Status == "desynchronized", nil, fmt.Errorf("%+v", m.info(p))) }
	m.promised(withheld)
	staysWithheld := func(d time.Duration) {
		for range d / time.Second {
			time.Sleep(time.Second)
			require.NoError(m.t, withheld())
		}
	}
	staysWithheld(20 * time.Minute)
	m.silently(func() {
		p.host.cuts = true
		p.SetRev(stolen)
		m.commit(p)
	})
	staysWithheld(12 * time.Minute)
	m.with(func() { p.host.cuts = false })
}

// mendExports keeps a repair from working for long, and mends the host just after an attempt.
func (m *mirror) mendExports(set func(broken bool)) {
	m.load()
	m.inGap(func() {
		set(true)
		m.commit(m.people[0])
	})
	time.Sleep(40 * time.Minute)
	for next := m.info(m.people[0]).NextAt; m.info(m.people[0]).NextAt.Equal(next); {
		time.Sleep(5 * time.Second)
	}
	m.with(func() { set(false) })
}

func takedownStories() []story {
	return []story{{"a relay is added", func(m *mirror) {
		m.relays[1].says[m.people[0]] = "takendown"
		m.load()
		m.follow(m.relays...)
		m.start()
	}}, {"a relay is left out for a while", func(m *mirror) {
		m.relays[1].listsAll, m.relays[1].says[m.people[0]] = true, "takendown"
		m.follow(m.relays...)
		m.load()
		m.follow(m.relays[0])
		m.load()
		m.follow(m.relays...)
		m.start()
	}}, {"one relay is down while the other has a gap", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		m.inGap(func() {
			m.relays[1].fails[""] = http.StatusServiceUnavailable
			for _, p := range m.people {
				m.hold(m.relays[0], p, "takendown")
			}
		})
	}}, {"one of two takedowns is lifted while the other relay fails", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		for _, relay := range []int{1, 0} {
			m.with(func() { m.hold(m.relays[relay], m.people[0], "takendown") })
			m.converge()
		}
		m.with(func() {
			m.relays[1].fails["getRepoStatus"] = http.StatusServiceUnavailable
			m.hold(m.relays[0], m.people[0], "")
		})
		time.Sleep(5 * time.Second)
		require.False(m.t, m.serves(m.people[0]))
		m.with(func() { clear(m.relays[1].fails) })
	}}, {"a relay's proxy answers 404 during a first load", func(m *mirror) {
		m.choose(m.people[1])
		m.load()
		m.with(func() { m.relays[0].says[m.people[0]], m.relays[0].fails[""] = "takendown", http.StatusNotFound })
		m.choose(m.people[:2]...)
		m.track(m.people[0], true)
		time.Sleep(5 * time.Second)
		m.with(func() { clear(m.relays[0].fails) })
	}}, {"a takedown falls in a gap while the account is untracked", func(m *mirror) {
		m.load()
		for _, p := range m.people {
			m.track(p, false)
		}
		m.converge()
		m.inGap(func() {
			for _, p := range m.people[1:] {
				m.hold(m.relays[0], p, "takendown")
			}
		})
		m.converge()
		for _, p := range m.people {
			m.track(p, true)
		}
	}}, {"gaps come faster than the list is read", func(m *mirror) {
		m.relays[0].slowList = 8 * time.Second
		m.load()
		m.inGap(func() { m.hold(m.relays[0], m.people[0], "takendown") })
		m.promised(func() error {
			m.inGap(func() {})
			return m.wrongs()
		})
	}}, {"a relay is asked only about what it has not listed since the gap", func(m *mirror) {
		m.grow(3000)
		m.start()
		time.Sleep(time.Minute)
		m.inGap(func() {
			clear(m.relays[0].asked)
			for i := 0; i < len(m.people); i += 100 {
				m.hold(m.relays[0], m.people[i], "takendown")
			}
		})
		time.Sleep(time.Minute)
		m.with(func() { require.Less(m.t, m.relays[0].asked["getRepoStatus"], len(m.people)/2) })
	}}, {"a large, slow host that lists every account as active takes some down in silence, while it is listed often", func(m *mirror) {
		m.grow(1400)
		m.hosts[0].allActive, m.hosts[0].slowStatus, m.people[1].status = true, 3*time.Second, "deactivated"
		m.load()
		m.silently(func() {
			for i := 0; i < len(m.people); i += 14 {
				m.setStatus(m.people[i], "takendown")
			}
		})
		m.promised(func() error {
			m.with(func() { m.commit(m.people[2]) }) // A listing follows each.
			time.Sleep(time.Second)
			return m.wrongs()
		})
	}}, {"a host that lists every account as active is too slow for its questions, and a repo needs repair", func(m *mirror) {
		m.grow(4000)
		m.hosts[0].allActive, m.people[1].status = true, "deactivated"
		m.load()
		m.with(func() { m.hosts[0].slowStatus = 25 * time.Second })
		time.Sleep(12 * time.Minute)
		for i := 0; i < 40; i += 2 {
			m.silently(func() { m.commit(m.people[i]) })
			m.with(func() { m.commit(m.people[i]) })
		}
		time.Sleep(4 * time.Minute) // One part takes that long.
		require.NoError(m.t, m.wrongs())
		m.with(func() { m.hosts[0].slowStatus = 0 })
	}}, {"a backup has the list as read, and lacks a row", func(m *mirror) {
		m.relays[0].listsAll, m.people[1].status = true, "deactivated"
		m.load()
		var file bytes.Buffer
		require.NoError(m.t, m.node.Backups().Write(m.ctx, &file, nil))
		m.silently(func() { m.hold(m.relays[0], m.people[0], "takendown") })
		m.restore(&file)
	}}, {"a host lifts its takedown, and a relay that passed it on is dead", func(m *mirror) {
		m.follow(m.relays...)
		m.load()
		m.with(func() { m.setStatus(m.people[0], "takendown") })
		m.converge()
		m.inGap(func() { m.relays[1].fails[""] = http.StatusServiceUnavailable })
		time.Sleep(time.Second)
		m.with(func() { m.setStatus(m.people[0], "") })
		m.neverServes(m.people[0], time.Minute) // The takedown could as well be that relay's own.
		m.follow(m.relays[0])
		m.start()
	}}, {"a host takes down what a relay has, and lifts that while the relay fails", func(m *mirror) {
		m.load()
		p, relay := m.people[0], m.relays[0]
		m.with(func() { m.hold(relay, p, "takendown") })
		m.converge()
		m.with(func() { m.setStatus(p, "takendown") })
		time.Sleep(10 * time.Minute)
		m.with(func() {
			relay.fails["getRepoStatus"] = http.StatusServiceUnavailable
			m.setStatus(p, "")
		})
		time.Sleep(10 * time.Minute)
		require.False(m.t, m.serves(p))
		m.with(func() { m.hold(relay, p, "") })
	}}, {"an account has once named as its host a relay that lists no hosts", func(m *mirror) {
		m.escape(map[string]int{"listHosts": http.StatusNotFound, "getRepo": http.StatusNotFound})
	}}, {"an account has once named a relay that lists no hosts, and whose exports fail", func(m *mirror) {
		m.escape(map[string]int{"listHosts": http.StatusNotFound, "getRepo": http.StatusInternalServerError})
	}}, {"an account has once named a relay that lists no hosts, and has a web page for exports", func(m *mirror) {
		m.relays[0].hasPage = true
		m.escape(map[string]int{"listHosts": http.StatusNotFound})
	}}, {"an account has once named a relay that only streams", func(m *mirror) {
		m.escape(map[string]int{"listHosts": http.StatusServiceUnavailable, "getRepo": http.StatusServiceUnavailable, "getRepoStatus": http.StatusServiceUnavailable})
	}}, {"a former host that is a source takes its copy down while the mirror is stopped, and then only streams", func(m *mirror) {
		m.follow(m.hosts...)
		m.load()
		m.with(func() { m.move(m.people[0], "deactivated") })
		m.converge()
		m.stop()
		m.with(func() {
			m.hold(m.hosts[0], m.people[0], "takendown")
			for _, method := range []string{"listHosts", "getRepo", "getRepoStatus", "getLatestCommit"} {
				m.hosts[0].fails[method], m.hosts[1].fails[method] = http.StatusBadGateway, http.StatusBadGateway // Nobody could undo a hiding.
			}
		})
		m.start()
		time.Sleep(time.Minute)
		require.True(m.t, m.serves(m.people[0]))
		m.with(func() { clear(m.hosts[1].fails) })
	}}, {"a relay that lists no hosts has at first only an account that names it as its host", func(m *mirror) {
		p, relay, all := m.people[0], m.relays[0], m.people
		relay.fails["listHosts"], m.people, p.host = http.StatusNotFound, all[:1], relay
		m.operate(p)
		m.choose(p)
		m.load()
		m.with(func() {
			m.people = all
			m.move(p, "")
		})
		time.Sleep(time.Hour)
		m.with(func() { m.hold(relay, p, "takendown") })
		time.Sleep(time.Minute)
	}}, {"a host that is a source took an account down, which moved before the mirror began", func(m *mirror) {
		m.follow(m.hosts...)
		m.move(m.people[0], "takendown")
		m.start()
	}}, {"all have left a host that is a source, which later takes their copies down", func(m *mirror) {
		m.follow(m.hosts...)
		m.load()
		m.with(func() {
			for i := 0; i < len(m.people); i += 2 {
				m.move(m.people[i], "")
			}
		})
		time.Sleep(time.Hour)
		m.with(func() { m.hold(m.hosts[0], m.people[0], "takendown") })
		time.Sleep(time.Minute)
	}}, {"a source that never showed what it is has closed, and the operator says that it was a host", func(m *mirror) {
		m.hideByAClosedSource()
		m.cfg.RelayIsHost = []string{m.hosts[0].url + "/"}
		m.start()
	}}, {"a source that never showed what it is has closed, and is no longer followed", func(m *mirror) {
		m.hideByAClosedSource()
		m.follow(m.hosts[1])
		m.start()
	}}, {"a former host that is a source takes its copy down", func(m *mirror) {
		m.follow(m.hosts...)
		m.load()
		m.with(func() { m.move(m.people[0], "deactivated") })
		m.converge()
		m.with(func() { m.hold(m.hosts[0], m.people[0], "takendown") })
		time.Sleep(time.Minute)
	}}, {"after a restart a former host that is a source takes its copy down, and its exports fail", func(m *mirror) {
		m.follow(m.hosts...)
		m.load()
		m.with(func() { m.move(m.people[0], "deactivated") })
		m.converge()
		m.load()
		time.Sleep(time.Minute)
		m.with(func() {
			m.hosts[0].fails["getRepo"] = http.StatusInternalServerError
			m.hold(m.hosts[0], m.people[0], "takendown")
		})
		time.Sleep(time.Minute)
	}}}
}

// hideByAClosedSource leaves what an upgrade can find: a former host's takedown, and no record that it is a host.
func (m *mirror) hideByAClosedSource() {
	p, former := m.people[0], m.hosts[0]
	former.fails["listHosts"] = http.StatusBadGateway
	m.load()
	m.follow(m.hosts...)
	m.cfg.RelayIsHost = nil
	m.with(func() { m.move(p, "deactivated") })
	m.load()
	m.with(func() { m.hold(former, p, "takendown") })
	time.Sleep(time.Minute)
	m.with(func() {
		for i := 2; i < len(m.people); i += 2 {
			m.move(m.people[i], deleted)
		}
		former.fails[""] = http.StatusGone
	})
	time.Sleep(2 * time.Hour)
	require.False(m.t, m.serves(p), "it could as well be a relay")
}

// escape has a relay take down an account that has once named it as its host.
func (m *mirror) escape(fails map[string]int) {
	p, relay := m.people[0], m.relays[0]
	relay.fails = fails
	for _, p.host = range []*server{relay, p.host} {
		m.operate(p)
	}
	m.choose(p)
	m.load()
	m.with(func() { m.hold(relay, p, "takendown") })
	time.Sleep(time.Minute)
}

func chosenStories() []story {
	return []story{{"a chosen repo moves unheard, from a host that is dead", func(m *mirror) {
		m.choose(m.people[0])
		m.load()
		m.inGap(func() {
			m.move(m.people[0], deleted)
			m.hosts[0].fails[""] = http.StatusBadGateway
		})
	}}, {"a mirror is narrowed", func(m *mirror) {
		m.people, m.operations = m.people[:4], m.operations[:4] // So few are cheaper to poll than to list.
		m.load()
		m.choose(m.people...)
		m.load()
		m.silently(func() {
			m.commit(m.people[0])
			m.setStatus(m.people[1], deleted)
		})
	}}, {"a DID is chosen before it resolves", func(m *mirror) {
		m.operations = nil
		m.choose(m.people[0])
		m.start()
		time.Sleep(10 * time.Second)
		m.with(func() { m.operate(m.people[0]) })
	}}, {"a chosen repo's host lacks both status methods", func(m *mirror) {
		m.hosts[0].fails = map[string]int{"getRepoStatus": http.StatusNotImplemented, "getLatestCommit": http.StatusNotImplemented}
		m.choose(m.people[0])
		m.load()
		time.Sleep(time.Minute)
		m.silently(func() { m.commit(m.people[0]) })
	}}}
}

// narrowEarly narrows a mirror that has listed its hosts and loaded nothing. One repo is chosen before that, and one by it.
func (m *mirror) narrowEarly() {
	before, by, after := m.people[0], m.people[1], m.people[2]
	exports := func(code int) {
		m.with(func() {
			for _, host := range m.hosts {
				host.fails["getRepo"] = code
			}
		})
	}
	exports(http.StatusInternalServerError)
	m.start()
	m.promised(func() error {
		if p, err := m.node.Progress(m.ctx); err != nil || int(p.Known) != len(m.people) {
			return fmt.Errorf("%d repos are known: %w", p.Known, err)
		}
		return nil
	})
	m.track(before, true)
	m.stop()
	exports(0)
	m.choose(by)
	m.start()
	time.Sleep(10 * time.Minute)
	for _, p := range m.people {
		require.Equal(m.t, p == before || p == by, m.serves(p))
	}
	progress, err := m.node.Progress(m.ctx)
	require.NoError(m.t, err)
	require.EqualValues(m.t, 2, progress.Known)

	m.track(after, true)
	m.promised(func() error { return m.differs(after) })
	m.cfg.Chosen, m.cfg.WholeNetwork, m.cfg.DIDs = false, true, nil
	m.start()
}
