package sweep

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// MaxPages caps a listing, at 400 million repos in full pages.
	MaxPages      = 400_000
	maxEmptyPages = 1000 // running
	maxRanges     = 128
	maxMilestones = 2 * maxRanges
	marksPerRange = 4
	pageTries     = 3
	shortListing  = 4 // pages
	// Some hosts take the cursor of a deleted account for the start. So a cursor that comes
	// again does not show that a listing goes in circles, until it has come this often.
	maxLaps = 3
	// A first listing has only one range, so it is read this many pages ahead of their delivery.
	readAhead = 8
)

// Range is one of the parts of a listing that are read side by side.
type Range struct {
	Start  string   `cbor:"1,keyasint,omitempty"`
	Cursor string   `cbor:"2,keyasint,omitempty"` // of the next page
	Marks  []string `cbor:"3,keyasint,omitempty"` // its first DIDs, in this listing
	Done   bool     `cbor:"4,keyasint,omitempty"`
	Pages  int      `cbor:"5,keyasint,omitempty"`
	Repos  int64    `cbor:"6,keyasint,omitempty"`
	Active int64    `cbor:"7,keyasint,omitempty"`
	Digest uint64   `cbor:"8,keyasint,omitempty"`

	// Milestones are evenly spread pages of a listing that has only one range, by which a later owner can divide the next.
	Milestones []Milestone `cbor:"9,keyasint,omitempty"`

	trail []string // the cursors of the pages that this owner has read
}

// Milestone is the cursor of one page of a range.
type Milestone struct {
	Page   int    `cbor:"1,keyasint,omitempty"`
	Cursor string `cbor:"2,keyasint,omitempty"`
}

// noteMilestone takes the page that has just been read, before it is counted.
func (r *Range) noteMilestone() {
	stride := 1 << bits.Len(uint(r.Pages/maxMilestones)) //nolint:gosec // It is not negative.
	if r.Pages%stride == 0 {
		// A state that is being saved may share the old list.
		kept := slices.DeleteFunc(slices.Clone(r.Milestones), func(m Milestone) bool { return m.Page%stride != 0 })
		r.Milestones = append(kept, Milestone{r.Pages, r.Cursor})
	}
}

// cursors returns each page's cursor, or "" where that is unknown.
func (r *Range) cursors() []string {
	all := append(make([]string, r.Pages-len(r.trail)), r.trail...)
	for _, m := range r.Milestones {
		all[m.Page] = m.Cursor
	}
	return all
}

// borders tells each range where the later ones start. The values are indexes.
type borders struct{ dids, cursors map[string]int }

// list carries on with the listing under way, or makes a new one.
func (h *Host) list(ctx context.Context) error {
	if err := h.countChosen(ctx); err != nil {
		return err
	}
	ranges := h.begin()
	// No range can tell where it ends until all have read their first page.
	firsts := make([]*Page, len(ranges))
	if err := h.open(ctx, ranges, firsts); err != nil {
		return err
	}
	b := borders{map[string]int{}, map[string]int{}}
	for i, r := range ranges {
		for _, did := range r.Marks {
			b.dids[did], b.cursors[r.Start] = i, i
		}
	}
	g, rangeCtx := errgroup.WithContext(ctx)
	for i := range ranges {
		g.Go(func() error { return h.readRange(rangeCtx, &ranges[i], i, b, firsts[i]) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	if err := h.tellEnd(ctx, Whole); err != nil {
		return err
	}
	h.complete()
	return nil
}

// begin returns the listing's ranges. They change only under h.mu, and each
// only in its own goroutine, which may therefore read it freely.
func (h *Host) begin() []Range {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.saved.Ranges) > 0 {
		return h.saved.Ranges
	}
	h.start, h.saved.Skipping = time.Now(), false
	h.shown, h.unrecorded, h.saved.Record = nil, nil, Record{}
	h.saved.Ranges = []Range{{}}
	for _, cut := range h.saved.Cuts {
		h.saved.Ranges = append(h.saved.Ranges, Range{Start: cut, Cursor: cut})
	}
	h.saved.Opened = len(h.saved.Cuts) == 0
	return h.saved.Ranges
}

func (h *Host) open(ctx context.Context, ranges []Range, firsts []*Page) error {
	if h.saved.Opened {
		return nil
	}
	g, ctx := errgroup.WithContext(ctx)
	for i := range ranges {
		g.Go(func() (err error) {
			firsts[i], err = h.readPage(ctx, i, ranges[i].Start)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, page := range firsts {
		for _, repo := range page.Repos[:min(len(page.Repos), marksPerRange)] {
			ranges[i].Marks = append(ranges[i].Marks, repo.DID)
		}
	}
	h.saved.Opened = true
	return nil
}

// readRange reads range number i to its end. page is its next page, if that has
// been read already.
func (h *Host) readRange(ctx context.Context, r *Range, i int, b borders, page *Page) (err error) {
	var deliveries syncx.Window
	defer deliveries.Discard()
	ahead := 0
	if h.saved.Began.IsZero() && !h.node.Chosen {
		ahead = readAhead
	}
	cursor, seen := r.Cursor, map[string]int{r.Cursor: 1}
	for pages, empty, done := r.Pages, 0, r.Done; !done; pages, page = pages+1, nil {
		if page == nil {
			if page, err = h.readPage(ctx, i, cursor); err != nil {
				break
			}
		}
		own := page.Repos
		met := slices.IndexFunc(own, func(repo Listed) bool { return b.dids[repo.DID] > i })
		if met >= 0 {
			own = own[:met]
		}
		if empty++; len(own) > 0 {
			empty = 0
		}
		if empty > maxEmptyPages || pages >= MaxPages {
			err = fmt.Errorf("%w: its listing is over %d pages long, or has %d empty ones running", ErrHopeless, MaxPages, maxEmptyPages)
			break
		}
		seen[page.Cursor]++
		circles := page.Cursor == cursor || seen[page.Cursor] > maxLaps
		cursor, done = page.Cursor, met >= 0 || page.Cursor == "" || circles || b.cursors[page.Cursor] > i
		read, last := page, done
		deliveries.Go(func() func() error {
			err := h.deliver(ctx, read)
			return func() error {
				if err == nil {
					h.advance(r, own, read.Cursor, last)
				}
				return err
			}
		})
		if err := deliveries.Conclude(ahead); err != nil {
			return err
		}
	}
	return cmp.Or(deliveries.Conclude(0), err)
}

func (h *Host) advance(r *Range, repos []Listed, cursor string, done bool) {
	var digest uint64
	var active int64
	for _, repo := range repos {
		sum := xxhash.Sum64String(repo.DID) * (uint64(repo.Rev)<<1 | 1)
		if repo.Active {
			active++
			sum = ^sum
		}
		digest += sum
	}
	h.stalls.Store(0)
	h.mu.Lock()
	defer h.mu.Unlock()
	if r.trail = append(r.trail, r.Cursor); len(h.saved.Ranges) == 1 {
		r.noteMilestone()
	}
	r.Cursor, r.Done = cursor, done
	r.Pages++
	r.Repos += int64(len(repos))
	r.Active += active
	r.Digest += digest
	// A short listing is cheaper to repeat than to record.
	h.saveIfLocked(r.Pages*len(h.saved.Ranges) > shortListing)
}

// readPage fetches a page. Only a host that was well until now gets more than one try.
func (h *Host) readPage(ctx context.Context, rangeIndex int, cursor string) (*Page, error) {
	for try := 1; ; try++ {
		class, shared, err := h.admit(ctx, rangeIndex)
		if err != nil {
			return nil, err
		}
		page, err := h.node.List(ctx, h.name, cursor, class)
		switch {
		case err == nil:
			if shared {
				h.node.gentle.ReserveN(time.Now(), min(max(len(page.Repos)-pageRows, 0), gentleRows))
			}
			h.gavePage()
			return &page, nil
		case errors.Is(err, ErrBadCursor) || errors.Is(err, ErrHopeless):
			return nil, err
		case try == pageTries || errors.Is(err, ErrDown) || !h.wasWell(cursor) || !syncx.Sleep(ctx, firstRetry/4<<try):
			return nil, pageError{err, cursor}
		}
	}
}

func (h *Host) complete() {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, old := &h.saved, h.saved
	s.Ranges, s.Opened = nil, false
	if !old.Skipping {
		h.reachedAll = h.start
	}
	s.Partial, s.Skipping = old.Skipping && (old.Partial || old.Began.IsZero()), false
	s.Pages, s.Repos, s.Active, s.Longest = 0, 0, 0, 0
	var digest uint64
	var trail []string
	for _, r := range old.Ranges {
		s.Pages += r.Pages
		s.Repos += r.Repos
		s.Active += r.Active
		s.Longest = max(s.Longest, r.Pages)
		digest += r.Digest
		trail = append(trail, r.cursors()...)
	}
	if len(old.Ranges) == 1 || !h.start.IsZero() {
		h.recutLocked(old.Ranges, trail)
	}
	if digest != h.digest {
		h.digest, h.facts.changed = digest, time.Now()
	}
	// A listing that an earlier owner began is of unknown age, so another follows.
	if s.Began = cmp.Or(h.start, h.since); !h.start.IsZero() {
		h.facts.covered, s.Took = h.start, time.Since(h.start)
	}
	s.Forced = h.facts.forcedSince(h.facts.covered)
	h.restarts, h.shown, h.unrecorded = 0, nil, nil
	h.saveIfLocked(old.Began.IsZero() || h.parts > 0 || s.Pages > shortListing || s.Repos != old.Repos || s.Active != old.Active || s.Forced != old.Forced || s.Partial != old.Partial)
}

// abandonLocked drops the listing under way. If its ranges have come equally far, the next
// one's start where they stand. So the pages that have waited longest still come first.
func (h *Host) abandonLocked() {
	s := &h.saved
	var cuts []string
	least, most := math.MaxInt, 0
	for i, r := range s.Ranges {
		if most = max(most, r.Pages); !r.Done {
			cuts, least = append(cuts, r.Cursor), min(least, r.Pages)
		} else if i+1 < len(s.Ranges) {
			cuts = append(cuts, s.Ranges[i+1].Start)
		}
	}
	if slack := s.slack(); len(s.Ranges) > 1 && len(cuts) < 2*maxRanges && least > slack && most-least <= slack {
		s.Cuts = cuts
	}
	s.Ranges, s.Opened = nil, false
}

// recutLocked divides the next listing into even ranges, unless the present
// ones will do. trail holds each page's cursor, or "" where that is unknown.
func (h *Host) recutLocked(ranges []Range, trail []string) {
	s := &h.saved
	// Twice the ranges that the allowance could keep busy.
	want := int(math.Ceil(min(2*h.facts.allowance()*s.PageTime.Seconds(), maxRanges)))
	want = max(1, min(want, len(trail)/2))
	// Enough of them must last until the end, or its pages are read alone.
	long := 0
	for _, r := range ranges {
		if r.Pages >= s.Longest-s.slack() {
			long++
		}
	}
	if 3*long >= 2*want && len(ranges) <= 3*want {
		return
	}
	s.Cuts, s.Longest = nil, 0
	last := 0
	for page, cursor := range trail {
		if cursor != "" && page*want/len(trail) > last*want/len(trail) {
			s.Cuts, s.Longest, last = append(s.Cuts, cursor), max(s.Longest, page-last), page
		}
	}
	s.Longest = max(s.Longest, len(trail)-last)
}

// slack is by how many pages two ranges may differ, and count as even.
func (s *Saved) slack() int { return s.Longest*3/100 + 2 }
