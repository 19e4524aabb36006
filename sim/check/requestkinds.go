package check

import (
	"net/http"
	"time"
)

// requestKinds names the figures that divide a load's requests, by method.
var requestKinds = map[string]string{"getRepo": "exports", "listRepos": "later_pages", "getRepoStatus": "questions", "getLatestCommit": "questions"}

// countKinds divides the requests that reached hosts until the last repo was loaded.
func (log *RequestLog) countKinds(l *Ledger, fig Figures) {
	var end time.Time
	for i := range log.net.NumRepos() {
		if base, _ := log.net.Repo(i).Base(); base != 0 && l.loadedAt(i, time.Time{}).After(end) {
			end = l.loadedAt(i, time.Time{})
		}
	}
	counts := map[string]float64{}
	for _, host := range log.net.Hosts() {
		listed := false
		for _, r := range host.Log().All() {
			kind, known := requestKinds[r.Endpoint]
			switch {
			case r.At.After(end):
				continue
			case host.Group.Dead != "":
				kind = "dead"
			case !known:
				kind = "other"
			case r.Endpoint == "listRepos" && !listed:
				kind, listed = "first_pages", r.Status == http.StatusOK && r.Records == 0
			}
			counts[kind]++
		}
	}
	for kind, n := range counts {
		fig["load_requests_"+kind] = n
	}
}
