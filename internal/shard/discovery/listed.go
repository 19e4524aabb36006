package discovery

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Listings stand in for polls while one is read every listingLasts, and
// one has come to its end within wholeListingLasts.
const (
	listingLasts      = 510 * time.Second
	wholeListingLasts = 30 * time.Minute
)

// Listings is what a node's shards have seen of each host's listings.
type Listings struct{ byHost sync.Map }

// listedHost has when rows last came, and when a listing last ended.
// Rows reach only the shards that they belong to, and an end reaches all that have named the host.
type listedHost struct {
	read, ended atomic.Pointer[time.Time]
	exhausted   atomic.Bool  // a listing has shown all that it will
	failing     atomic.Bool  // the latest was not whole
	recoveries  atomic.Int64 // whole listings that followed such a one
}

// NoteRows takes a page of a host's listing.
func (h *Listings) NoteRows(host string) { h.of(host).read.Store(new(time.Now())) }

// NoteEnd takes the end of one.
func (h *Listings) NoteEnd(host string, outcome sweep.Outcome) { h.of(host).noteEnd(outcome) }

func (h *listedHost) noteEnd(outcome sweep.Outcome) {
	whole := outcome == sweep.Whole
	if whole {
		h.ended.Store(new(time.Now()))
	}
	if outcome != sweep.Failed {
		h.exhausted.Store(true)
	}
	if h.failing.Swap(!whole) && whole {
		h.recoveries.Add(1)
	}
}

func (h *Listings) of(host string) *listedHost {
	return syncx.LoadOrNew[listedHost](&h.byHost, host)
}

// whole reports whether the host has listed some accounts, and claimed to have no more.
func (h *Listings) whole(host string) bool {
	found, ok := h.byHost.Load(host)
	return ok && found.(*listedHost).read.Load() != nil && found.(*listedHost).ended.Load() != nil
}

// exhausted reports whether only a question can find an account that the host has not listed so far.
func (h *Listings) exhausted(host string) bool {
	found, ok := h.byHost.Load(host)
	return ok && found.(*listedHost).exhausted.Load() || h.whole(host)
}

// recoveries counts how often the host's listing has come back.
func (h *Listings) recoveries(host string) int64 {
	if found, ok := h.byHost.Load(host); ok {
		return found.(*listedHost).recoveries.Load()
	}
	return 0
}

// StandsFor is how much longer the host's repos need no polls.
func (h *Listings) StandsFor(host string) time.Duration {
	if !h.whole(host) {
		return 0
	}
	l := h.of(host)
	return min(listingLasts-time.Since(*l.read.Load()), wholeListingLasts-time.Since(*l.ended.Load()))
}

// AnnounceHosts makes up for what the last leader had no time to tell their owners.
func (se *Search) AnnounceHosts() error { return se.View.Hosts(se.foundHost) }

func (se *Search) foundHost(host string, loaded bool) {
	se.Hosts.Found(int(se.View.Shard), host, loaded)
}
