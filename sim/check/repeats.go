package check

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/sim"
)

// keyGrace is how long a mirror may take to learn of a key.
const keyGrace = 3 * time.Second

// Repeats measures the work that servers did again, or in vain, although the run gave no cause for it.
//
// An export counts for the time that its host takes to build it, or as one if that takes none.
// It counts whether or not the client waited, and so does asking for an account that does not exist.
func (log *RequestLog) Repeats(upsets Upsets, fig Figures) {
	hosts := log.net.Hosts()
	owed, wasted := make([]float64, len(hosts)), make([]float64, len(hosts))
	example := make([]string, len(hosts))
	fig["futile_fetches"] = 0
	for next := 0; next < len(log.exports); {
		repo := log.net.Repo(int(log.exports[next].repo))
		exports := log.exportsFrom(next, repo.Index)
		next += len(exports)
		host, history := repo.State().Host, repo.Timeline()
		cost := hosts[host].BuildTime(repo).Seconds()
		if cost == 0 {
			cost = 1
		}
		for i, r := range exports {
			if isFutile(r, history) {
				fig["futile_fetches"]++
				log.Culprits["futile_fetches"] = describe(repo) + " has an ML-DSA key"
			}
			if i == 0 || hadCause(exports[i-1], r, history, upsets) {
				owed[host] += cost
			} else {
				wasted[host] += cost
				example[host] = fmt.Sprintf("%s, asked for %d times", describe(repo), len(exports))
			}
		}
	}
	var hostRows, relayRows float64
	for i, host := range hosts {
		if host.Group.Dead != "" {
			continue
		}
		for _, r := range host.Log().All() {
			if r.Endpoint == "listRepos" {
				hostRows += float64(r.Records)
			} else if r.Endpoint == "getRepo" && r.Repo < 0 && r.Status != http.StatusTooManyRequests {
				wasted[i], example[i] = wasted[i]+1, "an account that does not exist"
			}
		}
		if owed[i] > 0 && fig.Raise("repeated_work_share_max", wasted[i]/owed[i]) {
			log.Culprits["repeated_work_share_max"] = fmt.Sprintf("host %d, with %s", i, example[i])
		}
	}
	for _, r := range log.net.RelayRequests() {
		if r.Endpoint == "listRepos" {
			relayRows += float64(r.Records)
		}
	}
	fig["host_listings"], fig["relay_listings"] = hostRows/float64(log.net.NumRepos()), relayRows/float64(log.net.NumRepos())
}

// hadCause reports whether anything since one export of a repo called for the next.
func hadCause(last, next sim.Request, history []sim.Event, upsets Upsets) bool {
	between := fate{sent: last.At, seen: next.At}
	if last.Spoiled || last.Rev == 0 && last.Status != 0 || between.during(upsets.Nodes) || between.during(upsets.Stream) {
		return true
	}
	return slices.ContainsFunc(history, func(e sim.Event) bool {
		unexported := e.At.After(last.At) || e.Rev > last.Rev
		return unexported && e.At.Before(next.At) && (e.Damage != "" || e.Kind != sim.EventCommit)
	})
}

// isFutile reports whether an export was asked for when the account had long had a key that no mirror can check.
func isFutile(r sim.Request, history []sim.Event) bool {
	var since time.Time
	for _, e := range history {
		switch {
		case e.At.After(r.At):
		case e.Kind == sim.EventIdentity:
			since = time.Time{}
		case e.Damage == sim.MLDSAKey && since.IsZero():
			since = e.At
		}
	}
	return !since.IsZero() && r.At.Sub(since) > keyGrace
}
