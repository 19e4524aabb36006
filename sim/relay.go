package sim

import (
	"math"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/sim/repo"
)

// relay is one numbering of the frames of some hosts, and the lists that a relay keeps.
type relay struct {
	net      *Network
	url      string
	part     int
	log      *frameLog
	spare    bool
	ofHost   bool // it is only a host's own stream
	gate     gate
	stalling faultSet // which new consumers meet too

	mu        sync.Mutex
	offset    int64  // added to a frame's number, gives its seq
	floor     int64  // frames with numbers up to this are forgotten
	forgetter *fault // the fault that set floor
	consumers map[*consumer]struct{}
	expiries  []time.Time // when it was given a cursor from before its window
}

// addRelays makes a relay for each part of the hosts, and a spare for the first.
func (n *Network) addRelays() {
	for part := range n.cfg.Relay.Parts {
		n.relays = append(n.relays, &relay{
			net: n, part: part, log: n.newLog(n.cfg.Relay.ReplayBytes), offset: n.firstSeq(20_000_000_000 + int64(part)*1_000_000_000),
		})
	}
	n.spare = &relay{net: n, log: n.relays[0].log, offset: n.firstSeq(500_000_000), spare: true}
}

func (n *Network) newLog(limit int64) *frameLog {
	return &frameLog{limit: limit, timed: n.cfg.Relay.TimeCursors}
}

// firstSeq returns a stream's offset. Where seqs are times, it only sets streams' clocks apart by a moment.
func (n *Network) firstSeq(counted int64) int64 {
	if n.cfg.Relay.TimeCursors {
		return counted % 997
	}
	return counted
}

func (n *Network) relayOf(host int) *relay { return n.relays[host%len(n.relays)] }

func (r *relay) carries(host int) bool { return r.net.relayOf(host).part == r.part }

func (r *relay) lists(h *Host) bool { return r.carries(h.Index) && !h.Group.Unlisted }

func (r *relay) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	n := r.net
	endpoint, index := n.target(req)
	x := r.gate.begin(&n.clock, w, req, endpoint, index, false)
	defer x.end()
	if f := n.outages.of("relay-down", "relay-expire"); f != nil && r == n.relays[0] {
		if f.Kind == "relay-down" {
			f.fire(-1)
		}
		x.failAsProxy()
		return
	}
	if r.spare && n.outages.of("spare-down").met(-1) {
		x.failAsProxy()
		return
	}
	if x.param(strangerParam) != "" {
		r.serveAsStranger(x, endpoint)
		return
	}
	if r.misanswers(x, endpoint) {
		return
	}
	switch endpoint {
	case "subscribeRepos":
		r.subscribe(x)
	case "listHosts":
		r.listHosts(x)
	case "getHostStatus":
		r.hostStatus(x)
	case "listRepos":
		r.listRepos(x)
	case "listReposByCollection":
		r.listReposByCollection(x)
	case "getRepo", "getRepoStatus", "getLatestCommit":
		r.serveRepo(x, endpoint, index)
	default:
		x.fail(http.StatusNotFound, "NotFound", "Not Found")
	}
}

func (r *relay) serveRepo(x *exchange, endpoint string, index int) {
	if index < 0 || !r.carries(r.net.standing(index).host) {
		x.fail(http.StatusNotFound, "RepoNotFound", "account not found")
		return
	}
	switch s := r.view(index); {
	case endpoint == "getRepo":
		http.Redirect(x, x.request, r.net.hosts[s.host].URL+x.request.URL.RequestURI(), http.StatusFound)
	case endpoint == "getRepoStatus":
		writeJSON(x, http.StatusOK, statusReply(x.param("did"), s))
	case x.active(s):
		writeJSON(x, http.StatusOK, object{"cid": r.net.headOf(index, s).String(), "rev": s.rev.String()})
	}
}

func (h *Host) entry() object {
	status := "active"
	if h.faults.of("host-banned").met(-1) {
		status = "banned"
	}
	return object{"hostname": strings.TrimPrefix(h.URL, h.net.origin("")), "accountCount": h.Repos, "status": status, "seq": 0}
}

func (r *relay) hostStatus(x *exchange) {
	if h := r.net.hostNamed(x.param("hostname")); h != nil && r.lists(h) {
		writeJSON(x, http.StatusOK, h.entry())
		return
	}
	x.fail(http.StatusNotFound, "HostNotFound", "host not found")
}

// pageRows offers rows to add, from the request's cursor, until it has taken the request's limit.
// It returns the next cursor: a row number, as the reference relay's is, or "" after a short page.
func pageRows(x *exchange, defaultLimit int64, rows int, add func(row int) bool) (cursor string, ok bool) {
	limit, ok := x.intParam("limit", defaultLimit, 1, 1000)
	if !ok {
		return "", false
	}
	row, ok := x.intParam("cursor", 0, 0, math.MaxInt32)
	for ; ok && row < int64(rows) && int64(x.line.records) < limit; row++ {
		if add(int(row)) {
			x.line.records++
		}
	}
	if int64(x.line.records) == limit {
		cursor = strconv.FormatInt(row, 10)
	}
	return cursor, ok
}

func (r *relay) listHosts(x *exchange) {
	page := struct {
		Cursor string   `json:"cursor,omitempty"`
		Hosts  []object `json:"hosts"`
	}{Hosts: []object{}}
	cursor, ok := pageRows(x, 200, len(r.net.hosts), func(row int) bool {
		h := r.net.hosts[row]
		if r.lists(h) {
			page.Hosts = append(page.Hosts, h.entry())
		}
		return r.lists(h)
	})
	if page.Cursor = cursor; ok {
		writeJSON(x, http.StatusOK, page)
	}
}

func (r *relay) listRepos(x *exchange) {
	n, page := r.net, repoPage{Repos: []listedRepo{}}
	activeOnly := n.outages.of("relay-lists-active").met(-1)
	if !activeOnly && x.param("cursor") == "" {
		page.Repos, x.line.records = append(page.Repos, longGone), 1
	}
	cursor, ok := pageRows(x, 500, n.NumRepos(), func(row int) bool {
		if row < len(n.accounts) {
			row = n.scatter(row)
		}
		s, luck := r.view(row), repo.NewRand(n.cfg.Seed, saltListed, uint64(row))
		listed := (s.status == StatusActive || !activeOnly) && r.carries(s.host) && luck.Float() < n.cfg.Relay.ListedShare
		if listed {
			page.add(n, row, s)
		}
		return listed
	})
	if page.Cursor = cursor; ok {
		writeJSON(x, http.StatusOK, page)
	}
}

// interrupt drops every consumer, or stalls it if that is the fault. A fault fires once for each.
func (r *relay) interrupt(f *fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for c := range r.consumers {
		if !strings.HasSuffix(f.name(), "-stall") {
			c.cancel()
		} else if c.stalled.CompareAndSwap(nil, f) {
			r.net.outages.add(f) // until the consumer gives up
		}
		if f != nil {
			f.fire(-1)
		}
	}
}

// forget empties the replay window, and may start the numbering again from 1.
func (r *relay) forget(f *fault, renumber bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _, w := r.log.seek(math.MaxInt64)
	if r.floor, r.forgetter = w.number, f; renumber {
		r.offset = -w.number
	}
}
