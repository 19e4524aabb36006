package lake

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/client/internal/sink"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The reasons that a folder has beside the mirror's. [View] adds stale.
const (
	// loading is for files that are behind the mirror, whose reasons at their time are not known.
	loading = "loading"
	unknown = "unknown"
)

const (
	// While changes arrive, the mirror is asked for its reasons every askEvery, but for at most one askShare of the time.
	askEvery, askShare = 250 * time.Millisecond, 20
	// staleSlack, with Every, is the age from which the view is stale.
	staleSlack = 45 * time.Second
)

var errWholer = errors.New("the mirror has lost a reason to be partial")

// marks keeps a manifest's Partial and AsOf true during one connection to a node. A reason is added no later than the changes that it
// concerns. It goes only once the files have all that the mirror held at a time without it, which the feed tells once in a connection.
type marks struct {
	session *session
	node    string

	mu sync.Mutex
	// seen has every reason since just before the connection.
	seen []string
	// workers has the age of each one's last batch.
	workers []sink.Age
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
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

// listen is for the reasons that are gone before the changes which came with them are committed.
func (m *marks) listen(ctx context.Context, arrived syncx.Signal) {
	for {
		select {
		case <-arrived:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		m.ask(ctx)
		syncx.Sleep(ctx, max(askEvery, askShare*min(time.Since(began), askEvery)))
	}
}

// asOfLocked is zero until every worker has caught up.
func (m *marks) asOfLocked() time.Time {
	return slices.MinFunc(m.workers, func(a, b sink.Age) int { return a.AsOf.Compare(b.AsOf) }).AsOf
}

// add marks the manifest that commits a batch.
func (m *marks) add(next *manifest, worker int, age sink.Age) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.workers[worker] = age
	if asOf := m.asOfLocked(); !asOf.IsZero() {
		if next.Partial = nil; !slices.Contains(m.seen, unknown) { // A node that has lost a shard still sends heartbeats.
			next.AsOf, next.Fresh = asOf.UTC(), m.session.Every+staleSlack
		}
	}
	if next.Partial = union(next.Partial, m.seen); slices.ContainsFunc(m.workers, func(a sink.Age) bool { return a.Behind }) {
		next.Partial = union(next.Partial, []string{loading})
	}
}

// watch is for the reasons that come and go without a change in the feed. It returns once a new connection would drop one.
func (m *marks) watch(ctx context.Context) {
	for syncx.Sleep(ctx, m.session.renewEvery()) {
		present := m.ask(ctx)
		if last := m.session.state.Load().Partial; len(union(last, present)) > len(last) {
			_ = m.session.commit(ctx, func(next *manifest) { next.Partial = union(next.Partial, present) }) // A failure ends the session.
		}
		m.mu.Lock()
		wholer := !m.asOfLocked().IsZero() && len(present) < len(m.seen)
		if m.mu.Unlock(); wholer {
			return
		}
	}
}
