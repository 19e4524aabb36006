package tap

import (
	"net"
	"sync"
	"time"
)

// mostWritten is more events than a connection's buffers hold. Of a client that does not ack them, up to twice as many are remembered.
const mostWritten = 1 << 14

// written has the events that a connection has written, until their acks. The hub counts on each being applied within a fixed time,
// which a slow app can break, and so can a node that is paused just before a write, or whose network holds the bytes back.
type written struct {
	ledger   *ledger
	patience time.Duration

	mu             sync.Mutex
	newer, earlier map[uint64]writtenEvent // by ID
	unverified     map[string]bool         // by DID
}

type writtenEvent struct {
	head   string
	at     time.Time // before the lease was checked for the first copy
	under  *attachment
	copies int
}

// add must precede the write.
func (w *written) add(frames []byte, at time.Time, under *attachment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ; len(frames) > 0; frames = frames[frameSize(frames):] {
		head := eventHead(frameEvent(frames[:frameSize(frames)]))
		if w.newer == nil || len(w.newer) == mostWritten {
			w.earlier, w.newer = w.newer, map[uint64]writtenEvent{}
		}
		id := frameID(head)
		e, again := w.newer[id]
		if !again {
			e = writtenEvent{head: string(head), at: at, under: under}
		}
		e.copies++
		w.newer[id] = e
	}
}

// acked takes an ack for the oldest copy. A late one calls for a mend at once, however late it is.
func (w *written) acked(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, events := range []map[uint64]writtenEvent{w.earlier, w.newer} {
		if e, ok := events[id]; ok {
			if e.copies--; e.copies == 0 {
				delete(events, id)
			} else {
				events[id] = e
			}
			if time.Since(e.at) > w.patience {
				w.ledger.report([]byte(e.head), time.Now(), e.under.closed.Load() || e.copies == 0 && w.firstUnverified(e.head))
			}
			return
		}
	}
}

// firstUnverified reports whether an event may have undone its handle's verdict. The mend of an account whose handle is invalid calls for no other.
func (w *written) firstUnverified(head string) bool {
	did, said := parseEvent([]byte(head))
	if said.Status != "active" || said.Sum != 0 || w.unverified[did] {
		return false
	} else if w.unverified == nil || len(w.unverified) == mostWritten {
		w.unverified = map[string]bool{}
	}
	w.unverified[did] = true
	return true
}

// doubt reports the events without an ack that were added at a time or before, and so may have arrived later than a lease allows.
func (w *written) doubt(before time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, events := range []map[uint64]writtenEvent{w.earlier, w.newer} {
		for _, e := range events {
			if !e.at.After(before) {
				w.ledger.report([]byte(e.head), time.Now().Add(w.patience+leaseFor), true)
			}
		}
	}
}

// resetOnClose has the kernel drop what it has yet to send once a connection is closed, or the process ends.
// It would go on trying for minutes, and deliver old events when a network that was cut comes back.
func resetOnClose(conn net.Conn) {
	for {
		switch c := conn.(type) {
		case *net.TCPConn:
			_ = c.SetLinger(0) // It fails only once closed.
			return
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return
		}
	}
}
