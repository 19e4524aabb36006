package virtual

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func deletionStories() (all []story) {
	for _, chosen := range []bool{false, true} {
		all = append(all, story{"a deleted account's DID names no host" + pick(chosen, ", chosen", ""), func(m *mirror) {
			if chosen {
				m.choose(m.people[:4]...)
			}
			m.load()
			m.stop()
			m.with(func() {
				m.setStatus(m.people[0], deleted)
				m.people[0].host = new(server)
				m.operate(m.people[0])
			})
			m.start()
		}})
	}
	for _, announced := range []bool{false, true} {
		all = append(all, story{"deleted while its DID cannot be looked up" + pick(announced, ", after an #identity event", ""), func(m *mirror) {
			m.load()
			p := m.people[0]
			m.with(func() {
				if m.directory.fails[""] = http.StatusBadGateway; announced {
					m.publish(p, func(seq atp.Seq) []byte { return p.IdentityFrame(seq, "") })
				}
			})
			m.inGap(func() { m.setStatus(p, deleted) })
			m.promised(func() error { return pick(m.serves(p), errors.New("it is served"), nil) })
			require.True(m.t, m.info(p).Loaded, "it may only have moved")
			m.with(func() { clear(m.directory.fails) })
		}})
	}
	for _, code := range []int{http.StatusInternalServerError, http.StatusNotFound} {
		all = append(all, story{fmt.Sprint("deleted on a host that has no listing, and answers ", code), func(m *mirror) {
			m.hosts[0].evades, m.hosts[0].fails["listRepos"] = code, http.StatusNotImplemented
			m.load()
			m.with(func() { m.relays[0].unaware = m.people[0] })
			m.silently(func() { m.setStatus(m.people[0], deleted) })
			m.with(func() { m.setStatus(m.people[2], deleted) })
			m.promised(func() error { return pick(m.info(m.people[2]).Loaded, errors.New("not purged"), m.wrongs()) })
			require.True(m.t, m.info(m.people[0]).Loaded, "it was purged with no word of a deletion")
			m.silently(func() { m.setStatus(m.people[0], "") })
		}})
	}
	return all
}
