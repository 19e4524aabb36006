package actor

import (
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/verify"
)

// The shard alone knows whether the commits that a repo lacks may yet come. While they may, it puts the fetch off.

// HintIsDue reports whether Wake would take the host's word that the repo is behind.
func (s *State) HintIsDue(w World) bool { return s.HintAt != 0 && s.HintAt <= w.Now && s.Hint > s.Rev }

// GapIsDue reports whether Wake would call for the first try at a gap before the inbox's commits.
func (s *State) GapIsDue(w World) bool {
	return s.FetchAt != 0 && s.FetchAt <= w.Now && s.Served() && s.Behind && !s.Damaged && s.Inbox > 0 && s.RestUntil == 0
}

// InboxIsUnjudged reports whether a served repo's waiting commits have yet to get their chance to apply.
// An operator's resync may pass over a commit that an app fails on.
func (r *Repo) InboxIsUnjudged(w World) bool {
	if r.Inbox == 0 || !r.Served() || r.Damaged || r.Lacks() && r.Rev >= r.exported || (r.Forced || r.Lacks()) && r.Parked() {
		return false
	}
	return r.Review || r.Parked() || r.WaitsForKey() || r.AwaitsVouching(w)
}

// PutOffFetch has the repo looked at again after d. A download that has begun is given up, and counts toward the backoff.
func (r *Repo) PutOffFetch(w World, d time.Duration) {
	if r.Fetching {
		r.Epoch++
		r.strike(w)
	}
	r.FetchAt = max(w.Now.Add(d), r.FetchAt, r.spacedAt())
}

// AwaitsStream takes the commit of a download that no missing commit has called for, but an operator or more collections.
// It reports whether the download must wait, so that the commits up to that one apply singly. Ask again until it need not.
//
// The commit is a hint like any other, so the wait ends when the shard would have had the repo fetched for it.
func (r *Repo) AwaitsStream(w World, a *Attempt, c verify.Commit) (wait bool) {
	if !r.Served() || r.Parked() || r.Void(*a) || c.Rev <= r.Rev {
		return false
	}
	if r.exported != c.Rev {
		if future(w, c.Rev) || errors.Is(r.Signed(w, c), verify.ErrSignature) {
			return false
		}
		r.exported, r.Review = c.Rev, r.Inbox > 0
	}
	if r.Hint == 0 && !r.Behind {
		r.Hint, r.HintAt, a.Hint = c.Rev, w.Now.Add(HintGrace), c.Rev
	}
	return r.Review || !r.Behind && r.HintAt != 0
}
