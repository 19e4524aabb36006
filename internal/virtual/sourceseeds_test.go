package virtual

import (
	"context"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// badSources each make a source, and return it with what it does wrong each second.
var badSources = []struct {
	name string
	make func(*mirror, dice) (source *server, fault func())
}{
	{"is down", func(m *mirror, _ dice) (*server, func()) {
		return m.relays[1], func() { m.relays[1].fails[""], m.relays[1].hangsUp = http.StatusBadGateway, true }
	}},
	{"comes and goes", func(m *mirror, d dice) (*server, func()) {
		return m.relays[1], func() {
			if s := m.relays[1]; d.oneIn(15) {
				s.hangsUp = !s.hangsUp
				s.fails[""] = pick(s.hangsUp, http.StatusBadGateway, 0)
			}
		}
	}},
	{"hangs up", func(m *mirror, _ dice) (*server, func()) {
		return m.relays[1], func() { m.relays[1].hangsUp = true }
	}},
	{"apologizes", func(m *mirror, _ dice) (*server, func()) {
		return m.relays[1], func() { m.relays[1].apologizes = true }
	}},
	{"loses events", func(m *mirror, _ dice) (*server, func()) {
		return m.relays[1], func() { m.lose(m.relays[1]) }
	}},
	{"is late", func(m *mirror, d dice) (*server, func()) {
		delay := d.upTo(40 * second).D()
		return m.lateRelay(func() time.Duration { return delay }), func() {}
	}},
	{"is slow to answer", func(m *mirror, _ dice) (*server, func()) {
		return m.relays[1], func() { m.relays[1].slowStatus, m.relays[1].slowList = 25*time.Second, 25*time.Second }
	}},
	{"forges commits", func(m *mirror, d dice) (*server, func()) {
		return m.relays[1], func() {
			forger := oneOf(d, m.people...).Clone()
			forger.Rotate()
			forger.Rotate() // A move takes the next key.
			m.send(forger.Commit(verifytest.Put("app.test.note/forged", map[string]any{})).Frame, m.relays[1])
		}
	}},
	{"is a host that takes down others' accounts", func(m *mirror, d dice) (*server, func()) {
		m.hosts = append(m.hosts, m.serve(m.asHost))
		return m.hosts[2], func() { m.hold(m.hosts[2], oneOf(d, m.people...), "takendown") }
	}},
}

func TestSourceSeeds(t *testing.T) {
	playSeeds(t, "TestSourcesChild", max(len(badSources), defaultSeeds()/2))
}

// TestSourcesChild has two mirrors follow one history. The one that also has a bad source must be no later and no less complete.
func TestSourcesChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		const slack = 5 // seconds
		d, without := dice{rand.New(rand.NewPCG(*from, 8))}, newMirror(ctx, t)
		defer without.close()
		kind := badSources[*from%uint64(len(badSources))]
		source, fault := kind.make(without, d)
		with := new(*without)
		defer with.stop()
		with.cfg.FS = memdisk.New()
		with.follow(with.relays[0], source)
		without.load()
		with.load()

		behind := map[*person]int{}
		for second := range 120 {
			with.with(func() {
				if fault(); second < 100 {
					with.happen(d)
				}
			})
			time.Sleep(time.Second)
			for _, p := range with.people {
				// A load must wait for each relay's word on takedowns, and the end of the test judges it.
				behind[p] = pick(without.shows(p) && !with.shows(p) && with.info(p).Loaded, behind[p]+1, 0)
				require.LessOrEqual(t, behind[p], slack, "a source %s. After %d s: %v", kind.name, second, with.differs(p))
			}
		}
		with.silently(func() {
			for _, p := range with.people {
				if p.status == "" {
					with.commit(p)
				}
			}
		})
		with.converge()
	})
}

// shows reports whether readers get the truth about an account.
func (m *mirror) shows(p *person) (right bool) {
	info := m.info(p)
	m.with(func() {
		served := info.Active && info.Loaded
		right = pick(p.status == "" && m.relays[0].says[p] == "", served && info.Rev == p.Head().Rev, !served)
	})
	return right
}

// happen does something to an account, of which the first relay tells.
func (v *village) happen(d dice) {
	who, roll := d.IntN(len(v.people)), d.IntN(12)
	p := v.people[who]
	switch v.t.Log(time.Now().Format(time.TimeOnly), "roll", roll, "for account", who); {
	case v.relays[0].says[p] != "":
		v.hold(v.relays[0], p, "")
	case p.status != "":
		v.setStatus(p, "")
	case roll == 0:
		v.hold(v.relays[0], p, "takendown")
	case roll <= 2:
		v.setStatus(p, pick(roll == 1, "deactivated", deleted))
	case roll == 3 && !p.moved:
		v.move(p, oneOf(d, "deactivated", deleted))
	default:
		v.commit(p)
	}
}
