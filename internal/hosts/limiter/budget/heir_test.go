package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// spend makes urgent requests, one after another, until a time. The first few are counted by the host, but end as told.
func spend(h *Host, l *limiter, now, until Time, first ...Outcome) (sent, refused int) {
	for ; now < until; now += ms {
		if h.Ready(now, General, true) > now {
			continue
		}
		r := Report{Ticket: h.Take(now, General), Took: ms}
		if r.Outcome, r.Headers = l.serve(now); r.Outcome == Refused {
			refused++
		} else if sent < len(first) {
			r.Outcome, r.Headers = first[sent], Headers{}
		}
		sent++
		h.Observe(now+ms, r)
	}
	return sent, refused
}

func TestANewOwnerSpendsOnlyTheReserveUntilAReplyStatesTheCount(t *testing.T) {
	for name, outcome := range map[string]Outcome{"a stream": Answered, "a bare success": Succeeded, "given up": Abandoned, "cut off": Failed} {
		t.Run(name, func(t *testing.T) {
			for _, window := range []time.Duration{5 * time.Second, 20 * time.Second} {
				for moved := 2 * time.Second; moved < window; moved += 130 * ms {
					for _, first := range [][]Outcome{{outcome}, {outcome, outcome, outcome}} {
						l := &limiter{limit: 2 * int(window.Seconds()), window: window}
						old, heir := New(0, false), New(1000, false)
						spend(old, l, time.Second, moved)
						heir.Restore(moved, old.Save(moved))
						sent, refused := spend(heir, l, moved, moved+3*window, first...)
						require.Zero(t, refused, "moved at %v of %v", moved, window)
						require.Greater(t, sent, l.limit)
					}
				}
			}
		})
	}
}

func TestANewOwnerStopsWaitingForACountThatNeverComes(t *testing.T) {
	const window = 10 * time.Second
	saved := Saved{Buckets: [numBuckets]SavedBucket{General: {Limit: 500, Window: window}}}
	h, l := New(0, false), &limiter{}
	h.Restore(time.Second, saved)
	silent := make([]Outcome, 1000)
	for i := range silent {
		silent[i] = Answered
	}
	sent, _ := spend(h, l, time.Second, time.Second+window, silent...)
	assert.LessOrEqual(t, sent, 50)
	sent, _ = spend(h, l, time.Second+window, time.Second+2*window, silent...)
	assert.Greater(t, sent, 200)
}

func TestAnUnusedPermitCostsANewOwnerNoWait(t *testing.T) {
	h, now := New(0, false), 10*time.Second
	h.Restore(time.Second, Saved{Buckets: [numBuckets]SavedBucket{General: {Limit: 60, Window: time.Minute}}})
	require.Equal(t, now, h.Ready(now, General, true))
	h.Observe(now, Report{Ticket: h.Take(now, General)})
	assert.Equal(t, now, h.Ready(now, General, true))
}
