package actor

import "github.com/larkfeed/atmirror/internal/verify"

// A first commit loads an account as a fetch does, so it too waits for the word of each relay whose takedowns are not all known.

// Carried precedes a commit from a relay's stream. One that carries an account's creation will go on to tell of its takedown.
func (r *Repo) Carried(w World, relay string, ev *verify.Event) {
	if r.noteCarried(w, relay, ev.Rev); isFirst(ev) {
		r.Cleared(w, relay)
	}
}

// Vetted ends the wait that Judge has begun by setting Vetting.
func (r *Repo) Vetted() { r.Vetting, r.Review = false, r.Inbox > 0 }
