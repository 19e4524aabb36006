package virtual

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/stretchr/testify/require"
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
	for _, code := range []int{http.StatusInternalServerError, http.StatusNotFound} {
		all = append(all, story{fmt.Sprint("deleted on a host that has no listing, and answers ", code), func(m *mirror) {
			m.hosts[0].evades, m.hosts[0].fails["listRepos"] = code, http.StatusNotImplemented
			m.load()
			m.silently(func() { m.setStatus(m.people[0], deleted) })
			m.with(func() { m.setStatus(m.people[2], deleted) })
			m.promised(func() error { return pick(m.info(m.people[2]).Loaded, errors.New("not purged"), m.wrongs()) })
			require.True(m.t, m.info(m.people[0]).Loaded, "it was purged with no word of a deletion")
			m.silently(func() { m.setStatus(m.people[0], "") })
		}})
	}
	return all
}
