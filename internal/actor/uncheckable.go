package actor

import (
	"cmp"
	"errors"

	"github.com/larkfeed/atmirror/internal/atp"
)

// While a DID has no key that we can use, its commits are dropped and its host is not asked for exports. What is
// held stays served. Any change of key ends the backoff, and one fetch then brings the repo up to date.

var errKeyless = errors.New("its DID names no signing key that is supported")

// Uncheckable reports whether a repo has a kind of key that is not supported, and is active or would be with another.
func (s *State) Uncheckable() bool {
	if !s.Key.Unsupported() || !s.Known && s.Rev == 0 {
		return false
	}
	return s.Active() || s.Objection() == "" && !s.Removed() && s.Status != Deleted && s.Status != Blocked
}

// LacksUsableKey reports whether a fetch is sure to fail. One that is for the held revision takes no key.
func (s *State) LacksUsableKey() bool {
	forHeld := s.Damaged || !s.Behind && s.Newest() <= s.Rev && (s.Lacks() || s.awaitsCopy())
	return (s.Key == "" || s.Key.Unsupported()) && !forHeld
}

// AwaitUsableKey puts off the fetch of such a repo, whose DID has just been looked up.
func (r *Repo) AwaitUsableKey(w World) {
	r.FetchFailed(w, cmp.Or(r.Key.Err(), errKeyless), !r.followed(w))
}

// noteUncheckable takes a commit under a key of an unsupported kind. It may be anyone's, so it is only a hint.
func (r *Repo) noteUncheckable(w World, rev atp.Rev) {
	if !r.Loaded() {
		r.discover(w)
		return
	} else if !r.Claimed {
		r.Hint, r.HintAt = max(r.Hint, rev), 0
	}
	if r.Active() {
		r.fallBehind(w, r.Key.Err().Error())
	}
}
