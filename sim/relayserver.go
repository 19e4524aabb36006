package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"
)

// What a Network asks of a RelayServer.
const (
	loadPath     = "/sim/load" // answered with the origins of the hosts that it serves, by number
	playPath     = "/sim/play" // answered with its Stats when the traffic has ended
	losePath     = "/sim/lose"
	statsPath    = "/sim/stats"
	requestsPath = "/sim/requests" // answered with its hosts' logs

	clockHeader     = "Sim-Time"
	maxRequestBytes = 1 << 20
)

type loadRequest struct {
	Config Config
	Part   int
	Lists  string // the origin that answers all but subscribeRepos for this relay, unless the hosts are remote too
}

// RelayServer is one relay of a Network in another process, which names it in Config.RemoteRelays.
// It serves one network after another. The zero value is ready.
type RelayServer struct {
	loaded atomic.Pointer[loadedRelay]
}

type loadedRelay struct {
	*Network
	lists http.Handler
}

// Close ends the network that is being served.
func (s *RelayServer) Close() { s.replace(nil) }

func (s *RelayServer) replace(l *loadedRelay) {
	if old := s.loaded.Swap(l); old != nil {
		old.Close()
	}
}

func (s *RelayServer) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var err error
	l, body := s.loaded.Load(), json.NewDecoder(http.MaxBytesReader(w, req.Body, maxRequestBytes))
	if told, err := time.Parse(time.RFC3339Nano, req.Header.Get(clockHeader)); err == nil && l != nil {
		l.clock.hear(told)
	}
	switch path := req.URL.Path; {
	case path == loadPath:
		var hostURLs map[int]string
		if hostURLs, err = s.load(req, body); err == nil {
			writeJSON(w, http.StatusOK, hostURLs)
			return
		}
	case l == nil:
		http.Error(w, "no run has begun", http.StatusServiceUnavailable)
		return
	case path == playPath:
		var start time.Time
		if err = body.Decode(&start); err == nil {
			err = l.play(req.Context(), start)
		}
	case path == requestsPath:
		_ = l.sendRequests(w) // fails only when the client has gone
		return
	case path == losePath:
		var commits []lostCommit
		if err = body.Decode(&commits); err == nil {
			err = l.lose(commits)
		}
	case path == statsPath:
	case path == syncPrefix+"subscribeRepos", l.cfg.RemoteHosts:
		l.only.ServeHTTP(w, req)
		return
	default:
		l.lists.ServeHTTP(w, req)
		return
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, http.StatusOK, l.Stats())
}

func (s *RelayServer) load(req *http.Request, body *json.Decoder) (hostURLs map[int]string, err error) {
	var asked loadRequest
	if err := body.Decode(&asked); err != nil {
		return nil, err
	}
	lists, urlErr := url.Parse(asked.Lists)
	n, err := newNetwork(asked.Config)
	if err := errors.Join(urlErr, err); err != nil {
		return nil, err
	}
	if asked.Part < 0 || asked.Part >= len(n.cfg.RemoteRelays) {
		return nil, fmt.Errorf("the network has no relay %d", asked.Part)
	}
	s.Close()
	n.only = n.relays[asked.Part]
	if err := n.buildTrees(req.Context()); err != nil {
		return nil, err
	}
	if n.cfg.RemoteHosts {
		if hostURLs, err = n.startHosts(); err != nil {
			return nil, err
		}
	}
	s.replace(&loadedRelay{n, httputil.NewSingleHostReverseProxy(lists)})
	return hostURLs, nil
}
