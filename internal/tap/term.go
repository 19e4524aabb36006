package tap

import (
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// term is a row of hubs on this node, with no other between them.
type term struct {
	home   int
	holder store.Connection // of the last, in its home
	since  time.Time        // when the home first named one of them as the holder
}

// renew lets a hub post only while its home has lately named it as the consumer's holder, and not before another node's
// lease has run out. A node that is cut off, or wakes from a pause, must not post old events after their successors.
func (s *Service) renew(h *hub, p *poster, t *term) {
	for ; ; syncx.Sleep(h.ctx, renewEvery) {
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
			p.renewed.Store(&asked)
		}
	}
}
