package server

import (
	"net/http"
	"net/netip"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/export"
)

const (
	// A stranger is modest while it has few requests open, and makes few a second.
	modestOpen              = 8
	modestRate, modestBurst = 5, 20
	keptStrangers           = 16 << 10
)

// strangers tells those who ask for little from the others, so that no one of them can take all that strangers may have.
type strangers struct {
	mu     sync.Mutex
	byAddr *simplelru.LRU[netip.Prefix, *stranger]
}

type stranger struct {
	open int
	pace *rate.Limiter
}

func byModesty(modest, others http.Handler) http.Handler {
	var all strangers
	all.byAddr, _ = simplelru.NewLRU[netip.Prefix, *stranger](keptStrangers, nil) // The size is positive.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s, isModest := all.enter(addressOf(r))
		defer all.leave(s)
		if isModest {
			modest.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}

func (ss *strangers) enter(addr netip.Prefix) (_ *stranger, modest bool) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s, found := ss.byAddr.Get(addr)
	if !found {
		s = &stranger{pace: rate.NewLimiter(modestRate, modestBurst)}
		ss.byAddr.Add(addr, s)
	}
	s.open++
	return s, s.pace.Allow() && s.open <= modestOpen
}

func (ss *strangers) leave(s *stranger) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s.open--
}

// addressOf takes a proxy's word only from a private address, and only the part that the proxy itself has added.
func addressOf(r *http.Request) netip.Prefix {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	addr := peer.Addr().Unmap()
	if addr.IsLoopback() || addr.IsPrivate() {
		hops := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
		if last, err := netip.ParseAddr(strings.TrimSpace(hops[strings.LastIndexByte(hops, ',')+1:])); err == nil {
			addr = last.Unmap()
		}
	}
	network, _ := addr.Prefix(min(addr.BitLen(), 64)) // One machine has a whole /64.
	return network
}

// isOperators reports whether a request watches the mirror or gives it an order.
func isOperators(r *http.Request) bool {
	switch p := r.URL.Path; {
	case p == "/metrics", under("/status", p), under("/ui", p), under("/v1/cluster", p):
		return true
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return under("/v1", p) && !under("/v1/feed", p) && p != "/v1/labels" && (!under("/v1/repos", p) || strings.HasSuffix(p, "/erasure"))
	default:
		return under("/v1", p) && p != "/v1/identities" && !under(export.Path, p)
	}
}

func byPurpose(operators, others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isOperators(r) {
			operators.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}
