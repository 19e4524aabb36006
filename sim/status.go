package sim

import (
	"fmt"
	"net/http"
	"slices"
	"time"
)

// statusKinds are the faults in which servers disagree about an account's status.
var statusKinds = map[string]kind{
	"relay-hold":     {repo: (*Network).relayHold},
	"redirect-repo":  {repo: markAccount, defaultRepo: "idle"},
	"redirect-all":   {repo: markAccount, defaultRepo: "idle"},
	"refuse-export":  {repo: markAccount, defaultRepo: "idle"},
	"export-missing": {repo: markAccount, defaultRepo: "idle"},
	"store-gone":     {repo: markAccount, defaultRepo: "idle"},
	"host-banned":    {host: markHost},
	"host-no-status": {host: markHost},

	"host-lists-active":  {host: markHost},
	"host-redirect-list": {host: markHost},

	"relay-lists-active": {network: markNetwork},
	"relay-no-list":      {network: markNetwork},
	"relay-list-500":     {network: markNetwork},
	"relay-list-hang":    {network: markNetwork},
	"relay-no-status":    {network: markNetwork},
	"relay-status-500":   {network: markNetwork},
}

func markHost(n *Network, f *fault, h *Host) { h.faults.hold(n, f) }

func markNetwork(n *Network, f *fault) error {
	n.outages.hold(n, f)
	return nil
}

// met fires a fault, if there is one, and reports whether there was.
func (f *fault) met(index int) bool {
	if f != nil {
		f.fire(index)
	}
	return f != nil
}

// relayHold has the relay itself take down an account that its host goes on serving.
func (n *Network) relayHold(f *fault, a *account) {
	announce := func(status string) {
		a.record(EventRumor, a.rev, time.Now(), nil, labels{status, f.Kind})
		n.routeOf(a, f).fromRelay().send(accountFrame(a.did, status))
	}
	a.armed.add(f)
	announce(StatusTakendown)
	a.muted = f
	f.fire(a.index)
	n.undoLocked(f, a, func() {
		a.armed.remove(f)
		a.muted = nil
		announce(a.status)
	})
}

// view is what a relay says of an account.
func (r *relay) view(index int) standing {
	s := r.net.standing(index)
	if r.net.markOf(index, "relay-hold") != nil {
		s.status = StatusTakendown
	}
	return s
}

// longGone is the first row of a relay's listing. Any real one has accounts that no host remembers.
var longGone = listedRepo{DID: "did:plc:longgonelonggonelonggone", Rev: "", Status: StatusDeleted}

// misanswers answers a request that the relay lacks or fails, and reports whether it did.
func (r *relay) misanswers(x *exchange, endpoint string) bool {
	var f *fault
	switch endpoint {
	case "listRepos":
		f = r.net.outages.of("relay-no-list", "relay-list-500", "relay-list-hang")
	case "getRepoStatus":
		f = r.net.outages.of("relay-no-status", "relay-status-500")
	}
	if !f.met(-1) {
		return false
	}
	switch f.Kind {
	case "relay-no-list", "relay-no-status":
		x.fail(http.StatusNotFound, "NotFound", "Not Found")
	case "relay-list-hang":
		<-x.request.Context().Done()
	default:
		x.fail(http.StatusInternalServerError, "DatabaseError", "looking up account information")
	}
	return true
}

// strangerParam marks a request that a host has redirected. The spare relay plays the third party.
const strangerParam = "stranger"

// serveAsStranger knows no repo, and lists each as taken down.
func (r *relay) serveAsStranger(x *exchange, endpoint string) {
	if endpoint != "listRepos" {
		x.notFound()
		return
	}
	page := repoPage{Repos: []listedRepo{}}
	for index := range min(r.net.NumRepos(), 1000) {
		s := r.net.standing(index)
		s.status = StatusTakendown
		page.add(r.net, index, s)
	}
	writeJSON(x, http.StatusOK, page)
}

// misanswers answers a request in a way that the host's other answers do not bear out, and reports whether it did.
func (h *Host) misanswers(x *exchange, endpoint string, index int) bool {
	n, asksStatus := h.net, slices.Contains([]string{"getRepoStatus", "getLatestCommit"}, endpoint)
	var f *fault
	switch {
	case endpoint == "listRepos":
		f = h.faults.of("host-redirect-list")
	case endpoint == "getRepo":
		f = n.markOf(index, "redirect-repo", "redirect-all", "refuse-export", "export-missing", "store-gone")
	case asksStatus:
		if f = n.markOf(index, "redirect-all", "store-gone"); f == nil {
			f = h.faults.of("host-no-status")
		}
	}
	if !f.met(index) {
		return false
	}
	switch f.Kind {
	case "refuse-export":
		x.active(standing{status: StatusDeactivated})
	case "export-missing":
		x.fail(http.StatusBadRequest, "RepoNotFound", "Could not find repo")
	case "store-gone":
		x.fail(http.StatusBadRequest, "NotFound", "Repo not found")
	case "host-no-status":
		x.fail(http.StatusBadRequest, "NotFound", "Method not found")
	default:
		http.Redirect(x, x.request, fmt.Sprintf("%s%s?%s=1&%s", n.spare.url, x.request.URL.Path, strangerParam, x.request.URL.RawQuery), http.StatusFound)
	}
	return true
}
