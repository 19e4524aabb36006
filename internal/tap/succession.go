package tap

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/version"
)

// An app finishes a request although its caller has hung up. So a hub that stops leaves its requests open,
// and the next one, on any node, posts nothing of those repos until they have been answered.

// openRequests is what the app may be working on, as far as one node knows.
type openRequests struct {
	ctx     context.Context // ends as the node stops
	cancel  context.CancelFunc
	room    chan struct{}         // is shared by all the node's posters
	overdue chan struct{}         // is the room for those that have timed out
	all     sync.Map              // of *openRequest
	queue   atomic.Pointer[queue] // of the newest poster
}

type openRequest struct {
	poster uint64
	did    string
}

func newOpenRequests() *openRequests {
	o := &openRequests{room: make(chan struct{}, postsAtOnce), overdue: make(chan struct{}, postsAtOnce)}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	return o
}

func (o *openRequests) note(r openRequest) (forget func()) {
	o.all.Store(&r, nil)
	return func() { o.all.Delete(&r) }
}

// repos leaves out the requests of one poster.
func (o *openRequests) repos(except uint64) (dids []string) {
	for key := range o.all.Range {
		if r := key.(*openRequest); r.poster != except {
			dids = append(dids, r.did)
		}
	}
	slices.Sort(dids)
	return slices.Compact(dids)
}

// Posters' IDs are odd. stoppedNode stands for that of a request which another node has given up.
const stoppedNode, nobody = 0, 2

type openQuestion struct {
	Poster uint64 // who asks
	// GivenUp has the repos whose requests a stopping node has not waited for.
	GivenUp []string
}

func (o *openRequests) serve(_ context.Context, q openQuestion) ([]string, error) {
	for _, did := range q.GivenUp {
		time.AfterFunc(postTimeout, o.note(openRequest{stoppedNode, did}))
	}
	return o.repos(q.Poster), nil
}

// endRequests gives a stopping node's posters a little time, and leaves to the other nodes what is still open, or has been left to it.
func (s *Service) endRequests(posters *sync.WaitGroup) {
	handOn := sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
		defer cancel()
		if open := s.requests.repos(nobody); len(open) > 0 {
			s.openRepos(ctx, openQuestion{GivenUp: open})
		}
		s.requests.cancel()
	})
	defer time.AfterFunc(drainPatience, handOn).Stop()
	posters.Wait()
	handOn()
}

// term is a row of hubs on this node, with no other between them.
type term struct {
	home   int
	holder store.Connection // of the last, in its home
	since  time.Time        // when the home first named one of them as the holder
}

// renew lets a hub post only while its home has lately named it as the consumer's holder, and not before another node's
// lease has run out. A node that is cut off, or wakes from a pause, must not post old events after their successors.
func (s *Service) renew(h *hub, p *poster, t *term) {
	for earlierOpen := true; ; syncx.Sleep(h.ctx, renewEvery) {
		own, former := h.sub.Connection(h.home)
		if own.Opened != 0 && own != t.holder {
			if former != t.holder || h.home != t.home {
				t.since = time.Time{}
			}
			t.home, t.holder = h.home, own
		}
		if h.ctx.Err() != nil {
			return
		}
		asked := time.Now()
		switch state, err := s.lookWithin(h.ctx, h.home, leaseFor); {
		case err != nil || own.Opened == 0 || state.Holder != own:
		case t.since.IsZero():
			t.since = time.Now()
		case time.Since(t.since) >= leaseFor:
			earlierOpen = earlierOpen && s.holdBackOpen(h.ctx, p)
			p.renewed.Store(&asked)
		}
	}
}

// holdBackOpen tells a poster of the requests that others have open, and reports whether there are any.
func (s *Service) holdBackOpen(ctx context.Context, p *poster) bool {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	open := s.openRepos(ctx, openQuestion{Poster: p.id})
	p.outbox.holdBack(open)
	return len(open) > 0
}

// openRepos asks all nodes, or before [version.Sixth] only this one.
func (s *Service) openRepos(ctx context.Context, q openQuestion) map[string]bool {
	dids := s.requests.repos(q.Poster)
	if s.node.Cluster().ActiveVersion() >= version.Sixth {
		for _, answer := range s.askOpen.CallNodes(ctx, q) {
			dids = append(dids, answer.Resp...)
		}
	}
	open := map[string]bool{}
	for _, did := range dids {
		open[did] = true
	}
	return open
}
