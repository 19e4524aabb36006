package actor

import (
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A host says which commit a repo is at, in its listing and when asked. If that
// is not the held one, the repo is behind until it has that commit or the host
// takes its word back. No number of fetches disproves the host, since its export
// may be late.

const (
	// HintGrace lets the stream deliver a revision that a listing already shows.
	HintGrace = 3 * time.Second
	// PollEvery is how often a chosen repo is compared with a host that is not listed.
	PollEvery = 5 * time.Minute
	// unclearGrace is the wait before the host is asked about a row that told us nothing.
	unclearGrace = 30 * time.Second
	// For so long after a commit, the host's word may be from before it.
	overtakenFor = 15 * time.Second
)

// listedAt takes what a row from the repo's own host says of its commit.
func (r *Repo) listedAt(w World, c Claim) {
	switch {
	case !c.Active:
	case !r.Loaded():
		if r.Strikes > 0 && (c.Rev != r.Tried && c.Rev != 0 || c.Rev == 0 && c.Head != r.HintHead) {
			r.Tried, r.HintHead = c.Rev, c.Head
			r.retrySooner(w)
		}
	case !r.compare(w, c):
		if !r.Check {
			r.Check, r.Heard, r.CheckAt = true, heardNothing, w.Now.Add(unclearGrace)
		}
	case r.isPolled() && r.Active():
		r.endCheck(w) // The row has answered.
	}
}

// answeredAt takes what the host says of a loaded repo's commit when it is asked.
func (r *Repo) answeredAt(w World, c Claim) {
	if !r.compare(w, c) && c.Rev != 0 {
		r.expect(w, r.Rev+1, c.Head) // The host has gone back. Only its export can tell how far.
	}
}

// compare reports false if the claim names no commit, or an earlier one than is held.
func (r *Repo) compare(w World, c Claim) bool {
	if !r.Active() && !r.isAt(c) {
		r.unconfirm()
	}
	switch {
	case r.isAt(c):
		if r.Claimed {
			r.dropHint()
			r.catchUp()
		}
	case c.Rev > r.Rev:
		r.expect(w, c.Rev, c.Head)
	case r.mayHaveOvertaken(w):
	case (c.Rev == 0 || c.Rev == r.Rev) && c.Head != 0:
		r.expect(w, r.Rev+1, c.Head)
	default:
		return false
	}
	return true
}

// mayHaveOvertaken reports whether the held commit may be later than the host's word. Its
// signer chose its date, so that counts for nothing once their key has been replaced.
func (r *Repo) mayHaveOvertaken(w World) bool {
	changed := r.ChangedAt != 0 && w.Now < r.ChangedAt.Add(MaxFuture+overtakenFor)
	return w.Wall() < At(r.Rev.Time()).Add(overtakenFor) && (!changed || r.Key == "" || !r.copyLacks(r.Key))
}

// isAt reports whether a claim names the held commit, as far as it says.
func (s *State) isAt(c Claim) bool { return c.Rev == s.Rev && c.Head == 0 || s.holds(c.Head) }

// holds reports whether head names the held commit or, as some hosts have it, its tree.
func (s *State) holds(head atp.ShortCID) bool {
	return head != 0 && (head == s.Root.Short() || head == s.Head())
}

// Head names the held commit.
func (s *State) Head() atp.ShortCID {
	return atp.SumCID(atp.CodecCBOR, append(make([]byte, 0, 256), s.Commit...)).Short() // The copy stays on the stack.
}

// Resigned takes the commit that the host has named, if it is only the held one signed anew.
func (r *Repo) Resigned(w World, c verify.Commit) {
	if c.CID.Short() == r.HintHead && c.DID == r.DID && c.Rev == r.Rev && c.Data == r.Root && r.Signed(w, c) == nil {
		r.Commit = string(c.Block)
	}
}

// expect notes the host's claim to a commit, unless the stream is being given time for another.
func (r *Repo) expect(w World, rev atp.Rev, head atp.ShortCID) {
	known := rev <= r.Hint
	if r.Claimed {
		known = rev == r.Hint && (head == 0 || head == r.HintHead)
	}
	if !known && r.HintAt == 0 {
		r.Hint, r.HintHead, r.HintAt, r.Claimed = rev, head, w.Now.Add(HintGrace), true
	}
}

// Newest is the highest revision that is known of. It leaves out a Hint that
// only stands for "another commit".
func (s *State) Newest() atp.Rev {
	if s.Hint == s.Rev+1 {
		return max(s.Rev, s.Seen)
	}
	return max(s.Rev, s.Seen, s.Hint)
}

// DescribeHint says what the host has claimed.
func (s *State) DescribeHint() string {
	if s.Hint == s.Rev+1 {
		return "the host names another commit than the one that is held"
	}
	return "the host lists a newer revision than the stream has brought"
}

// followHint has the repo fetched, once the stream has had its chance.
func (r *Repo) followHint(w World) {
	if w.StreamBehind {
		r.HintAt = w.Now.Add(HintGrace)
		return
	}
	r.fallBehind(w, r.DescribeHint())
	if r.Relapses == 0 || r.Hint > r.Seen && r.Hint != r.Tried || r.Hint == r.Rev+1 {
		r.retrySooner(w)
	}
}

func (s *State) dropHint() { s.Hint, s.HintHead, s.HintAt, s.Claimed = 0, 0, 0, false }

// catchUp calls the repo synchronized once nothing newer is known of.
func (r *Repo) catchUp() {
	if r.Hint <= r.Rev || r.holds(r.HintHead) {
		r.dropHint()
	}
	// A hint that is still within its grace calls for no fetch yet.
	if r.Seen <= r.Rev && (r.Hint == 0 || r.HintAt != 0) && !r.Damaged {
		if r.Behind || !r.Lacks() {
			r.Problem = ""
		}
		if r.Behind = false; !r.Forced && !r.Lacks() {
			r.FetchAt = 0
			r.endFailures()
		}
	}
}

// poll schedules the next comparison with the host, in case no listing makes one.
func (r *Repo) poll(w World) {
	if w.Chosen {
		r.PollAt = w.Now.Add(PollEvery)
	}
}

// pollDue has the host asked, unless its listings are doing the job.
func (r *Repo) pollDue(w World) {
	if r.expire(w); w.ListedUntil > w.Now && r.Refusals != 1 {
		r.PollAt = w.ListedUntil
	} else if !r.Check {
		r.Check, r.Heard = true, heardNothing
	}
}
