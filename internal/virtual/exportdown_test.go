package virtual

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestWithTheExportDownEveryAccountEndsRightWithinTenMinutes(t *testing.T) {
	t.Parallel()
	for i, s := range exportDownStories() {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			sample(t, i)
			out, err := play(t.Context(), os.Args[0], "TestExportDownChild", uint64(i), t.TempDir())
			require.NoError(t, err, "%s", out[:min(len(out), 8<<10)])
		})
	}
}

func TestExportDownChild(t *testing.T) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		m := newMirror(ctx, t)
		defer m.close()
		exportDownStories()[*from].play(m)
	})
}

func exportDownStories() (all []story) {
	for i, events := range []string{"sent", "lost in a gap", "lost with no sign"} {
		for j, lag := range []time.Duration{0, 20 * time.Second} {
			chosen := (i+j)%2 == 1
			all = append(all, story{fmt.Sprint("events are ", events, ", lookups lag by ", lag, pick(chosen, ", chosen", "")), func(m *mirror) {
				if chosen {
					m.choose(m.people...)
				}
				m.load()
				m.with(func() { m.directory.fails["export"], m.directory.lookupLag = http.StatusInternalServerError, lag })
				m.playFates(pick(events == "sent", m.with, pick(events == "lost in a gap", m.inGap, m.silently)))
			}})
		}
	}
	return all
}

// A fate is what is done to one account, in two halves. The events of the first all arrive.
type fate struct {
	name          string
	first, second []func(*person)
	end           ending
}

type ending int

const (
	endsServed ending = iota
	endsHidden        // It could as well have yet to arrive at its new host.
	endsPurged
)

func (m *mirror) fates() []fate {
	type steps = []func(*person)
	announce := func(p *person) { m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") }) }
	remove := func(p *person) { m.setStatus(p, deleted) }
	move := func(p *person) { m.move(p, deleted) }
	leaveCopy := func(p *person) {
		p.host = m.hosts[1]
		m.operate(p)
		announce(p)
		remove(p)
		p.host, p.status = m.hosts[0], ""
	}
	remember := func(p *person) { m.relays[0].says[p] = deleted }
	leave := func(p *person) { p.host = &server{sent: make(chan struct{})} }
	bury := func(p *person) {
		m.operate(p)
		m.operations[len(m.operations)-1].line["operation"] = map[string]any{"type": "plc_tombstone", "prev": "earlier"}
	}
	strike := func(p *person) {
		i := len(m.operations) - 1
		for m.operations[i].of != p {
			i--
		}
		m.operations[i].of, m.operations[i].line["did"] = new(person), verifytest.DID(996)
	}
	return []fate{
		{"deleted", nil, steps{remove}, endsPurged},
		{"moved, and later deleted", steps{move, m.commit}, steps{remove}, endsPurged},
		{"moved and deleted, while the old host serves it", nil, steps{leaveCopy, remember}, endsPurged},
		{"deleted, with no host", nil, steps{remove, leave, m.operate, announce}, endsPurged},
		{"without a host, and later deleted", steps{leave, m.operate, announce}, steps{remove}, endsPurged},
		{"without a host for a while", steps{leave, m.operate, announce}, steps{func(p *person) { p.host = m.hosts[0] }, m.operate, announce}, endsServed},
		{"moved, and deleted at the old host", nil, steps{move}, endsServed},
		{"deleted, and back at another host", steps{remove}, steps{func(p *person) { p.status = "" }, move}, endsServed},
		{"recovered from a tombstone", steps{bury, announce}, steps{m.operate, announce}, endsServed},
		{"its tombstone is struck out", steps{bury, announce}, steps{strike}, endsServed},
		{"moved and deleted, while the old host serves it and the relay forgets", nil, steps{leaveCopy}, endsHidden},
	}
}

func (m *mirror) playFates(secondHalf func(func())) {
	fates := m.fates()
	half := func(first bool) {
		for i, l := range fates {
			for _, step := range pick(first, l.first, l.second) {
				step(m.people[i])
			}
		}
	}
	m.with(func() { half(true) })
	time.Sleep(50 * time.Second)
	secondHalf(func() { half(false) })
	m.promised(func() (all error) {
		for i, l := range fates {
			if info := m.info(m.people[i]); l.end == endsPurged && info.Loaded || l.end == endsHidden && m.serves(m.people[i]) {
				all = errors.Join(all, fmt.Errorf("%s: account %d is not gone: %+v", l.name, i, info))
			} else if err := m.differs(m.people[i]); err != nil && l.end == endsServed {
				all = errors.Join(all, fmt.Errorf("%s: %w", l.name, err))
			}
		}
		return all
	})
}
