package tap

import (
	"slices"
	"sync"
	"time"
)

const (
	// handSize is how many events the npm client holds before it stops reading.
	handSize = 16
	// tripsAhead is how many round trips' worth of events may be on their way besides.
	tripsAhead = 4
	// keptIDs is more than a client can hold unhandled. One that reads on has failed on the older ones, or saves its acks up.
	keptIDs = 4 * handSize
)

// hand follows the events that the npm client has yet to handle, so that it is sent no more than it reads at once.
// It then stops reading for one event at most, however suddenly its handler slows down.
//
// It is known by its ping, which comes before anything else. It handles events in order,
// so an ack speaks for the earlier ones too, even those on which it failed.
type hand struct {
	mu   sync.Mutex
	heed bool
	ids  []uint64 // the latest that were sent after the last one acked
	// trip is the shortest time from a round's ping, which was at asked, to its answer.
	trip  time.Duration
	asked time.Time
}

func (h *hand) locked(fn func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	fn()
}

// sent notes an event by its frame. The first round goes out before the client can be known.
func (h *hand) sent(frame []byte, firstRound bool) {
	h.locked(func() {
		if h.heed || firstRound {
			h.ids = append(h.ids[max(0, len(h.ids)-keptIDs):], frameID(frame))
		}
	})
}

func (h *hand) acked(id uint64) {
	h.locked(func() { h.ids = h.ids[slices.Index(h.ids, id)+1:] })
}

func (h *hand) answered() {
	h.locked(func() {
		if took := time.Since(h.asked); h.trip == 0 || took < h.trip {
			h.trip = max(took, 1)
		}
	})
}

// round returns the size of the next round, for a client that acks so many events in roundFor.
// It fills the hand, or is one event if that may be full: only by reading on does a client show that it is not.
// A client that is less than a millisecond away is fast enough with that.
func (h *hand) round(acks int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.heed {
		return leastRound + acks
	}
	onTheWay := int(time.Duration(acks) * tripsAhead * h.trip.Truncate(time.Millisecond) / roundFor)
	return min(leastRound+acks, max(1, handSize-1-len(h.ids))+onTheWay)
}
