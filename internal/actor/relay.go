package actor

// A relay's takedowns and bans hide an account whatever its host says. They never purge.

// noteRelay keeps track of a takedown that may be a relay's own.
func (r *Repo) noteRelay(c Claim) {
	if c.TakenDown() {
		r.Upstream, r.Explained, r.Relay = true, false, c.Relay
	} else if c.Active && r.HeldBy(c.Relay) {
		r.Explained = true
	}
}

// HeldBy reports whether a relay's takedown stands until that relay lifts it.
// Format 1 did not record the relay.
func (s *State) HeldBy(relay string) bool {
	return s.Upstream && !s.Explained && (s.Relay == relay || s.Relay == "")
}

// Relayed takes a relay's row or answer. Any status but a takedown is only its
// copy of what the host once said.
func (r *Repo) Relayed(w World, c Claim) {
	switch {
	case r.Removed() && c.TakenDown():
		r.noteRelay(c)
	case r.ignores(w):
	case c.Active && !c.Redirected && r.HeldBy(c.Relay):
		r.noteRelay(c)
		r.suspect(w, ByRelay, c)
	case !c.TakenDown(), r.Upstream:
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
	if r.Active() {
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
	if s.Upstream {
		return !s.Explained
	}
	return s.Loaded() || s.Relay != "" && s.Active()
}
