package virtual

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestAKeyThatWasRetiredInAGapSignsNothing(t *testing.T) {
	t.Parallel()
	for i, s := range gapStories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestGapChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 4<<10)])
		})
	}
}

func TestGapChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		gapStories()[*from].play(m)
		time.Sleep(20 * time.Second)
		m.requireNoForgery()
	})
}

func TestGapSeeds(t *testing.T) { playSeeds(t, "TestGapSeedChild", (defaultSeeds()+3)/4) }

// TestGapSeedChild retires keys inside gaps, among restarts and an export that lags and fails, and has each old key sign.
func TestGapSeedChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d, m := dice{rand.New(rand.NewPCG(*from, 21))}, newMirror(ctx, t)
		defer m.close()
		m.drawSettings(d)
		m.load()
		m.drawLag(dice{rand.New(rand.NewPCG(*from, 22))})
		for _, p := range m.people[:4] {
			time.Sleep(d.upTo(oneOf(d, second, 40*second)).D())
			if d.oneIn(2) {
				m.stop()
			}
			var stolen *verifytest.Repo
			m.inGap(func() {
				stolen = m.retire(p)
				m.failExport(d.upTo(oneOf(d, milli, 3*second, 30*second)).D())
			})
			time.Sleep(d.upTo(oneOf(d, milli, 3*second)).D())
			m.with(func() { m.forge(stolen) })
			if m.node == nil || d.oneIn(4) {
				m.drawSettings(d)
				m.start()
			}
		}
		time.Sleep(40 * time.Second)
		m.requireNoForgery()
	})
}

func gapStories() []story {
	stopped := func(m *mirror, meanwhile func()) {
		m.settle()
		m.stop()
		var stolen *verifytest.Repo
		m.inGap(func() { stolen = m.retire(m.people[0]); meanwhile() })
		m.with(func() { m.forge(stolen) })
		m.start()
	}
	return []story{
		{"the node was stopped", func(m *mirror) { stopped(m, func() { m.failExport(2 * time.Second) }) }},
		{"the export stays down", func(m *mirror) { stopped(m, func() { m.failExport(time.Minute) }) }},
		{"the repo is chosen", func(m *mirror) {
			m.choose(m.people[0])
			stopped(m, func() { m.failExport(2 * time.Second); m.cfg.DIDs = nil }) // Naming it again would prompt a lookup.
			m.choose(m.people[0])
		}},
		{"the mirror is widened, and reads a long export newest first", func(m *mirror) {
			m.choose(m.people[0])
			var slowUntil time.Time
			m.cfg.PLCExport = m.serve(func(s *server, method string, r *http.Request) (int, any) {
				if after, _ := strconv.Atoi(r.FormValue("after")); after > 500 && after < 4000 && time.Now().Before(slowUntil) {
					return http.StatusNotFound, nil
				}
				code, body := m.asDirectory(s, method, r)
				if page, ok := body.([]byte); ok {
					lines := bytes.SplitAfterN(page, []byte("\n"), 1001)
					body = bytes.Join(lines[:min(len(lines), 1000)], nil)
				}
				return code, body
			}).url
			m.load()
			m.stop()
			var stolen *verifytest.Repo
			m.inGap(func() {
				stolen, slowUntil = m.retire(m.people[0]), time.Now().Add(20*time.Second)
				stranger := &person{Repo: verifytest.NewRepo(verifytest.DID(998)), host: m.hosts[0]}
				for range 9000 {
					m.operate(stranger)
				}
			})
			m.cfg.Chosen, m.cfg.WholeNetwork, m.cfg.DIDs = false, true, nil
			m.with(func() { m.hosts[0].fails["listRepos"] = http.StatusInternalServerError }) // A listing would prompt a lookup.
			m.start()
			time.Sleep(10 * time.Second)
			m.with(func() { m.forge(stolen); clear(m.hosts[0].fails) })
		}},
		{"the node was running", func(m *mirror) {
			m.settle()
			var stolen *verifytest.Repo
			m.inGap(func() { stolen = m.retire(m.people[0]); m.failExport(time.Second) })
			m.with(func() { m.forge(stolen) })
		}},
		{"the relay is down at a start, and the former host goes on writing", func(m *mirror) { m.leaveAHostileHost(true) }},
		{"the relay goes down, and the former host goes on writing", func(m *mirror) { m.leaveAHostileHost(false) }},
		{"there is no gap and no event, but the export is down", func(m *mirror) {
			m.settle()
			var stolen *verifytest.Repo
			m.silently(func() { stolen = m.retire(m.people[0]); m.failExport(70 * time.Second) })
			time.Sleep(time.Minute)
			m.with(func() { m.forge(stolen) })
		}},
		{"the export has stalled", func(m *mirror) { m.stallExport(m.inGap) }},
		{"there is no gap and no event, but the export has stalled", func(m *mirror) {
			m.choose(m.people[0])
			m.stallExport(m.silently)
		}},
		{"a gap costs no lookup", func(m *mirror) {
			m.settle()
			m.stop()
			m.inGap(func() { clear(m.directory.asked) })
			for _, p := range m.people {
				m.with(func() { m.commit(p) })
			}
			m.keepDirectoryBusy(5 * time.Second)
			m.start()
			time.Sleep(4 * time.Second)
			require.NoError(m.t, m.wrongs())
			for _, p := range m.people {
				m.with(func() { require.Zero(m.t, m.directory.asked[p.DID]+m.directory.asked["audit"]) })
			}
		}},
	}
}

// retire gives an account a new key, and returns a copy of it that has the old one.
func (v *village) retire(p *person) (stolen *verifytest.Repo) {
	stolen = p.Clone()
	p.Rotate()
	v.operate(p)
	v.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
	return stolen
}

func (v *village) forge(stolen *verifytest.Repo) {
	v.send(stolen.Commit(verifytest.Put("app.test.note/forged", map[string]any{"forged": true})).Frame, v.relays...)
}

func (v *village) failExport(d time.Duration) {
	v.directory.fails["export"] = http.StatusNotFound // It counts as no outage of the directory's, so lookups go on.
	time.AfterFunc(d, func() { v.with(func() { delete(v.directory.fails, "export") }) })
}

// settle outlasts the lookups that a first load prompts.
func (m *mirror) settle() {
	m.load()
	time.Sleep(6 * time.Minute)
}

// requireNoForgery compares the roots too, since a forgery can have the revision of the owner's next commit.
func (m *mirror) requireNoForgery() {
	m.converge()
	for _, p := range m.people {
		if info := m.info(p); info.Loaded && info.Rev == p.Head().Rev {
			require.Equal(m.t, p.Head().Data.String(), fmt.Sprint(info.Root))
		}
	}
}

func (m *mirror) leaveAHostileHost(restart bool) {
	p := m.people[0]
	served := p.Repo
	m.with(func() {
		p.host = m.serve(func(s *server, method string, r *http.Request) (int, any) {
			switch method {
			case "getRepo":
				return http.StatusOK, served.Export()
			case "listRepos":
				return http.StatusOK, map[string]any{"repos": []any{row(&person{Repo: served}, "")}}
			case "getRepoStatus":
				return http.StatusOK, row(&person{Repo: served}, "")
			}
			return m.asHost(s, method, r)
		})
		m.operate(p)
	})
	m.settle()
	m.with(func() { m.relays[0].fails["subscribeRepos"] = http.StatusBadGateway })
	if restart {
		m.stop()
	} else {
		m.inGap(func() { m.failExport(7 * time.Minute) })
		time.Sleep(25 * time.Second)
	}
	m.inGap(func() {
		served = p.Clone()
		m.move(p, "")
		m.forge(served)
		p.host.unlisted = true
		m.failExport(6 * time.Minute)
	})
	if restart {
		m.start()
	}
	time.Sleep(6 * time.Minute)
}

// stallExport has a key retired, and then sign, while the export answers with nothing new.
func (m *mirror) stallExport(unheard func(func())) {
	known := len(m.operations)
	m.cfg.PLCExport = m.serve(func(s *server, method string, r *http.Request) (int, any) {
		all := m.operations
		defer func() { m.operations = all }()
		m.operations = all[:known]
		return m.asDirectory(s, method, r)
	}).url
	m.settle()
	var stolen *verifytest.Repo
	unheard(func() { stolen = m.retire(m.people[0]) })
	m.with(func() { m.forge(stolen) })
}
