package sim

import (
	"sync"
	"time"
)

// defaultSlowStart is how long export-slow keeps an export from beginning.
const defaultSlowStart = Duration(45 * time.Second)

// BuildTime returns how long the host works on an export of a repo before it sends the first byte.
func (h *Host) BuildTime(r Repo) time.Duration {
	_, records := r.Base()
	return h.Group.BuildTime.D() + time.Duration(records)*h.Group.BuildPerRecord.D()
}

// awaitWorker waits for a worker in order of arrival, whether or not the client does. free may be called twice.
func (h *Host) awaitWorker() (free func()) {
	if h.workers != nil {
		select {
		case h.workers <- struct{}{}:
			return sync.OnceFunc(func() { <-h.workers })
		case <-h.net.ctx.Done():
		}
	}
	return func() {}
}

// FirstRepos iterates over the repos that the host had at the start.
func (h *Host) FirstRepos(yield func(Repo) bool) {
	for i := range h.Repos {
		if !yield(h.net.Repo(h.first + i)) {
			return
		}
	}
}
