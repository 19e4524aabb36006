package sink

import (
	"time"

	"github.com/larkfeed/atmirror/client"
)

const (
	// heartbeat is how long a node has had nothing to send before it sends a message without changes.
	heartbeat = time.Second
	// behindAfter is how much longer than the quickest change another may take, before a reader is behind.
	behindAfter = time.Second
)

// Age places a connection's messages in the mirror's time.
type Age struct {
	// AsOf is when the mirror was as they leave it. It is zero until they have all that it held as the connection began.
	AsOf time.Time
	// Behind says that more changes were waiting after them.
	Behind bool

	connected time.Time
	// quickest is the least delay of a change. It takes out the difference between two machines' clocks.
	quickest time.Duration
}

func (a *Age) note(msg *client.Message, now time.Time) {
	var oldest time.Time
	for i := range msg.Changes {
		if us := msg.Changes[i].TimeUS; us != 0 {
			at := time.UnixMicro(us)
			if a.quickest = min(a.quickest, now.Sub(at)); oldest.IsZero() || at.Before(oldest) {
				oldest = at
			}
		}
	}
	at := a.AsOf
	switch {
	case at.IsZero() && !msg.CaughtUp:
		a.Behind = true
		return
	case !oldest.IsZero():
		at = oldest
	case len(msg.Changes) == 0: // It may have waited in a buffer, so the time does not leap to now.
		at = at.Add(2 * heartbeat)
	}
	a.Behind = !oldest.IsZero() && now.Sub(oldest)-behindAfter > a.quickest
	switch {
	case at.Before(a.connected):
		a.AsOf = a.connected
	case at.After(now):
		a.AsOf = now
	default:
		a.AsOf = at
	}
}

func newAge(connected time.Time) Age { return Age{connected: connected, quickest: 1 << 62} }
