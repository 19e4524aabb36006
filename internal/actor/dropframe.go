package actor

import "github.com/larkfeed/atmirror/internal/verify"

// DropFrame takes the place of Buffer if the disk has no room for the frame. A fetch makes up for it.
func (r *Repo) DropFrame(w World, ev *verify.Event) { r.Buffer(w, ev, MaxInboxBytes+1) }
