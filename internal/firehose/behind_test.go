package firehose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAShardGetsWhatTheRingHoldsWhenItsNodeStopsReading(t *testing.T) {
	own, others := newRelay(t), newRelay(t)
	f := newFleet(t, never, own, others)
	f.await(0, "it connects", Status.Works)
	own.emit(10)
	f.await(0, "it reads", func(st Status) bool { return st.Seq == 10 })
	l := f.lead(0, 1, 4)
	l.reach(10)
	own.emit(5000)
	f.await(0, "it reads on", func(st Status) bool { return st.Seq == 5010 })
	f.reader.Store(nobody)
	f.await(0, "it stops", func(st Status) bool { return st.Routed })
	l.requireExact(own, 4)
}

func TestABusyRelayWhoseConnectionsAreSilentIsTriedAsOftenAsOneThatIsDown(t *testing.T) {
	p := newPacer(&defaultTiming)
	require.True(t, p.tooQuiet(defaultTiming.quiet, &tracker{accepted: 1000}))
	for range 10 {
		require.True(t, p.tooQuiet(defaultTiming.maxRetry, &tracker{resuming: true}))
	}
	require.False(t, p.tooQuiet(30*time.Second, &tracker{echoed: true}), "it is only quiet")
}

func TestOnlyANewConnectionShowsWhetherARelayIsInReach(t *testing.T) {
	r := newRelay(t)
	r.emit(10)
	router := newFleet(t, never, r).nodes[0]
	r.do(func() {
		for c := range r.conns {
			c.mute = true
		}
		r.add(10)
	})
	require.True(t, router.Reaches(t.Context(), 20, patience))
	require.False(t, router.Reaches(t.Context(), 21, 50*ms), "it lacks what a peer has had")
	r.do(func() { r.down = true })
	require.False(t, router.Reaches(t.Context(), 20, patience))
}
