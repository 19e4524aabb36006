package check

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// listPage is the most repos that one listRepos reply holds.
const listPage = 1000

// RequestLog is what the hosts and the directory were asked during a run.
type RequestLog struct {
	// Culprits names, by figure, the repo or host that set it.
	Culprits map[string]string

	net     *sim.Network
	exports []logged // the getRepo requests that were not refused, in order of their repos
}

// logged is where a request for a repo stands in a host's log.
type logged struct{ repo, host, line int32 }

// ReadRequests indexes the simulator's logs as they stand.
func ReadRequests(net *sim.Network) *RequestLog {
	log := &RequestLog{Culprits: map[string]string{}, net: net, exports: make([]logged, 0, net.Stats().Requests)}
	for _, host := range net.Hosts() {
		for i, r := range host.Log().All() {
			if r.Endpoint == "getRepo" && r.Repo >= 0 && r.Status != http.StatusTooManyRequests {
				log.exports = append(log.exports, logged{int32(r.Repo), int32(host.Index), int32(i)})
			}
		}
	}
	slices.SortFunc(log.exports, func(a, b logged) int { return cmp.Or(cmp.Compare(a.repo, b.repo), cmp.Compare(a.line, b.line)) })
	return log
}

// exportsOf returns a repo's getRepo requests in order of time.
func (log *RequestLog) exportsOf(repo int) []sim.Request {
	first, _ := slices.BinarySearchFunc(log.exports, repo, func(e logged, repo int) int { return cmp.Compare(int(e.repo), repo) })
	return log.exportsFrom(first, repo)
}

func (log *RequestLog) exportsFrom(first, repo int) (exports []sim.Request) {
	for _, e := range log.exports[first:] {
		if int(e.repo) != repo {
			break
		}
		exports = append(exports, log.net.Hosts()[e.host].Log().At(int(e.line)))
	}
	slices.SortStableFunc(exports, func(a, b sim.Request) int { return a.At.Compare(b.At) }) // It may have migrated.
	return exports
}

// Waste counts requests that were refused, or that asked for what the feed had
// already shown the mirror to have.
func (log *RequestLog) Waste(l *Ledger, fig Figures) {
	var requests, refused, needless, broken float64
	for i, host := range log.net.Hosts() {
		for _, r := range host.Log().All() {
			requests++
			if r.Status == http.StatusTooManyRequests {
				refused++
				log.Culprits["refused"] = fmt.Sprintf("host %d, %s at %s", i, r.Endpoint, r.At.UTC().Format(clock))
			}
		}
	}
	for next := 0; next < len(log.exports); {
		repo := int(log.exports[next].repo)
		exports := log.exportsFrom(next, repo)
		next += len(exports)
		if fig.Raise("fetches_per_repo_max", float64(len(exports))) {
			log.Culprits["fetches_per_repo_max"] = describe(log.net.Repo(repo))
		}
		h := l.view(repo)
		for _, r := range exports {
			if a := h.latestAt(r.At); r.Rev != 0 && a.kind() != KindPurge && a.rev == r.Rev {
				needless++
				log.Culprits["needless_fetches"] = describe(log.net.Repo(repo))
			}
			if r.Records > 0 && !r.Whole {
				broken++
			}
		}
	}
	fig["host_requests"], fig["refused"], fig["needless_fetches"] = requests, refused, needless
	fig["broken_exports"] = broken
	log.countKinds(l, fig)
	fig.Ratio("refused_share", refused, requests)

	fig["lookups"], fig["needless_lookups"], fig["late_lookups"], fig["directory_refused"] = 0, 0, 0, 0
	directory := log.net.DirectoryLog()
	fig["directory_requests_per_s_max"], fig["lookups_per_s_max"] = peakRate(directory, ""), peakRate(directory, "lookup")
	races := lookupRaces{asked: map[int]bool{}}
	for _, r := range directory.All() {
		if r.Status == http.StatusTooManyRequests {
			fig["directory_refused"]++
		}
		if r.Endpoint != "lookup" || r.Repo < 0 {
			continue
		}
		fig["lookups"]++
		loaded := l.loadedAt(r.Repo, r.At)
		late := races.isLate(r, loaded)
		if loaded.Before(r.At) && !slices.ContainsFunc(log.net.Repo(r.Repo).History(0), isAccountEvent) {
			if late {
				fig["late_lookups"]++
			}
			fig["needless_lookups"]++
			log.Culprits["needless_lookups"] = fmt.Sprintf("%s after the load of %s", r.At.Sub(loaded).Round(time.Millisecond), describe(log.net.Repo(r.Repo)))
		}
	}
}

// peakRate returns the requests a second in the busiest window, of those to an endpoint, or of all if it is "".
func peakRate(requests *sim.Log, endpoint string) float64 {
	var window []time.Time
	most := 0
	for _, r := range requests.All() {
		if endpoint == "" || r.Endpoint == endpoint {
			for window = append(window, r.At); r.At.Sub(window[0]) >= windowSeconds*time.Second; {
				window = window[1:]
			}
			most = max(most, len(window))
		}
	}
	return float64(most) / windowSeconds
}

func isAccountEvent(e sim.Event) bool {
	return e.Kind != sim.EventCommit && e.Kind != sim.EventSync
}

// perSecond returns the allowance of the bucket that getRepo is charged to, or of a hidden count that is lower.
func perSecond(l sim.Limits) float64 {
	limit := cmp.Or(l.RepoLimit, l.Limit, l.HiddenLimit)
	return float64(min(limit, cmp.Or(l.HiddenLimit, limit))) / l.Window.D().Seconds()
}

// shared says whether other requests take from getRepo's allowance.
func shared(l sim.Limits) bool { return l.RepoLimit == 0 || l.HiddenLimit > 0 }

// allowance returns how many requests a host would have taken during span.
func allowance(changes []sim.LimitChange, span Span) (requests float64) {
	var limits sim.Limits
	for _, c := range changes {
		if c.At.After(span.To) {
			break
		}
		if c.At.After(span.From) {
			requests += perSecond(limits) * c.At.Sub(span.From).Seconds()
			span.From = c.At
		}
		limits = c.Limits
	}
	return requests + perSecond(limits)*span.To.Sub(span.From).Seconds()
}

// floorOf returns the seconds that a host's rate limit or its workers need for one export of each repo that can be loaded.
func floorOf(host *sim.Host) (floor float64) {
	var requests, work float64
	for repo := range host.FirstRepos {
		if repo.BaseStatus() == sim.StatusActive && !repo.State().Unreachable {
			build := host.BuildTime(repo).Seconds()
			requests, work, floor = requests+1, work+build, max(floor, build)
		}
	}
	if host.Group.Workers > 0 {
		floor = max(floor, work/float64(host.Group.Workers))
	}
	if shared(host.Group.Limits) {
		requests += math.Ceil(float64(host.Repos)/listPage) + 1 // The end of a listing is an empty page.
	}
	if rate := perSecond(host.LimitHistory()[0].Limits); rate > 0 {
		floor = max(floor, requests/rate)
	}
	return floor
}

// Pace compares each limited host's backfill with the floor that its limit sets.
// Hosts whose floor is at least half the longest are big, and are judged on how
// much of their allowance was used. The others are judged on how late they
// finished. Hosts in skip had a fault, and are not judged.
func (log *RequestLog) Pace(l *Ledger, started time.Time, skip map[int]bool, fig Figures) {
	hosts := log.net.Hosts()
	floors, finished := make([]float64, len(hosts)), make([]time.Time, len(hosts))
	for i, host := range hosts {
		if !skip[i] {
			floors[i] = floorOf(host)
		}
	}
	for i := range log.net.NumRepos() {
		repo := log.net.Repo(i)
		if base, _ := repo.Base(); base != 0 {
			host := repo.State().Host
			if at := l.loadedAt(i, time.Time{}); at.After(finished[host]) {
				finished[host] = at
			}
		}
	}
	longest := slices.Max(floors)
	last := slices.MaxFunc(finished, time.Time.Compare)
	if floor := max(longest, log.net.ExportFloor().Seconds()); floor > 0 && l.Totals().Loaded > 0 {
		fig["load_floor_s"], fig["load_floor_ratio"] = floor, last.Sub(started).Seconds()/floor
		i := slices.IndexFunc(finished, last.Equal)
		log.Culprits["load_floor_ratio"] = fmt.Sprintf("host %d, with a floor of %.1f s, finished after %.1f s", i, floors[i], last.Sub(started).Seconds())
	}
	for i, host := range hosts {
		switch {
		case floors[i] == 0 || finished[i].IsZero() || perSecond(host.LimitHistory()[0].Limits) == 0:
		case floors[i] >= longest/2:
			span, served := Span{host.Log().At(0).At, finished[i]}, 0.0
			for _, r := range host.Log().All() {
				if r.At.Before(span.To) && r.Status != http.StatusTooManyRequests && (shared(host.Group.Limits) || r.Endpoint == "getRepo") {
					served++
				}
			}
			fig.Lower("big_host_allowance_share", served/allowance(host.LimitHistory(), span))
			fig.Raise("big_host_floor_ratio", finished[i].Sub(started).Seconds()/floors[i])
		case len(host.LimitHistory()) == 1:
			if fig.Raise("small_host_overrun_s", finished[i].Sub(started).Seconds()-1.1*floors[i]) {
				log.Culprits["small_host_overrun_s"] = fmt.Sprintf("host %d, %d repos, floor %.1f s, %d requests", i, host.Repos, floors[i], host.Log().Len())
			}
		}
	}
}
