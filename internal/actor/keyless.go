package actor

import "github.com/larkfeed/atmirror/internal/hosts/priority"

// Keyless is the class of a first fetch that waits for the directory's export to bring its
// key. No host serves that class, so the repo keeps no place from those that can be fetched.
// The shard looks such repos up as fast as the directory allows.
const Keyless = priority.Keyless

// AwaitsExport reports whether the export has yet to give its word on every DID.
func (w World) AwaitsExport() bool { return !w.Chosen && (!w.DirectoryRead || w.DirectoryPartial) }

// AwaitKey moves a first fetch into the class Keyless, or out of it. Call it after every event.
func (r *Repo) AwaitKey(w World) {
	if r.Class < Backfill {
		return
	}
	r.Class = Backfill
	// An entry from a log that is read in order counts only once all of it has been read, or a lookup agrees.
	unconfirmed := r.Origin == Unresolved || r.Origin == FromExport && !w.DirectoryPartial && r.ResolvedAt == 0
	if w.AwaitsExport() && unconfirmed && r.Known && r.Rev == 0 && !r.isWeb() {
		r.Class = Keyless
	}
}
