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
	// Some hosts take the cursor of a deleted account for the start. So a cursor that comes
	// again does not show that a listing goes in circles, until it has come this often.
	maxLaps = 3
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
	ranges, err := h.begin(ctx)
	if err != nil {
		return err
	}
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
	if !h.start.IsZero() {
		if err := h.node.mirror.EndPass(ctx, h.name, h.pass, Part{}); err != nil {
			return err
		}
	}
	h.complete()
	return nil
}

// begin returns the listing's ranges. They change only under h.mu, and each
// only in its own goroutine, which may therefore read it freely.
func (h *Host) begin(ctx context.Context) ([]Range, error) {
	if len(h.saved.Ranges) > 0 {
		return h.saved.Ranges, nil
	}
	start := time.Now()
	h.mu.Lock()
	h.pass++
	h.start, h.saved.Skipping = start, false
	h.mu.Unlock()
	if err := h.delivered(h.node.mirror.BeginPass(ctx, h.name, h.pass)); err != nil {
		return nil, err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.saved.Ranges = []Range{{}}
	for _, cut := range h.saved.Cuts {
		h.saved.Ranges = append(h.saved.Ranges, Range{Start: cut, Cursor: cut})
	}
	h.saved.Opened = len(h.saved.Cuts) == 0
	return h.saved.Ranges, nil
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
	seen := map[string]int{r.Cursor: 1}
	for empty := 0; !r.Done; page = nil {
		if page == nil {
			if page, err = h.readPage(ctx, i, r.Cursor); err != nil {
				return err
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
		if empty > maxEmptyPages || r.Pages >= MaxPages {
			return fmt.Errorf("%w: its listing is over %d pages long, or has %d empty ones running", ErrHopeless, MaxPages, maxEmptyPages)
		}
		seen[page.Cursor]++
		circles := page.Cursor == r.Cursor || seen[page.Cursor] > maxLaps
		h.advance(r, own, page.Cursor, met >= 0 || page.Cursor == "" || circles || b.cursors[page.Cursor] > i)
	}
	return nil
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
	h.dirty = h.dirty || r.Pages*len(h.saved.Ranges) > 4
}

// readPage fetches a page and hands it to the mirror.
func (h *Host) readPage(ctx context.Context, rangeIndex int, cursor string) (*Page, error) {
	n := h.node
	var page Page
	for try := 1; ; try++ {
		class, shared, err := h.admit(ctx, rangeIndex)
		if err != nil {
			return nil, err
		}
		if page, err = n.list(ctx, h.name, cursor, class); err == nil {
			if shared {
				n.gentle.ReserveN(time.Now(), min(max(len(page.Repos)-pageRows, 0), gentleRows))
			}
			break
		}
		if errors.Is(err, ErrBadCursor) || errors.Is(err, ErrHopeless) {
			return nil, err
		} else if try == pageTries || h.absent() || !syncx.Sleep(ctx, firstRetry/4<<try) {
			return nil, pageError{err, cursor}
		}
	}
	start := time.Now()
	if len(page.Repos) > 0 {
		if err := n.delivering.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		start = time.Now()
		err := h.delivered(n.mirror.Listed(ctx, h.name, slices.Clone(page.Repos)))
		n.delivering.Release(1)
		if err != nil {
			return nil, err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.doubts.sample(page.Repos)
	took := page.Took + time.Since(start)
	mean := cmp.Or(h.saved.PageTime, took)
	h.saved.PageTime = mean + (min(took, 4*mean)-mean)/8
	h.err, h.backoff, h.lastPage = nil, h.backoff/2, time.Now()
	h.heardLocked(time.Now())
	return &page, nil
}

func (h *Host) complete() {
	h.mu.Lock()
	defer h.mu.Unlock()
	s, old := &h.saved, h.saved
	s.Ranges, s.Opened = nil, false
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
		h.recutLocked(trail)
	}
	if digest != h.digest {
		h.digest, h.facts.changed = digest, time.Now()
	}
	// A listing that an earlier owner began is of unknown age, so another follows.
	if s.Began = cmp.Or(h.start, h.since); !h.start.IsZero() {
		h.facts.covered, h.lastWhole, s.Took = h.start, h.start, time.Since(h.start)
	}
	s.Forced = h.facts.forcedSince(h.facts.covered)
	h.restarts = 0
	h.dirty = h.dirty || old.Began.IsZero() || s.Pages > 4 || s.Repos != old.Repos || s.Forced != old.Forced || s.Partial != old.Partial
}

// recutLocked divides the next listing into even ranges, unless the present
// ones will do. trail holds each page's cursor, or "" where that is unknown.
func (h *Host) recutLocked(trail []string) {
	s := &h.saved
	// Twice the ranges that the allowance could keep busy.
	want := int(math.Ceil(min(2*cmp.Or(h.rate, unlimitedRate)*s.PageTime.Seconds(), maxRanges)))
	want = max(1, min(want, len(trail)/2))
	have := len(s.Cuts) + 1
	if 3*have >= 2*want && have <= 3*want && s.Longest <= len(trail)*103/100/have+2 {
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
