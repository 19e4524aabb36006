package server

import (
	"container/list"
	"errors"
	"net"
	"net/http"
	"sync"
)

var errTooManyClients = errors.New("this node has as many clients as its limit of open files allows; try again, or raise ulimit -n")

// connections keeps clients within a number of sockets. Requests, WebSockets among them, may
// take three quarters. Connections that have no request make way, the oldest first.
type connections struct {
	limit int

	mu       sync.Mutex
	requests int
	silent   list.List // of net.Conn
	places   map[net.Conn]*list.Element
}

func newConnections(limit int) *connections {
	return &connections{limit: limit, places: map[net.Conn]*list.Element{}}
}

// track is for [http.Server.ConnState].
func (c *connections) track(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place := c.places[conn]; place != nil {
		c.silent.Remove(place)
		delete(c.places, conn)
	}
	if state != http.StateNew && state != http.StateIdle {
		return
	}
	c.places[conn] = c.silent.PushBack(conn)
	for c.requests+c.silent.Len() > c.limit {
		oldest := c.silent.Remove(c.silent.Front()).(net.Conn)
		delete(c.places, oldest)
		oldest.Close()
	}
}

func (c *connections) add(n int) (ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ok = c.requests+n <= c.limit*3/4; ok {
		c.requests += n
	}
	return ok
}

// bounded refuses the requests for which there is no room. Probes always pass.
func (c *connections) bounded(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" && r.URL.Path != "/readyz" {
			if !c.add(1) {
				w.Header().Set("Connection", "close")
				refuseForNow(w, r, errTooManyClients)
				return
			}
			defer c.add(-1)
		}
		next.ServeHTTP(w, r)
	})
}
