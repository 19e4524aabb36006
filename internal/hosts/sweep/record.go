package sweep

import (
	"math/rand/v2"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/fxamacker/cbor/v2"
)

// Only a whole listing shows that an account has vanished, and a listing may outlast any owner. So each save of
// its progress adds a part to its record: the repos that it has shown since the last. That is about two bytes a repo.

// Record is what a new owner needs besides the parts, to carry on with a listing as if it had begun it.
type Record struct {
	ID       uint64        `cbor:"1,keyasint,omitempty"` // which each part repeats, as a large save is not atomic
	Parts    int           `cbor:"2,keyasint,omitempty"`
	Running  time.Duration `cbor:"3,keyasint,omitempty"`
	Restarts float64       `cbor:"4,keyasint,omitempty"`
	// Since the listing began, the host has committed, or a listing has been forced.
	Committed bool `cbor:"5,keyasint,omitempty"`
	Forced    bool `cbor:"6,keyasint,omitempty"`
}

type part struct {
	Record uint64     `cbor:"1,keyasint"`
	Shown  shownRepos `cbor:"2,keyasint"`
}

// shownRepos has the repos that some pages have shown, by shard.
type shownRepos map[int]End

// of returns a shard's repos, to add those of an answer to. last is as in Shown.
func (s *shownRepos) of(shard int, last uint32) *roaring.Bitmap {
	if *s == nil {
		*s = shownRepos{}
	}
	end, ok := (*s)[shard]
	if !ok {
		end = End{Shown: roaring.New(), Last: last}
	}
	end.Last = min(end.Last, last)
	(*s)[shard] = end
	return end.Shown
}

// recordLocked brings the record up to the listing's progress, and returns the changes to its parts.
func (h *Host) recordLocked(now time.Time) map[int][]byte {
	r, changes := &h.saved.Record, map[int][]byte{}
	if h.start.IsZero() || h.pagesReadLocked() == 0 || max(h.saved.Pages, h.pagesReadLocked()) <= shortListing {
		*r = Record{}
	} else {
		if r.ID == 0 {
			r.ID = rand.Uint64() | 1 //nolint:gosec // It need only differ from the last.
		}
		if len(h.unrecorded) > 0 {
			changes[r.Parts], _ = cbor.Marshal(part{r.ID, h.unrecorded}) // A missing part only voids the record.
			r.Parts, h.unrecorded = r.Parts+1, nil
		}
		r.Running, r.Restarts = now.Sub(h.start), h.restarts
		r.Committed, r.Forced = h.facts.event.After(h.start), h.facts.forcedSince(h.start)
	}
	for number := r.Parts; number < h.parts; number++ {
		changes[number] = nil
	}
	h.parts = r.Parts
	return changes
}

// StoredParts is how many parts must be deleted with the host.
func (h *Host) StoredParts() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.parts
}

// inheritListing makes the listing under way this owner's own, if its record is whole.
func (h *Host) inheritListing() {
	r, parts := h.saved.Record, h.saved.Parts
	h.saved.Record, h.saved.Parts = Record{}, nil
	for number := range parts {
		h.parts = max(h.parts, number+1)
	}
	if r.ID == 0 {
		return
	}
	var shown shownRepos
	for number := range r.Parts {
		var p part
		if cbor.Unmarshal(parts[number], &p) != nil || p.Record != r.ID {
			return
		}
		for shard, end := range p.Shown {
			shown.of(shard, end.Last).Or(end.Shown)
		}
	}
	h.saved.Record, h.shown, h.restarts, h.start = r, shown, r.Restarts, h.since.Add(-r.Running)
	f, before := &h.facts, h.start.Add(-1)
	f.covered = f.covered.Add(-r.Running)
	if !r.Committed {
		f.event = before
	}
	if h.saved.Forced && !r.Forced {
		f.forced = before
	}
}
