package lake

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// The reasons that a folder has beside the mirror's.
const (
	// loading lasts from a first start or a rewind until every worker has caught up.
	loading = "loading"
	unknown = "unknown"
)

var errWholer = errors.New("the mirror has lost a reason to be partial")

// marks keeps a manifest's Partial true during one connection to a node. A reason is added no later than the changes that it
// concerns. It goes only once the files have all that the mirror held at a time without it, which the feed tells once in a connection.
type marks struct {
	session *session
	node    string

	mu sync.Mutex
	// seen has every reason since just before the connection.
	seen []string
	// behind counts the workers that have not caught up.
	behind int
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// ask returns the mirror's present reasons.
func (m *marks) ask(ctx context.Context) []string {
	reasons, err := m.session.follower.Feed.Partial(ctx, m.node)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		reasons = []string{unknown}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seen = union(m.seen, reasons)
	return reasons
}

func (m *marks) of(last *manifest) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.behind > 0 {
		return union(last.Partial, m.seen)
	}
	return m.seen
}

// store commits the reasons, if they have changed.
func (m *marks) store(ctx context.Context) {
	if last := m.session.state.Load(); ctx.Err() == nil && !slices.Equal(last.Partial, m.of(last)) {
		_ = m.session.commit(ctx, func(next *manifest) { next.Partial = m.of(next) }) // A failure ends the session.
	}
}

func (m *marks) caughtUp(ctx context.Context) {
	m.mu.Lock()
	m.behind--
	m.mu.Unlock()
	m.store(ctx)
}

// watch is for the reasons that come and go without a change in the feed. It returns once a new connection would drop one.
func (m *marks) watch(ctx context.Context) {
	for syncx.Sleep(ctx, m.session.renewEvery()) {
		present := m.ask(ctx)
		m.store(ctx)
		m.mu.Lock()
		wholer := m.behind == 0 && len(present) < len(m.seen)
		if m.mu.Unlock(); wholer {
			return
		}
	}
}
