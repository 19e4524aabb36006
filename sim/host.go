package sim

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim/repo"
)

// Host is one PDS.
type Host struct {
	Index int
	URL   string
	Group HostGroup
	Repos int // at the start

	net       *Network
	first     int // its repos at the start are the Repos from this one
	gate      gate
	bandwidth *rate.Limiter // nil if unlimited
	workers   chan struct{} // a token for each that is busy; nil if unlimited
	faults    faultSet
	stream    *relay

	mu       sync.Mutex
	arrivals []listing // accounts that have come since the start
	arrived  map[int]bool
}

// listing is an account's place in a host's list.
type listing struct {
	createdMs int64
	repo      int
}

// Log returns the host's log.
func (h *Host) Log() *Log { return &h.gate.log }

// Requests returns a copy of the host's log.
func (h *Host) Requests() []Request { return h.Log().requests() }

// LimitHistory returns the limits that the host has had, in order, with the Window filled in.
func (h *Host) LimitHistory() []LimitChange {
	h.gate.mu.Lock()
	defer h.gate.mu.Unlock()
	return slices.Clone(h.gate.limits)
}

// layOutHosts gives each host a range of the repos.
func (n *Network) layOutHosts() {
	rest, sharing := 1.0, 0
	for _, g := range n.cfg.Hosts {
		if rest -= g.Share; g.Share == 0 {
			sharing += g.Count
		}
	}
	var ends []float64 // of each host's part, summed
	sum := 0.0
	for _, g := range n.cfg.Hosts {
		share := g.Share
		if share == 0 {
			share = max(rest, 0) * float64(g.Count) / float64(sharing)
		}
		for i := range g.Count {
			done := float64(i+1) / float64(g.Count)
			if g.Skewed {
				done = math.Log(float64(i+2)) / math.Log(float64(g.Count+1))
			}
			ends = append(ends, sum+share*done)
			h := &Host{Index: len(n.hosts), Group: g, net: n, bandwidth: newBandwidth(g.Bandwidth), arrived: map[int]bool{}}
			h.gate.setLimits(g.Limits)
			if g.Workers > 0 {
				h.workers = make(chan struct{}, g.Workers)
			}
			n.hosts = append(n.hosts, h)
		}
		sum += share
	}
	first := 0
	for i, h := range n.hosts {
		end := max(1, int(math.Round(ends[i]/sum*float64(n.cfg.Repos.Count))))
		h.first, h.Repos, first = first, end-first, end
		h.stream = &relay{net: n, ofHost: true, log: n.newLog(math.MaxInt64), offset: n.firstSeq(1000 * int64(h.Repos))}
	}
}

func (h *Host) dead() bool { return h.Group.Dead != "" }

// firstHostOf returns where a repo was at the start.
func (n *Network) firstHostOf(index int) int {
	return sort.Search(len(n.hosts), func(i int) bool { return n.hosts[i].first+n.hosts[i].Repos > index })
}

// admit adds an account to the host's list, unless it has been here before.
func (h *Host) admit(index int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.first <= index && index < h.first+h.Repos || h.arrived[index] {
		return
	}
	h.arrived[index] = true
	created := time.Now().UnixMilli()
	if len(h.arrivals) > 0 {
		created = max(created, h.arrivals[len(h.arrivals)-1].createdMs+1)
	}
	h.arrivals = append(h.arrivals, listing{createdMs: created, repo: index})
}

// view returns what this host believes of an account, and whether it knows the account at all.
func (h *Host) view(s standing) (standing, bool) {
	if s.host != h.Index {
		if f := s.former; f != nil && (f.host != h.Index || f.status != StatusActive) {
			f.disowned.Store(true)
		}
		if s.former == nil || s.former.host != h.Index {
			return s, false
		}
		s.status, s.rev, s.commit, s.listedRev = s.former.status, s.former.head.rev, s.former.head.cid(), ""
	}
	return s, s.status != StatusDeleted
}

func (s standing) claimedRev() string { return cmp.Or(s.listedRev, s.rev.String()) }

// defaultSlowness is what host-slow adds to each reply.
const defaultSlowness = Duration(3 * time.Second)

const syncPrefix = "/xrpc/com.atproto.sync."

// target returns the sync endpoint of a request, and the repo that it names or -1.
func (n *Network) target(r *http.Request) (endpoint string, index int) {
	endpoint, ok := strings.CutPrefix(r.URL.Path, syncPrefix)
	if !ok {
		endpoint = "other"
	}
	if found, ok := n.Lookup(r.FormValue("did")); ok {
		return endpoint, found.Index
	}
	return endpoint, -1
}

func (h *Host) serve(w http.ResponseWriter, r *http.Request) {
	n := h.net
	endpoint, index := n.target(r)
	x := h.gate.begin(&n.clock, w, r, endpoint, index, endpoint == "getRepo")
	defer x.end()
	n.stats.requests.Add(1)
	if h.dead() {
		<-r.Context().Done()
		panic(http.ErrAbortHandler)
	}
	if f := h.faults.of("limits"); f != nil {
		f.fire(-1)
	}
	if f := h.faults.of("host-down", "host-reset", "host-hang"); f != nil {
		f.fire(index)
		clear(x.Header())
		if x.line.status = 0; f.Kind == "host-down" {
			x.failAsProxy()
			return
		}
		if f.Kind == "host-hang" {
			<-r.Context().Done()
		}
		panic(http.ErrAbortHandler)
	}
	latency := h.Group.Latency
	if f := h.faults.of("host-slow"); f.met(index) {
		latency += cmp.Or(f.Delay, defaultSlowness)
	}
	if !x.admit(n, latency) || h.turnsAway(x, endpoint, index) || h.misanswers(x, endpoint, index) {
		return
	}
	if h.Group.OneQueue && endpoint != "getRepo" {
		h.awaitWorker()()
	}
	switch endpoint {
	case "getRepo":
		h.getRepo(x, index)
	case "listRepos":
		h.listRepos(x)
	case "getRepoStatus":
		if s, ok := h.find(x, index); ok {
			reply := statusReply(x.param("did"), s)
			if s.status == StatusActive {
				reply["rev"] = h.statedRev(index, s)
			}
			writeJSON(x, http.StatusOK, reply)
		}
	case "getLatestCommit":
		if f := h.faults.of("host-no-latest-commit"); f != nil {
			f.fire(index)
			x.WriteHeader(http.StatusInternalServerError)
		} else if s, ok := h.find(x, index); ok && x.active(s) {
			writeJSON(x, http.StatusOK, object{"cid": n.headOf(index, s).String(), "rev": h.statedRev(index, s)})
		}
	case "subscribeRepos":
		if h.faults.of("stream-expire") != nil {
			x.fail(http.StatusInternalServerError, "InternalServerError", "Internal Server Error")
			return
		} else if h.hasStream() {
			h.stream.subscribe(x)
			return
		}
		fallthrough
	default:
		x.fail(http.StatusNotImplemented, "MethodNotImplemented", "Method Not Implemented")
	}
}

func statusReply(did string, s standing) object {
	if s.status != StatusActive {
		return object{"did": did, "active": false, "status": s.status}
	}
	return object{"did": did, "active": true, "rev": s.claimedRev()}
}

// find returns the host's view of an account. If it has none, it answers the request.
func (h *Host) find(x *exchange, index int) (s standing, ok bool) {
	if index >= 0 {
		s, ok = h.view(h.net.standing(index))
	}
	if !ok {
		x.notFound()
	}
	return s, ok
}

func (x *exchange) notFound() {
	x.fail(http.StatusBadRequest, "RepoNotFound", "Could not find repo for DID: "+x.param("did"))
}

// active reports whether an account may be served. If not, it answers the request.
func (x *exchange) active(s standing) bool {
	if s.status != StatusActive {
		name := "Repo" + strings.ToUpper(s.status[:1]) + s.status[1:]
		x.fail(http.StatusBadRequest, name, "Repo has been "+s.status+": "+x.param("did"))
	}
	return s.status == StatusActive
}

// headOf returns a repo's commit CID. That of an idle repo takes hashing all its records.
func (n *Network) headOf(index int, s standing) CID {
	if !s.commit.IsZero() {
		return s.commit
	}
	head, known := n.idleHeads.Load(index)
	if !known {
		head, _ = n.idleHeads.LoadOrStore(index, n.baseHead(index, n.world.Base(index).Tree()).cid())
	}
	return head.(CID)
}

// listedRepo is an entry of listRepos.
type listedRepo struct {
	DID    string `json:"did"`
	Head   string `json:"head"`
	Rev    any    `json:"rev"`
	Active bool   `json:"active"`
	Status string `json:"status,omitempty"`
}

type repoPage struct {
	Cursor string       `json:"cursor,omitempty"`
	Repos  []listedRepo `json:"repos"`
}

func (p *repoPage) add(n *Network, index int, s standing) { p.Repos = append(p.Repos, n.row(index, s)) }

func (n *Network) row(index int, s standing) listedRepo {
	entry := listedRepo{DID: n.Repo(index).DID(), Rev: s.claimedRev(), Active: s.status == StatusActive}
	if n.exactHeads || !s.commit.IsZero() {
		entry.Head = n.headOf(index, s).String()
	}
	if !entry.Active {
		entry.Status = s.status
	}
	return entry
}

// listRepos lists by time of creation, with the reference PDS's cursor: "<Unix ms>::<DID>".
func (h *Host) listRepos(x *exchange) {
	limit, ok := x.intParam("limit", 500, 1, 1000)
	if !ok || !syncx.Sleep(x.request.Context(), h.Group.PageDelay.D()) {
		return
	}
	h.mu.Lock()
	arrivals := h.arrivals
	h.mu.Unlock()
	at := func(i int) listing {
		if i >= h.Repos {
			return arrivals[i-h.Repos]
		}
		return listing{createdMs: repo.Epoch/1000 + int64(i)*(repo.Span/1000/int64(h.Repos)), repo: h.first + i}
	}
	next, total := 0, h.Repos+len(arrivals)
	if cursor := x.param("cursor"); cursor != "" {
		text, did, ok := strings.Cut(cursor, "::")
		ms, err := strconv.ParseInt(text, 10, 64)
		if !ok || err != nil || did == "" {
			x.fail(http.StatusBadRequest, "InvalidRequest", "Malformed cursor")
			return
		}
		next = sort.Search(total, func(i int) bool {
			l := at(i)
			return l.createdMs > ms || l.createdMs == ms && h.net.Repo(l.repo).DID() > did
		})
	}
	page, last := repoPage{Repos: []listedRepo{}}, listing{}
	for ; next < total && len(page.Repos) < int(limit); next++ {
		if s, ok := h.view(h.net.standing(at(next).repo)); ok && !h.omits(at(next).repo) {
			last = at(next)
			if s.status != StatusActive && h.faults.of("host-lists-active").met(last.repo) {
				s.status = StatusActive
			}
			page.Repos = append(page.Repos, h.row(last.repo, s))
		}
	}
	if count := len(page.Repos); count > 0 {
		page.Cursor = strconv.FormatInt(last.createdMs, 10) + "::" + page.Repos[count-1].DID
	}
	x.line.records = int32(len(page.Repos))
	writeJSON(x, http.StatusOK, page)
}
