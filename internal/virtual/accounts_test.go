package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// mirror is one node that follows a village.
type mirror struct {
	*village
	ctx       context.Context
	cfg       engine.Config
	node      *engine.Node
	process   *memnet.Process
	untracked map[*person]bool
	spent     time.Duration // of the next ten minutes that are promised
}

func newMirror(ctx context.Context, t *testing.T) *mirror {
	v := newVillage(t, 12)
	m := &mirror{village: v, ctx: ctx, untracked: map[*person]bool{}, cfg: engine.Config{
		Dir: "/data", Relays: []string{v.relays[0].url}, PLC: v.directory.url, Shards: 2, CacheBytes: 1 << 20, IdentityCacheBytes: 1 << 20,
		AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Logger:   slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelError})),
	}}
	m.cfg.FS = memdisk.New()
	return m
}

func (m *mirror) stop() {
	if m.node != nil {
		require.NoError(m.t, m.node.Close())
		m.process.End()
		m.node = nil
	}
}

func (m *mirror) close() {
	defer m.sockets.End()
	m.stop()
}

func (m *mirror) start() {
	m.stop()
	m.process = m.net.Process(0)
	m.cfg.Net = m.process
	node, err := engine.Start(m.ctx, m.cfg)
	require.NoError(m.t, err)
	m.node = node
	time.AfterFunc(500*time.Millisecond, func() { m.with(m.chatter) })
}

func (m *mirror) follow(sources ...*server) {
	m.cfg.Relays, m.cfg.RelayIsHost = nil, nil
	for _, s := range sources {
		if m.cfg.Relays = append(m.cfg.Relays, s.url); slices.Contains(m.hosts, s) {
			m.cfg.RelayIsHost = append(m.cfg.RelayIsHost, s.url)
		}
	}
}

// choose makes the next start that of a mirror of chosen repos.
func (m *mirror) choose(people ...*person) {
	m.cfg.Chosen, m.cfg.WholeNetwork, m.cfg.DIDs = true, false, nil
	for _, p := range people {
		m.cfg.DIDs = append(m.cfg.DIDs, p.DID)
	}
}

func (m *mirror) track(p *person, on bool) {
	require.NoError(m.t, pick(on, m.node.Track, m.node.Untrack)(m.ctx, []string{p.DID}))
	m.untracked[p] = !on
}

func (m *mirror) info(p *person) query.RepoInfo {
	info, err := m.node.Repo(m.ctx, p.DID)
	if !errors.Is(err, query.ErrUnknownRepo) {
		require.NoError(m.t, err)
	}
	return info
}

func (m *mirror) serves(p *person) bool {
	info := m.info(p)
	return info.Active && info.Loaded
}

// differs says how the mirror is wrong about an account, if it is.
func (m *mirror) differs(p *person) (err error) {
	info := m.info(p)
	m.with(func() {
		held := slices.ContainsFunc(m.relays, func(s *server) bool { return s.says[p] != "" && slices.Contains(m.cfg.Relays, s.url) })
		shown := p.status == "" && !held && !m.untracked[p]
		purged := m.untracked[p] || p.status == deleted && p.host.evades == 0
		if shown != (info.Active && info.Loaded) || shown && (info.Rev != p.Head().Rev || info.State != "synchronized") || purged && info.Loaded {
			err = fmt.Errorf("account %d is %q at %s on %s, and taken down by a relay: %t. The mirror has %+v",
				slices.Index(m.people, p), p.status, p.Head().Rev, p.host.url, held, info)
		}
	})
	return err
}

// promised waits for up to ten minutes.
func (m *mirror) promised(check func() error) {
	m.t.Helper()
	err := check()
	for deadline := time.Now().Add(10*time.Minute - m.spent); err != nil && time.Now().Before(deadline); err = check() {
		time.Sleep(5 * time.Second)
	}
	m.spent = 0
	require.NoError(m.t, err)
}

func (m *mirror) wrongs() (err error) {
	for _, p := range m.people {
		if !m.cfg.Chosen || slices.Contains(m.cfg.DIDs, p.DID) {
			err = errors.Join(err, m.differs(p))
		}
	}
	return err
}

// converge also lets what is under way come to an end, so that it cannot mend the next fault by chance.
func (m *mirror) converge() {
	m.t.Helper()
	m.promised(m.wrongs)
	time.Sleep(20 * time.Second)
	require.NoError(m.t, m.wrongs())
}

func (m *mirror) load() {
	m.t.Helper()
	m.start()
	m.converge()
}

func (m *mirror) restore(file *bytes.Buffer) {
	m.stop()
	cfg := engine.Config{Dir: m.t.TempDir(), CacheBytes: m.cfg.CacheBytes, Logger: m.cfg.Logger, Restore: file}
	require.NoError(m.t, engine.Restore(m.ctx, cfg))
	m.cfg.Dir, m.cfg.FS = cfg.Dir, nil
	m.start()
}

func TestAccountSeeds(t *testing.T) { playSeeds(t, "TestAccountsChild", defaultSeeds()) }

// TestAccountsChild checks that no repo is ever left with nothing that will look at it again. Whatever has been done to
// the accounts, the servers and the mirror's settings, it must come to match, and then find a change of which no event tells.
func TestAccountsChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		d, m := dice{rand.New(rand.NewPCG(*from, 4))}, newMirror(ctx, t)
		defer m.close()
		m.with(func() {
			for i, host := range m.hosts {
				m.relays[i].listsAll, host.evades = d.oneIn(2), oneOf(d, 0, 0, http.StatusInternalServerError, http.StatusNotFound, http.StatusBadRequest)
				for _, method := range oneOf(d, nil, nil, []string{"getRepoStatus"}, []string{"getRepoStatus", "getLatestCommit"}) {
					host.fails[method] = http.StatusNotImplemented
				}
			}
		})
		m.drawSettings(d)
		m.start()
		m.drawLag(dice{rand.New(rand.NewPCG(*from, 6))})
		thieves := dice{rand.New(rand.NewPCG(*from, 5))}
		for range 10 + d.IntN(30) {
			time.Sleep(d.upTo(oneOf(d, 100*milli, 2*second, 20*second)).D())
			if m.disturb(d); thieves.oneIn(6) {
				m.forgeAfterGap(thieves)
			}
		}
		// A load may yet slip past a relay that is down, so to match before the outages have ended proves nothing.
		m.spent = longestOutage.D()
		time.Sleep(m.spent)
		m.converge()
		m.silently(func() {
			for _, p := range m.people {
				if p.status == "" {
					m.commit(p)
				}
			}
		})
		m.converge()
	})
}

func (m *mirror) drawSettings(d dice) {
	m.follow(oneOf(d, m.relays[:1], m.relays[1:], m.relays, m.relays)...)
	if m.cfg.Chosen, m.cfg.WholeNetwork, m.cfg.DIDs = false, true, nil; d.oneIn(2) {
		m.choose(m.people[:oneOf(d, 4, 12)]...)
	}
	m.t.Log("settings:", m.cfg.Relays, len(m.cfg.DIDs))
}

const longestOutage = 30 * second

func (m *mirror) disturb(d dice) {
	who, relay, roll := d.IntN(6), oneOf(d, m.relays...), d.IntN(12)
	p, change := m.people[who], oneOf(d, m.with, m.inGap)
	m.t.Log(time.Now().Format(time.StampMilli), "roll", roll, "for account", who, "and", relay.url)
	switch roll {
	case 0:
		m.drawSettings(d)
		m.start()
	case 1:
		m.track(p, false)
		time.Sleep(d.upTo(10 * second).D())
		change(func() { m.hold(relay, p, oneOf(d, "", "takendown")) })
		m.track(p, true)
	case 2, 3:
		s, method := oneOf(d, relay, relay, p.host, m.directory), oneOf(d, "", "getRepoStatus", "listRepos")
		var sound bool
		if m.with(func() { sound = s.fails[method] == 0 }); sound {
			m.with(func() { s.fails[method] = oneOf(d, 500, 503, pick(s == relay, 404, 502)) })
			time.AfterFunc(d.upTo(longestOutage).D(), func() { m.with(func() { delete(s.fails, method) }) })
		}
	case 4, 5, 6:
		change(func() { m.hold(relay, p, oneOf(d, "", "takendown")) })
	case 7, 8:
		change(func() { m.setStatus(p, oneOf(d, "", "", "", "deactivated", "takendown", deleted)) })
	default:
		change(func() {
			if p.status == "" && roll == 9 && !p.moved {
				m.move(p, oneOf(d, "deactivated", deleted))
			} else if p.status == "" {
				m.commit(p)
			}
		})
	}
}

// forgeAfterGap retires a key while events are lost, and perhaps the node is stopped or the export fails. The key then signs a commit
// that follows the last one before the gap. Its revision is far ahead, so a mirror that applied it would never match again.
func (m *mirror) forgeAfterGap(d dice) {
	p, stops, outage := m.people[d.IntN(4)], d.oneIn(3), oneOf(d, 0, d.upTo(5*second), d.upTo(90*second))
	m.t.Log(time.Now().Format(time.StampMilli), "a forgery for", p.DID, "with a stop:", stops, "and no export for", outage.D())
	if stops {
		m.stop()
	}
	var thief *verifytest.Repo
	m.inGap(func() {
		if thief = p.Clone(); outage != 0 {
			m.directory.fails["export"] = http.StatusInternalServerError
		}
		p.Rotate()
		m.operate(p)
	})
	time.AfterFunc(outage.D(), func() { m.with(func() { delete(m.directory.fails, "export") }) })
	thief.SetRev(thief.Head().Rev + 1<<40)
	m.with(func() { m.publish(p, thief.Commit(verifytest.Put("app.test.note/stolen", map[string]any{})).Frame) })
	if stops {
		m.start()
	}
}
