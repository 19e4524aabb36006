package tap

import (
	"bytes"
	"slices"
	"strconv"
	"sync"
	"time"
)

const (
	// handSize is how many events the npm client holds before it stops reading.
	handSize = 16
	// tripsAhead is how many round trips' worth of events may be on their way besides.
	tripsAhead = 4
)

// hand follows the events that the npm client has yet to handle, so that it is sent no more than it reads at once.
// It then stops reading for one event at most, however suddenly its handler slows down.
//
// It is known by its ping, which comes before anything else. It handles events in order,
// so an ack speaks for the earlier ones too, even those on which it failed.
type hand struct {
	mu    sync.Mutex
	heed  bool
	ids   []uint64 // sent after the last one acked
	extra int      // rounds that it has read on a full hand since its last ack
	// trip is the shortest time from a round's ping, which was at asked, to its answer.
	trip  time.Duration
	asked time.Time
}

func (h *hand) locked(fn func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	fn()
}

// sent notes an event by its frame.
func (h *hand) sent(frame []byte) {
	h.locked(func() {
		if h.heed {
			_, rest, _ := bytes.Cut(frame, []byte(idPrefix))
			digits, _, _ := bytes.Cut(rest, []byte(","))
			id, _ := strconv.ParseUint(string(digits), 10, 64)
			h.ids = append(h.ids, id)
		}
	})
}

func (h *hand) acked(id uint64) {
	h.locked(func() { h.ids, h.extra = h.ids[slices.Index(h.ids, id)+1:], 0 })
}

func (h *hand) answered() {
	h.locked(func() {
		if took := time.Since(h.asked); h.trip == 0 || took < h.trip {
			h.trip = max(took, 1)
		}
	})
}

// round cuts a round that is sized for so many acks in roundFor down to what the client has room for.
func (h *hand) round(size int) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.heed {
		return size
	}
	room := handSize - 1 + int(time.Duration(size)*tripsAhead*h.trip/roundFor) - len(h.ids)
	if room > 0 {
		return min(size, room)
	}
	// One that reads on without an ack saves them up, and holds nothing unhandled.
	if h.extra++; h.extra > 2*handSize {
		h.heed, h.ids = false, nil
	}
	return 1
}
