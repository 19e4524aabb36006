package actor

import (
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Reasons why an export's commit is not taken.
var (
	ErrNotNewer = errors.New("the host's export is no newer than our copy")
	ErrNoKey    = errors.New("the key must be looked up first")
	ErrVoid     = errors.New("the repo changed during the fetch")
)

// Attempt remembers what was known when a download began.
type Attempt struct {
	Epoch uint64
	Hint  atp.Rev
}

// BeginFetch makes the repo keep its stream events from now on.
func (r *Repo) BeginFetch() Attempt {
	r.Fetching = true
	return Attempt{Epoch: r.Epoch, Hint: r.Hint}
}

// Void reports whether the attempt can no longer be of use: the status or host
// has changed, or a late commit has closed the gap.
func (r *Repo) Void(a Attempt) bool { return a.Epoch != r.Epoch || !r.NeedsFetch() }

// Admit checks the commit that an export would bring the repo to. The caller
// proves the tree.
func (r *Repo) Admit(w World, a Attempt, c verify.Commit) error {
	switch {
	case r.Void(a):
		return ErrVoid
	case c.DID != r.DID:
		return fmt.Errorf("%w: the export is of another repo", verify.ErrMalformed)
	case future(w, c.Rev):
		return fmt.Errorf("the export's revision %s is in the future", c.Rev)
	case r.Seeded && r.Class != Backfill && c.Rev < a.Hint:
		// The commits between were let go, so the host must be asked in any case.
		return fmt.Errorf("the seed's copy is at %s, and the stream has shown %s", c.Rev, a.Hint)
	case c.Rev < r.Rev:
		return fmt.Errorf("%w: it is at %s, before %s", ErrNotNewer, c.Rev, r.Rev)
	case c.Rev == r.Rev && r.Loaded() && c.Data != r.Root:
		return fmt.Errorf("%w: it has other contents under the same revision %s", ErrNotNewer, c.Rev)
	case c.Rev == r.Rev && r.Loaded():
		return ErrNotNewer
	case !r.HasKey(w):
		return ErrNoKey
	case r.Key == "":
		return verify.ErrSignature
	}
	return c.Verify(r.Key)
}

// Fetched moves the repo to an admitted commit whose tree was complete.
func (r *Repo) Fetched(w World, a Attempt, c verify.Commit) {
	if r.Seeded && r.Hint > c.Rev {
		r.HintAt = w.Now.Add(HintGrace)
	} else {
		r.disprove(a, c.Rev)
	}
	if r.Rev == 0 {
		r.Strikes = 0 // A first load says nothing about the host's commits.
	} else {
		r.strike(w)
	}
	// The inbox goes first. If it leaves the repo short of Seen, Reviewed
	// schedules the next fetch.
	r.Behind, r.Forced, r.Damaged, r.FetchAt, r.VerifiedAt = false, false, false, 0, w.Now
	r.advance(w, c)
	r.Review = true
}

// NotNewer takes an export that had nothing for us.
func (r *Repo) NotNewer(w World, a Attempt, err error) {
	r.disprove(a, r.Rev)
	r.Forced = false
	r.catchUp()
	if r.NeedsFetch() {
		r.FetchFailed(w, err, false)
		return
	}
	r.strike(w)
	if err != ErrNotNewer { //nolint:errorlint // A wrapped one has more to say.
		r.explain(err.Error())
	}
}

// FetchFailed schedules the next attempt. Failures that may pass are retried
// within RetryCap; the others ever more rarely, until new evidence arrives.
func (r *Repo) FetchFailed(w World, err error, transient bool) {
	limit := GiveUpCap
	if transient {
		limit = RetryCap
	}
	r.FetchAt = w.Now.Add(backoff(r.Strikes, limit))
	if r.Seeded {
		r.Unseed(w)
	}
	r.Forced = false
	r.strike(w)
	r.explain(err.Error())
}

// Unseed sends the first fetch to the repo's own host after all.
func (r *Repo) Unseed(w World) {
	r.Seeded, r.FetchAt, r.Hint = false, 0, 0
	if r.Host == "" {
		r.NeedKey(w)
	}
}

// EndFetch ends an attempt, however it went.
func (r *Repo) EndFetch() {
	r.Fetching = false
}

// disprove drops the hint that an attempt set out to follow, so that a listing
// which is simply wrong costs two fetches.
func (r *Repo) disprove(a Attempt, got atp.Rev) {
	if a.Hint > got {
		r.Tried, r.TriedTwice = a.Hint, r.Tried == a.Hint
	}
	if r.Hint == a.Hint {
		r.Hint, r.HintAt = 0, 0
	}
}

func (r *Repo) strike(w World) {
	r.FetchedAt, r.Strikes = w.Now, more(r.Strikes)
}
