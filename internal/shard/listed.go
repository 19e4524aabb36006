package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// listingLasts is how long a listing stands in for polls. While a host can be listed, the next ends sooner.
const listingLasts = 510 * time.Second

// listedHosts is what a node's shards have seen of each host's listings.
type listedHosts struct{ byHost sync.Map }

type listedHost struct {
	ended   atomic.Pointer[time.Time] // the latest listing
	hasRows atomic.Bool
}

func (h *listedHosts) of(host string) *listedHost {
	return syncx.LoadOrNew[listedHost](&h.byHost, host)
}

func (h *listedHosts) find(host string) (ended *time.Time, hasRows bool) {
	found, ok := h.byHost.Load(host)
	if !ok {
		return nil, false
	}
	return found.(*listedHost).ended.Load(), found.(*listedHost).hasRows.Load()
}

// standsFor is how much longer the host's repos need no polls.
func (h *listedHosts) standsFor(host string) time.Duration {
	if ended, _ := h.find(host); ended != nil {
		return listingLasts - time.Since(*ended)
	}
	return 0
}

// whole reports whether the host has listed some accounts, and claimed to have no more.
func (h *listedHosts) whole(host string) bool {
	ended, hasRows := h.find(host)
	return ended != nil && hasRows
}
