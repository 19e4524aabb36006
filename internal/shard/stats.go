package shard

import (
	"sync"
	"sync/atomic"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/shard/resync"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// Stats counts what a node's leaders have done since it started.
type Stats struct {
	entry.Stats
	resync.Fetches
	Rejected, Buffered    atomic.Int64
	Lookups, Parks, Folds atomic.Int64
	// Tried counts the commits that have been through the apps, also those whose lead ended meanwhile.
	Tried atomic.Int64
}

// seenHost is a host that commits have come from.
type seenHost struct {
	carriers atomic.Uint64 // a sourceSet
	noted    atomic.Bool   // it is among Env.committed
}

// committedHosts are those with a commit since Committed was last called.
type committedHosts struct {
	mu    sync.Mutex
	hosts map[string]*seenHost
}

// Committed returns the hosts of the commits that this node has seen since the last call.
func (e *Env) Committed() (hosts []string) {
	c := &e.committed
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, seen := range c.hosts {
		seen.noted.Store(false)
		hosts = append(hosts, host)
	}
	clear(c.hosts)
	return hosts
}

func (c *committedHosts) note(host string, seen *seenHost) {
	if seen.noted.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hosts == nil {
		c.hosts = map[string]*seenHost{}
	}
	c.hosts[host] = seen
	seen.noted.Store(true)
}

// sawCommit notes a commit of a host, and the source that brought it, if any.
func (e *Env) sawCommit(host string, by sourceSet) {
	if host == "" {
		return
	}
	seen := syncx.LoadOrNew[seenHost](&e.seenHosts, host)
	if sourceSet(seen.carriers.Load())&by != by {
		seen.carriers.Or(uint64(by))
	}
	e.committed.note(host, seen)
}

// carriers returns the sources that have brought this node a commit of a host.
func (e *Env) carriers(host string) sourceSet {
	if seen, ok := e.seenHosts.Load(host); ok {
		return sourceSet(seen.(*seenHost).carriers.Load())
	}
	return 0
}
