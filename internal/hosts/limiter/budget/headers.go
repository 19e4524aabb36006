package budget

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxPause caps every wait that a host can ask for: the reference PDS's
	// five-minute window and a little more.
	MaxPause  = 330 * time.Second
	maxWindow = 24 * time.Hour
	// A reset value below this is a delay in seconds, not a Unix time. From a thousand times this it is in milliseconds.
	firstUnixTime = 1_000_000_000
)

// Headers is what one reply said about its rate limit.
type Headers struct {
	_ struct{} `cbor:",toarray"`

	Limit     int // zero if the reply named no usable limit
	Remaining int
	Window    time.Duration // zero if not stated
	// Reset is the host's own time, in seconds, for the end of the window. We
	// use it only to tell windows apart, so the host's clock may be wrong.
	Reset      int64
	ResetIn    time.Duration // the window ends no later than this; zero if unknown
	RetryAfter time.Duration
	// StandIn is set for a success that is a web page. A proxy shows those in a host's place, and they say nothing of its limit.
	StandIn bool
}

// ParseHeaders reads RateLimit-* and Retry-After, ignoring what it cannot use.
// Times are taken relative to the reply's Date; now stands in if there is none.
func ParseHeaders(h http.Header, now time.Time) (out Headers) {
	field := func(name string) (int64, bool) {
		text := h.Get("Ratelimit-" + name)
		if text == "" {
			text = h.Get("X-Ratelimit-" + name)
		}
		return leadingNumber(text)
	}
	limit, hasLimit := field("Limit")
	retry := h.Get("Retry-After")
	if !hasLimit && retry == "" {
		return out
	}
	if date, err := http.ParseTime(h.Get("Date")); err == nil {
		now = date
	}
	if seconds, ok := leadingNumber(retry); ok {
		out.RetryAfter = secondsUpTo(seconds, MaxPause)
	} else if at, err := http.ParseTime(retry); err == nil {
		out.RetryAfter = min(max(at.Sub(now), 0), MaxPause)
	}

	remaining, hasRemaining := field("Remaining")
	if limit <= 0 || limit > 1<<30 || !hasRemaining {
		return out
	}
	// Of several policies, the one with the stated limit is being described.
	for policy := range strings.SplitSeq(strings.Join(h.Values("Ratelimit-Policy"), ","), ",") {
		quota, _ := leadingNumber(strings.TrimSpace(policy))
		if _, w, ok := strings.Cut(policy, "w="); ok && (out.Window == 0 || quota == limit) {
			seconds, _ := leadingNumber(w)
			out.Window = secondsUpTo(seconds, maxWindow)
		}
	}
	if reset, ok := field("Reset"); ok {
		if reset < firstUnixTime {
			reset += now.Unix()
		} else if reset >= 1000*firstUnixTime {
			reset /= 1000
		}
		// Both times were rounded down.
		out.Reset, out.ResetIn = reset, secondsUpTo(reset+1-now.Unix(), maxWindow)
	}
	if out.Window > 0 || out.ResetIn > 0 {
		out.Limit, out.Remaining = int(limit), int(min(max(remaining, 0), limit))
	}
	return out
}

func leadingNumber(text string) (int64, bool) {
	if end := strings.IndexAny(text, ",;. "); end >= 0 {
		text = text[:end]
	}
	if text == "" {
		return 0, false
	}
	n, err := strconv.ParseInt(text, 10, 48)
	return n, err == nil
}

func secondsUpTo(seconds int64, limit time.Duration) time.Duration {
	return time.Duration(min(max(seconds, 0), int64(limit/time.Second))) * time.Second
}
