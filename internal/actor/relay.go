package actor

import (
	"slices"
	"strings"
)

// A relay's takedowns and bans hide an account whatever its host says. They never purge.

// noteRelay keeps track of takedowns that may be the relays' own, each apart from the others.
func (r *Repo) noteRelay(c Claim) {
	switch {
	case c.TakenDown():
		if !r.Upstream || r.Explained || r.Relay == "" {
			r.Relay = c.Relay
		} else if !r.ToldBy(c.Relay) {
			r.Relay += " " + c.Relay
		}
		r.Upstream, r.Explained = true, false
	case c.Active && r.ToldBy(c.Relay):
		r.Relay = strings.Join(slices.DeleteFunc(strings.Fields(r.Relay), func(relay string) bool { return relay == c.Relay }), " ")
		r.Explained, r.Own = r.Explained || r.Relay == "", r.Own && r.Relay != ""
	}
}

// explainBy takes the host's takedown for the cause of the relays', unless theirs came first.
func (r *Repo) explainBy(c Claim, isHosts bool) {
	r.Explained = r.Explained || isHosts && r.Upstream && !r.Own && c.TakenDown()
}

// NotTakenDownByHost says that a takedown which stands is not the host's.
func (r *Repo) NotTakenDownByHost() { r.Own = r.Own || r.Upstream && !r.Explained }

// ToldBy reports whether a relay has told of a takedown, and not of its end. Format 1 did not record the relay.
func (s *State) ToldBy(relay string) bool {
	return s.Upstream && (s.Relay == "" && !s.Explained || slices.Contains(strings.Fields(s.Relay), relay))
}

// HeldBy reports whether that takedown stands until the relay lifts it.
func (s *State) HeldBy(relay string) bool { return s.ToldBy(relay) && !s.Explained }

// ClearedBy reports whether a relay need not be asked before the account is loaded.
func (s *State) ClearedBy(relay string) bool { return s.Rev == 0 && !s.Upstream && s.Relay == relay }

// HasLeft reports whether the account has been seen to move away from a host.
func (s *State) HasLeft(host string) bool { return host != s.Host && s.Retired.has(mark(host)) }

// Relayed takes a relay's row or answer. Any status but a takedown is only its
// copy of what the host once said.
func (r *Repo) Relayed(w World, c Claim) {
	switch {
	case r.Removed() && c.TakenDown():
		r.noteRelay(c)
	case r.ignores(w):
	case c.Active && !c.Redirected && r.ToldBy(c.Relay):
		held := r.HeldBy(c.Relay)
		if r.noteRelay(c); held {
			r.suspect(w, ByRelay, c)
		}
	case !c.TakenDown(), r.ToldBy(c.Relay):
	case r.saidActive() && (r.Rev != 0 || r.Fetching || r.Inbox > 0), r.Check:
		r.noteRelay(c)
		r.suspect(w, ByRelay, c)
	default:
		// A host that calls it active will cause a check.
		r.noteRelay(c)
		if r.saidActive() {
			r.decide(ByRelay, c.status())
			r.poll(w)
		}
	}
}

// Cleared notes that a relay lists the account as active, so that it need not be
// asked before the first load.
func (r *Repo) Cleared(w World, relay string) {
	if r.Rev == 0 && r.Relay == "" && !r.Upstream && !r.ignores(w) {
		r.Relay = relay
	}
}

// Banned says that a relay bans the repo's host, which is then asked nothing. Once
// the ban is over, a listing or a poll brings the account back.
func (r *Repo) Banned(w World) {
	if r.Removed() || !r.Loaded() && !r.HasKey(w) {
		return // Its DID may yet name another host.
	}
	if r.showable() {
		r.decide(ByRelay, Takendown)
		r.explain(aboutHiding + "a relay bans its host")
	}
	r.Check, r.CheckAt, r.Heard, r.Urgent, r.Disputes = false, 0, "", false, 0
	if r.PollAt == 0 {
		r.poll(w)
	}
}

// RelaysMatter reports whether a takedown, or its end, that the stream lost would otherwise go unnoticed.
func (s *State) RelaysMatter() bool {
	return s.Loaded() || s.Upstream && !s.Explained || s.Rev == 0 && s.Relay != ""
}
