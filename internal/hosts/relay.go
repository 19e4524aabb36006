package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// A relay's stream tells of its takedowns only as they happen. So the relay's
// owner reads its list of repos once at the first start, and once after each gap. A stream
// can also skip an event with no sign, so a long enough time counts as a gap.

const (
	// gapDelay lets all shards report a gap before the list is read for it.
	gapDelay = 2 * time.Second

	// The list is read again after leastRelayRest, and at most relayRestPerPage more for each of its pages: a day for 40 million accounts.
	leastRelayRest, relayRestPerPage = 90 * time.Second, 2 * time.Second

	firstRetry    = time.Second
	maxRelayRetry = 4 * time.Minute
	// pagesPerSave is how many pages a new owner may have to read again.
	pagesPerSave = 16
)

// RelayState is what has been read of one relay.
type RelayState struct {
	Banned []string `cbor:"1,keyasint,omitempty"` // Names of hosts, sorted
	// HostsTried is set once its list of hosts has been read, or has failed.
	HostsTried bool `cbor:"2,keyasint,omitempty"`

	// HostsOwed, from version.Sixth, is set if that has failed, and has never been read to its end.
	HostsOwed bool `cbor:"40,keyasint,omitempty"`
	// IsHost, from version.Seventh, is set if it has shown that it is only a host.
	IsHost bool `cbor:"41,keyasint,omitempty"`

	Gaps uint64 `cbor:"3,keyasint,omitempty"` // counts the suspected losses of events
	// Round is Gaps+1 as of the start of the latest reading, and Cursor is where that stands.
	Round  uint64 `cbor:"4,keyasint,omitempty"`
	Cursor string `cbor:"5,keyasint,omitempty"`
	Pages  int    `cbor:"6,keyasint,omitempty"`
	Done   bool   `cbor:"7,keyasint,omitempty"`
	// ListsInactive is set once the list has shown an account that is taken down.
	// Some relays leave those out, and then their lists tell of no takedown.
	ListsInactive bool `cbor:"8,keyasint,omitempty"`
	// Failing is set while the list cannot be read, and in a mirror that does not read it.
	Failing bool `cbor:"9,keyasint,omitempty"`
	// Again is set once a reading has ended, and another has begun.
	Again bool `cbor:"10,keyasint,omitempty"`

	Large []string `cbor:"20,keyasint,omitempty"` // Names of hosts with many accounts

	Signal SignalListing `cbor:"30,keyasint,omitempty"`
}

func (r RelayState) read() bool { return r.Done && r.Round > r.Gaps }

// BeingRead reports whether a reading of the list is due or under way, and has not failed.
func (r RelayState) BeingRead() bool { return !r.read() && !r.Failing }

// Covered reports whether every takedown of the relay's has been delivered, so that it need not be asked.
func (r RelayState) Covered() bool { return r.read() && r.ListsInactive }

// MustBeAsked reports whether the list is known to be of no use for finding the relay's takedowns.
func (r RelayState) MustBeAsked() bool {
	return !r.Covered() && (r.Failing || !r.ListsInactive && (r.Done || r.Again))
}

// relay is the owner's part for one source of the stream.
type relay struct {
	o           *owner
	name        string
	gap         syncx.Signal
	kindChecked atomic.Bool
	hostsRead   atomic.Bool // to the end, by this owner

	mu    sync.Mutex
	state RelayState
}

func (r *relay) get() RelayState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// update changes the state, and has the owner's next save replicate it.
func (r *relay) update(fn func(*RelayState)) {
	r.o.saveMu.Lock()
	defer r.o.saveMu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	before := encodeRow(r.state)
	fn(&r.state)
	if row := encodeRow(r.state); !slices.Equal(row, before) {
		r.o.unsaved[relayRow+r.name] = row
	}
}

func (r *relay) noteGap() {
	r.update(func(s *RelayState) { s.Gaps++ })
	r.gap.Raise()
}

// readTakedowns reads the list whenever a reading is owed. A gap does not cut
// one short, or frequent gaps would keep the end of a long list from being read.
func (r *relay) readTakedowns(ctx context.Context) {
	s := r.o.s
	if !s.cfg.Discover {
		r.update(func(s *RelayState) { s.Failing, s.Done = true, false }) // Asking about each chosen repo is cheaper.
		return
	}
	for waits := syncx.Doubling(firstRetry, maxRelayRetry); ctx.Err() == nil; {
		if r.get().read() {
			if r.rest(ctx); !r.get().read() {
				syncx.Sleep(ctx, gapDelay)
			}
			continue
		}
		r.update(func(s *RelayState) {
			if s.Done || s.Cursor == "" {
				s.Again = s.Again || s.Done
				s.Round, s.Cursor, s.Pages, s.Done = s.Gaps+1, "", 0, false
			}
		})
		before := r.get()
		err := r.readRepos(ctx)
		if err == nil || r.get().Cursor != before.Cursor {
			waits.Reset()
		}
		if err != nil && ctx.Err() == nil {
			if !before.Failing {
				s.log.Warn("cannot read the relay's takedowns; will keep trying, and ask it about each account meanwhile", "relay", r.name, "err", err)
			}
			r.update(func(s *RelayState) { s.Failing = true })
			syncx.Sleep(ctx, waits.NextBackOff())
		}
	}
}

// rest returns at a gap, or once a reading is due without one. That is at fixed dates, so that changes of owner do not put it off.
func (r *relay) rest(ctx context.Context) {
	period := time.Duration(r.get().Pages) * relayRestPerPage
	due, asked := time.Now().Add(leastRelayRest).Truncate(period).Add(period), &r.o.s.views[r.name].asked
	for wait, before := time.Until(due), asked.Load(); wait > 0; {
		resting, cancel := context.WithTimeout(ctx, wait)
		gap := r.gap.Wait(resting)
		if cancel(); gap || ctx.Err() != nil {
			return
		}
		wait = time.Until(due.Add(restFor(r.o.s.forAllShards(asked.Load() - before))))
	}
	r.update(func(s *RelayState) { s.Gaps++ })
}

// restFor puts a reading off, since the last has had the relay asked about the accounts that it left out. A list
// that leaves out many is read as seldom as a relay without one is asked: every five minutes, and a second more for ten questions.
func restFor(questions int64) time.Duration {
	each := time.Duration(questions) * time.Second
	return min(each, 5*time.Minute-leastRelayRest) + min(each/10, 24*time.Hour)
}

// forAllShards scales up what this node has done for those that it leads.
func (s *Service) forAllShards(n int64) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return n * int64(s.cluster.Shards()) / int64(max(len(s.owners), 1))
}

func isTakenDown(row Listed) bool {
	return !row.Active && (row.Status == "takendown" || row.Status == "suspended")
}

// readRepos delivers the rest of the list.
func (r *relay) readRepos(ctx context.Context) error {
	s, at := r.o.s, r.get()
	save := func() {
		r.update(func(s *RelayState) {
			s.Cursor, s.Pages, s.Done, s.ListsInactive = at.Cursor, at.Pages, at.Done, at.ListsInactive
			s.Failing = s.Failing && at.Failing
		})
	}
	defer save()
	// A takedown between a page and the start of the stream would be in neither.
	if err := s.cfg.Relayed(ctx, r.name, nil, false, 0); err != nil {
		return err
	}
	// Pages are fetched ahead and delivered together, since each account that is loaded before its row costs the relay a request.
	pages := make(chan relayPage, pagesPerSave)
	ctx, stop := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer stop()
	from := at
	fetching.Go(func() { r.fetchPages(ctx, from, pages) })
	for page := range pages {
		rows, covers, gaps := page.rows, page.covers, page.gaps
		for n := len(pages); n > 0 && page.err == nil; n-- {
			page = <-pages
			rows = append(rows, page.rows...)
		}
		if len(rows) > 0 {
			if err := s.cfg.Relayed(ctx, r.name, rows, covers, gaps); err != nil {
				return err
			}
		}
		before := at
		if at = page.after; page.err != nil {
			return page.err
		} else if at.ListsInactive != before.ListsInactive || at.Pages/pagesPerSave > before.Pages/pagesPerSave {
			save()
		}
	}
	return ctx.Err()
}

// relayPage is a page of the list or a failure, and how the reading stands after it.
type relayPage struct {
	rows   []Listed
	covers bool
	gaps   uint64
	after  RelayState
	err    error
}

func (r *relay) fetchPages(ctx context.Context, at RelayState, pages chan<- relayPage) {
	defer close(pages)
	shown := at.Cursor != "" // a takedown, in this reading
	for seen := map[string]bool{"": true, at.Cursor: true}; !at.Done; {
		next := relayPage{gaps: r.get().Gaps}
		switch page, err := r.o.s.listRepos(ctx, r.name, at.Cursor, Hot); {
		case errors.Is(err, sweep.ErrHopeless), errors.Is(err, sweep.ErrBadCursor):
			// Starting again could fail at the same page for ever, so the relay is asked instead.
			at.Done, at.ListsInactive = true, false
		case err != nil:
			next.err = err
		default:
			next.rows, next.covers = page.Repos, at.ListsInactive || slices.ContainsFunc(page.Repos, isTakenDown)
			shown = shown || slices.ContainsFunc(page.Repos, isTakenDown)
			at.Pages++
			at.Cursor, at.Done, at.Failing = page.Cursor, seen[page.Cursor] || at.Pages >= sweep.MaxPages, false
			// A list that was cut short, or goes in circles, covers nothing.
			at.ListsInactive = next.covers && (!at.Done || shown && (at.Cursor == "" || len(page.Repos) == 0))
			seen[page.Cursor] = true
		}
		next.after = at
		select {
		case pages <- next:
		case <-ctx.Done():
			return
		}
		if next.err != nil {
			return
		}
	}
}

// relayQuery asks for a source's state.
type relayQuery struct{ Name string }

func (o *owner) relayState(_ context.Context, q relayQuery) (RelayState, error) {
	if r := o.relays[q.Name]; r != nil {
		return r.get(), nil
	}
	return RelayState{}, fmt.Errorf("the leader of its shard does not follow %s", q.Name)
}
