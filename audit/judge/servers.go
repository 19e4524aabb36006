package judge

import (
	"net/http"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

func arrival(request sim.Request) record.Time { return record.Time(request.At.UnixNano()) }

// checkLimits takes any 429 for a breach, since every server states its true limit in every reply. It also counts
// each fixed window again, to show that the limits were tight enough to matter.
func (j *judge) checkLimits() {
	for _, server := range j.rec.Servers {
		var opened record.Time
		var used int
		for _, request := range server.Requests {
			j.Checked["requests to servers"]++
			at := arrival(request)
			if request.Status == http.StatusTooManyRequests {
				j.violate(OverLimit, at, "%s refused %s; its limit is %d in %v", server.Name, request.Endpoint, server.Limit, server.Window)
			}
			if at.Sub(opened) >= server.Window {
				opened, used = at, 0
			}
			if used++; server.Limit > 0 && at < j.rec.Quiet {
				j.PeakUse = max(j.PeakUse, float64(used)/float64(server.Limit))
			}
		}
	}
}

// transit is how much longer than another a request may take to reach its server.
const transit = 250 * time.Millisecond

// checkOperatorLimits holds a host that the nodes have a --host-limit for to that number, in any window. A stream does not count.
func (j *judge) checkOperatorLimits() {
	for _, server := range j.rec.Servers {
		if server.OperatorLimit == 0 {
			continue
		}
		var times []record.Time
		for _, request := range server.Requests {
			if request.Endpoint != "subscribeRepos" {
				times = append(times, arrival(request))
			}
		}
		slices.Sort(times)
		for i := server.OperatorLimit; i < len(times); i++ {
			j.Checked["requests under --host-limit"]++
			if took := times[i].Sub(times[i-server.OperatorLimit]); took < record.OperatorWindow-transit {
				j.violate(OverLimit, times[i], "%s got %d requests in %v; its --host-limit is %d in %v",
					server.Name, server.OperatorLimit+1, took, server.OperatorLimit, record.OperatorWindow)
			}
		}
	}
}

func (j *judge) eachFetch(fn func(sim.Request)) {
	for _, server := range j.rec.Servers {
		for _, request := range server.Requests {
			if request.Endpoint == "getRepo" && request.Repo >= 0 {
				fn(request)
			}
		}
	}
}

// firstFetches returns when each repo was first asked for. The mirror can hold nothing of it before that.
func (j *judge) firstFetches() []record.Time {
	first := slices.Repeat([]record.Time{never}, len(j.rec.Repos))
	j.eachFetch(func(request sim.Request) { first[request.Repo] = min(first[request.Repo], arrival(request)) })
	return first
}

// checkRefetches demands that new and rebuilt nodes copy from their peers.
func (j *judge) checkRefetches(e *epoch) {
	j.eachFetch(func(request sim.Request) {
		at, repo := arrival(request), &j.rec.Repos[request.Repo]
		if !e.holds(at) {
			return
		}
		window := j.window(at)
		if e.floor(int32(request.Repo), at) < 0 {
			window.Backfilled += request.Records
			return
		}
		if len(repo.Revs) == 1 && !repo.Acted {
			j.violate(Refetched, at, "%s, %v after it was seen", repo.DID, at.Sub(e.seen[request.Repo][0]))
		}
		if !repo.Acted && !slices.ContainsFunc(repo.Revs, func(r record.Revision) bool { return r.Damaged && r.At < at }) {
			window.Refetches++
		}
	})
}
