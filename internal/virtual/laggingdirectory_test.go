package virtual

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestADirectoryThatLagsOrFailsCausesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for i, s := range lagStories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestLagChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestLagChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		lagStories()[*from].play(m)
	})
}

func TestAnEntryFromAfterAGapEndsTheLookups(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it takes over a thousand accounts to fill the queue")
	}
	out, err := play(t.Context(), os.Args[0], "TestOvertakenLookupsChild", 0, t.TempDir())
	require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
}

func TestOvertakenLookupsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		m.overtakeLookups()
	})
}

func lagStories() []story {
	return []story{
		{"a key is retired in a gap, and a busy export lags", func(m *mirror) { m.keepDirectoryBusy(time.Minute); m.retireBehindTheExport() }},
		{"a key is retired in a gap, and a quiet export lags", (*mirror).retireBehindTheExport},
		{"a move with no event, at a busy directory", func(m *mirror) { m.keepDirectoryBusy(3 * time.Minute); m.moveUnannounced(30 * time.Second) }},
		{"a move with no event, at a quiet directory", func(m *mirror) { m.moveUnannounced(4 * time.Minute) }},
		{"a move with no event, where the export is always empty", func(m *mirror) {
			m.directory.fails["export"] = http.StatusOK
			m.moveUnannounced(4 * time.Minute)
		}},
		{"a move with no event, with no export", func(m *mirror) {
			m.directory.fails["export"] = http.StatusNotFound
			m.moveUnannounced(4 * time.Minute)
		}},
		{"a move with no event, after the export has answered empty and then failed", func(m *mirror) {
			m.directory.fails["export"] = http.StatusOK
			time.AfterFunc(15*time.Second, func() { m.inGap(func() { m.directory.fails["export"] = http.StatusNotFound }) })
			m.moveUnannounced(time.Minute)
		}},
		{"a deletion in a gap, where the export is always empty", func(m *mirror) {
			m.directory.fails["export"] = http.StatusOK
			m.load()
			m.inGap(func() {})
			m.with(func() { m.setStatus(m.people[0], deleted) })
			time.Sleep(15 * time.Second)
			require.False(m.t, m.serves(m.people[0]))
			time.Sleep(8*time.Minute + 30*time.Second)
			require.NoError(m.t, m.wrongs())
		}},
		{"idle accounts end in a gap, and the export stays down", func(m *mirror) {
			m.endUnheard(m.inGap, func() { m.directory.fails["export"] = http.StatusNotFound })
		}},
		{"idle accounts end in a gap, and the export has stalled", func(m *mirror) {
			m.endUnheard(m.inGap, m.freezeExport)
		}},
		{"idle accounts end with no event, and the export stays down", func(m *mirror) {
			m.endUnheard(m.silently, func() { m.directory.fails["export"] = http.StatusNotFound })
		}},
		{"a theft is struck out while the export is down", (*mirror).strikeOutATheft},
		{"the event of a deletion is lost, and the DID names no host", func(m *mirror) {
			m.load()
			m.inGap(func() {
				for _, p := range m.people[:2] {
					p.host = new(server)
					m.operate(p)
				}
				m.setStatus(m.people[0], deleted)
			})
			m.promised(func() error { return m.differs(m.people[0]) })
			require.True(m.t, m.info(m.people[1]).Loaded, "nobody calls this one deleted")
		}},
	}
}

// keepDirectoryBusy has a stranger make an operation every second.
func (m *mirror) keepDirectoryBusy(d time.Duration) {
	stranger := &person{Repo: verifytest.NewRepo(verifytest.DID(997)), host: new(server)}
	go func() {
		for end := time.Now().Add(d); time.Now().Before(end) && syncx.Sleep(m.ctx, time.Second); {
			m.with(func() { m.operate(stranger) })
		}
	}()
}

func (m *mirror) drawLag(d dice) {
	if d.oneIn(2) {
		m.keepDirectoryBusy(3 * time.Minute)
	}
	m.with(func() { m.directory.exportLag = oneOf(d, 0, d.upTo(5*second), d.upTo(20*second)).D() })
}

// freezeExport keeps every later operation out of it.
func (m *mirror) freezeExport() {
	m.directory.exportLag = 2 * time.Second
	go func() {
		for syncx.Sleep(m.ctx, time.Second) {
			m.with(func() { m.directory.exportLag += time.Second })
		}
	}()
}

func (m *mirror) retireBehindTheExport() {
	const lag = 15 * time.Second
	time.Sleep(lag)
	m.with(func() { m.directory.exportLag = lag })
	m.load()
	var stolen *verifytest.Repo
	m.inGap(func() { stolen = m.retire(m.people[0]) })
	m.with(func() { m.forge(stolen) })
	time.Sleep(20 * time.Second)
	m.requireNoForgery()
}

func (m *mirror) overtakeLookups() {
	const people = 1200
	m.with(func() { m.grow(people) })
	m.load()
	m.inGap(func() { clear(m.directory.asked) })
	m.with(func() {
		for _, p := range m.people {
			m.commit(p)
		}
	})
	for begun := false; !begun; time.Sleep(10 * time.Millisecond) {
		m.with(func() { begun = m.directory.asked["audit"] > 0 })
	}
	m.keepDirectoryBusy(time.Second)
	time.Sleep(3 * time.Second)
	require.NoError(m.t, m.wrongs())
	time.Sleep(5 * time.Second)
	m.with(func() { require.Less(m.t, m.directory.asked["audit"], people*3/4) })
}

// moveUnannounced has the old host announce a deletion before the directory shows the move.
func (m *mirror) moveUnannounced(lag time.Duration) {
	var purged atomic.Bool
	m.cfg.Apps = []app.Config{{Name: "watcher", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
		purged.CompareAndSwap(false, c.Kind == app.Purge)
		return nil
	})}}
	time.Sleep(lag)
	m.with(func() { m.directory.exportLag, m.directory.lookupLag = lag, lag })
	m.load()
	p := m.people[0]
	m.silently(func() { m.move(p, deleted) })
	m.with(func() { m.send(func(seq atp.Seq) []byte { return p.AccountFrame(seq, deleted) }, m.relays...) })
	time.Sleep(time.Second)
	m.converge()
	require.False(m.t, purged.Load(), "a living account was purged")
}

// endUnheard tombstones one account. Another moves and is deleted, while its old host goes on serving it.
func (m *mirror) endUnheard(unheard func(func()), stopExport func()) {
	m.load()
	arriving := m.people[4]
	unheard(func() {
		stopExport()
		m.operate(m.people[0])
		m.operations[len(m.operations)-1].line["operation"] = map[string]any{"type": "plc_tombstone", "prev": "earlier"}
		p := m.people[2]
		p.host = m.hosts[1]
		m.operate(p)
		p.host, m.relays[0].says[p] = m.hosts[0], deleted // Without the relay's word, it might only have yet to arrive.
		arriving.host = m.hosts[1]
		m.operate(arriving)
		arriving.host = m.hosts[0]
	})
	m.promised(func() error {
		return pick(m.serves(m.people[0]) || m.serves(m.people[2]) || m.serves(arriving), errors.New("still served"), nil)
	})
	require.False(m.t, m.info(m.people[0]).Loaded)
	m.promised(func() error { // The purge waits for the new host's listing, and then for a late lookup.
		info := m.info(m.people[2])
		return pick(info.Loaded, fmt.Errorf("not purged: %+v", info), nil)
	})
	require.True(m.t, m.info(arriving).Loaded)
}

func (m *mirror) strikeOutATheft() {
	m.load()
	p := m.people[0]
	owner, home, thief := p.Repo, p.host, &person{Repo: p.Clone()}
	den := m.serve(func(_ *server, method string, _ *http.Request) (int, any) {
		return http.StatusOK, map[string]any{
			"getRepo": thief.Export(), "getRepoStatus": row(thief, ""), "listRepos": map[string]any{"repos": []any{row(thief, "")}},
		}[method]
	})
	m.with(func() {
		p.Repo, p.host = thief.Repo, den
		m.retire(p)
		m.forge(thief.Repo)
		p.Repo, p.host = owner, home
	})
	time.Sleep(20 * time.Second)
	require.Equal(m.t, thief.Head().Rev, m.info(p).Rev)
	m.with(func() {
		m.directory.fails["export"] = http.StatusNotFound
		last := &m.operations[len(m.operations)-1]
		last.of, last.line["did"] = thief, verifytest.DID(996)
	})
	m.promised(func() error { return pick(m.serves(p), fmt.Errorf("the thief's copy is served: %+v", m.info(p)), nil) })
	for range 36 {
		time.Sleep(5 * time.Second)
		require.False(m.t, m.serves(p))
	}
	m.with(func() {
		clear(m.directory.fails)
		p.SetRev(thief.Head().Rev)
		m.commit(p)
	})
	m.requireNoForgery()
}
