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
	ErrFuture   = errors.New("the export's revision is in the future")
	ErrNoKey    = errors.New("the key must be looked up first")
	ErrVoid     = errors.New("the repo changed during the fetch")
)

// Attempt remembers what was known when a download began.
type Attempt struct {
	Epoch uint64
	Hint  atp.Rev
	Rev   atp.Rev
}

var (
	// errSameRecords is the ErrNotNewer of an export that has the records that we hold.
	errSameRecords = fmt.Errorf("%w", ErrNotNewer)
	// ErrUnchanged is that of one which has the held revision too, and needs no explaining.
	ErrUnchanged = fmt.Errorf("%w", errSameRecords)
)

// BeginFetch makes the repo keep its stream events from now on.
func (r *Repo) BeginFetch() Attempt {
	r.Fetching = true
	return Attempt{Epoch: r.Epoch, Hint: r.Hint, Rev: r.Rev}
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
		return fmt.Errorf("%w: %s", ErrFuture, c.Rev)
	case r.Seeded && r.Class != Backfill && c.Rev < a.Hint:
		// The commits between were let go, so the host must be asked in any case.
		return fmt.Errorf("the seed's copy is at %s, and the stream has shown %s", c.Rev, a.Hint)
	case c.Rev < r.Rev:
		return r.olderExport(w, c)
	case c.Rev == r.Rev && r.Loaded() && c.Data != r.Root:
		return fmt.Errorf("%w: it has other contents under the same revision %s", ErrNotNewer, c.Rev)
	case c.Rev == r.Rev && r.Loaded() && !r.Lacks():
		return ErrUnchanged
	case string(c.Block) == r.Commit && r.Lacks():
		return nil // Its key may have been retired since it was verified.
	}
	return r.Signed(w, c)
}

// Fetched moves the repo to an admitted commit whose tree was complete.
func (r *Repo) Fetched(w World, a Attempt, c verify.Commit) {
	if r.Seeded && r.Hint > c.Rev {
		r.HintAt = w.Now.Add(HintGrace)
	} else {
		r.dropFollowedHint(a)
	}
	if r.Rev == 0 {
		r.Strikes = 0 // A first load says nothing about the host's commits.
	} else {
		r.strike(w)
	}
	// The inbox goes first. If it leaves the repo short of Seen, Reviewed
	// schedules the next fetch.
	r.Behind, r.Forced, r.Damaged, r.FetchAt, r.VerifiedAt = false, false, false, 0, w.Wall()
	r.endFailures()
	r.advance(w, c)
	r.Review = true
}

// NotNewer takes an export that had nothing for us.
func (r *Repo) NotNewer(w World, a Attempt, err error) {
	r.dropFollowedHint(a)
	r.Forced = false
	if r.awaitsCopy() {
		r.exportedNoLater(err)
		r.Settle(w)
	}
	r.catchUp()
	switch {
	case r.NeedsFetch() && r.Claimed:
		r.fruitless(w, err, latePatience)
		if errors.Is(err, errDisavowed) && r.Rev == a.Rev && r.Newest() <= r.Rev { // Otherwise the export is merely late.
			r.disavow(w, r.HintHead)
		}
	case r.NeedsFetch():
		r.FetchFailed(w, err, false)
	default:
		r.strike(w)
		if !errors.Is(err, ErrUnchanged) && r.Rev == a.Rev {
			r.explain(err.Error())
		}
	}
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
	r.Fetching, r.exported = false, 0
}

// dropFollowedHint drops the hint that an attempt set out to follow, unless it is the host's own.
func (r *Repo) dropFollowedHint(a Attempt) {
	if r.Hint == a.Hint && !r.Claimed {
		r.dropHint()
	}
}
