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

// What a Network asks of a RelayServer. Each is answered with its Stats.
const (
	loadPath  = "/sim/load"
	playPath  = "/sim/play" // answered when the traffic has ended
	statsPath = "/sim/stats"

	maxRequestBytes = 1 << 20
)

type loadRequest struct {
	Config Config
	Part   int
	Lists  string // the origin that answers all but subscribeRepos for this relay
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
	switch path := req.URL.Path; {
	case path == loadPath:
		l, err = s.load(req, body)
	case l == nil:
		http.Error(w, "no run has begun", http.StatusServiceUnavailable)
		return
	case path == playPath:
		var start time.Time
		if err = body.Decode(&start); err == nil {
			err = l.play(req.Context(), start)
		}
	case path == syncPrefix+"subscribeRepos":
		l.only.ServeHTTP(w, req)
		return
	case path != statsPath:
		l.lists.ServeHTTP(w, req)
		return
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, http.StatusOK, l.Stats())
}

func (s *RelayServer) load(req *http.Request, body *json.Decoder) (*loadedRelay, error) {
	var asked loadRequest
	if err := body.Decode(&asked); err != nil {
		return nil, err
	}
	lists, urlErr := url.Parse(asked.Lists)
	n, err := newNetwork(asked.Config)
	if err := errors.Join(urlErr, err); err != nil {
		return nil, err
	}
	if asked.Part < 0 || asked.Part >= len(n.relays) {
		return nil, fmt.Errorf("the network has no relay %d", asked.Part)
	}
	s.Close()
	n.only = n.relays[asked.Part]
	if err := n.buildTrees(req.Context()); err != nil {
		return nil, err
	}
	l := &loadedRelay{n, httputil.NewSingleHostReverseProxy(lists)}
	s.replace(l)
	return l, nil
}
