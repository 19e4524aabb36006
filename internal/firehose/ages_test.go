package firehose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify"
)

func TestOnlyAConnectionThatKeepsLosingGroundIsSlow(t *testing.T) {
	// firstSlow plays 20 s of frames of the given ages, a fifth from hosts with wrong clocks. A negative age sends none.
	firstSlow := func(age func(at time.Duration) time.Duration) time.Duration {
		var s slowWatch
		start := time.Unix(1e9, 0)
		for i := range 1000 {
			at := time.Duration(i) * 20 * ms
			if age(at) >= 0 {
				written := start.Add(at - age(at) + []time.Duration{0, 0, 0, 0, time.Duration(i%3-1) * time.Hour}[i%5])
				h, err := verify.Peek(commitFrame(1, "did:web:a.0", written, 0))
				require.NoError(t, err)
				s.see(&h)
			}
			if s.slow(start.Add(at), defaultTiming.slice) {
				return at
			}
		}
		return never
	}
	require.Less(t, firstSlow(func(at time.Duration) time.Duration { return at / 3 }), 4*time.Second)
	require.Equal(t, never, firstSlow(func(time.Duration) time.Duration { return time.Hour }), "our clock is wrong")
	require.Equal(t, never, firstSlow(func(at time.Duration) time.Duration { return time.Minute - at }), "it is catching up")
	require.Equal(t, never, firstSlow(func(at time.Duration) time.Duration {
		if at > 5*time.Second && at < 10*time.Second {
			return -1
		}
		return max(0, 15*time.Second-at) * min(at/(10*time.Second), 1)
	}), "the relay stalled, and then caught up")
}
