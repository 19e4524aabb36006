package firehose

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterBindsEveryConnection(t *testing.T) {
	var dials atomic.Int32
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		dials.Add(1)
		w.Header().Set("Retry-After", "300")
		w.WriteHeader(http.StatusTooManyRequests)
	}))
	defer refusing.Close()
	f := newFleet(t, never, &relay{Server: refusing}, &relay{Server: refusing})
	f.await(1, "it hears of the refusal", func(st Status) bool { return strings.Contains(st.Error, "429") })
	require.Zero(t, f.nodes[1].Try(t.Context(), 5))

	e, _ := f.nodes[0].current()
	require.False(t, e.src.worksWithoutCursor(t.Context(), false))
	require.Zero(t, f.nodes[0].Try(t.Context(), 5))
	lead(t, e.src, 0, 5)
	f.alone.Store(true)
	require.Never(t, func() bool { return dials.Load() > 1 }, 10*soon, ms)
}

func TestAShardIsBehindWhileItsStreamIsInterrupted(t *testing.T) {
	for name, interrupt := range map[string]func(*relay, bool){
		"the relay is down":   func(r *relay, on bool) { r.down = on },
		"the relay is silent": func(r *relay, on bool) { r.mute = on },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelay(t)
			f := newFleet(t, never, r, r)
			f.await(1, "the reader connects", routed)
			r.emit(100)
			leaders := []*leader{f.lead(0, 0, 10).reach(100), f.lead(1, 1, 10).reach(100)}
			allAre := func(behind bool) func() bool {
				return func() bool { return leaders[0].sub.Behind() == behind && leaders[1].sub.Behind() == behind }
			}
			require.Eventually(t, allAre(false), patience, ms)

			r.do(func() { interrupt(r, true); r.disconnect() })
			require.Eventually(t, allAre(true), patience, ms)
			require.Never(t, allAre(false), 5*soon, ms)
			r.do(func() { interrupt(r, false); r.disconnect() })
			require.Eventually(t, allAre(false), patience, ms, "a quiet stream holds nothing back")
		})
	}
}

// A new leader's cursor, or a replay that has overtaken the live connection, leaves such frames in the ring.
func TestFramesThatAShardHasHadDoNotMakeItBehind(t *testing.T) {
	r := newRelay(t)
	s := startSource(t, r, func(s *Source) { s.time.progress = 0 })
	r.emit(100)
	awaitHead(t, s, r)
	require.False(t, lead(t, s, 0, 100).sub.Behind())
	require.True(t, lead(t, s, 1, 50).sub.Behind())
}

func TestALongOutageHoldsNothingBack(t *testing.T) {
	r, brief := newRelay(t), testTiming
	brief.outage = soon
	router := startRouter(t.Context(), RouterConfig{Config: Config{URL: r.URL, Shards: testShards, ShardOf: testShardOf}, Role: func() Role { return Alone }}, brief)
	t.Cleanup(router.Wait)
	f := &fleet{t: t, nodes: []*Router{router}}
	f.await(0, "it connects", Status.Works)
	r.emit(100)
	f.await(0, "it reads", func(st Status) bool { return st.Seq == 100 })
	l := f.lead(0, 0, 10).reach(100)
	r.do(func() { r.down = true; r.disconnect() })
	require.Eventually(t, func() bool { return !router.Status().Connected && !l.sub.Behind() }, patience, ms)
}

func TestARenumberingIsNoticedWhenTheLiveStreamPassesTheCursor(t *testing.T) {
	for _, passed := range []bool{false, true} {
		r := newRelay(t)
		s := startSource(t, r, func(s *Source) { s.time.progress = never })
		r.emit(10)
		if passed {
			r.emit(30)
		}
		awaitHead(t, s, r)
		const ofAnotherFrame = Mark(1)
		l := &leader{t: t, sub: s.Subscribe(0, 25, ofAnotherFrame), status: s.Status, through: 25}
		r.emit(30)
		for want := r.seqs(0, 0); len(l.seqs) == 0 || l.seqs[len(l.seqs)-1] != want[len(want)-1]; {
			l.next()
		}
		require.Equal(t, r.seqs(0, 0), l.seqs)
		require.Positive(t, l.losses)
	}
}

func TestARenumberingPastTheCursorIsNoticedAfterARestart(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		f := newFleet(t, never, r, r)
		f.await(1, "the reader connects", routed)
		r.emit(100)
		early := f.lead(1, 0, 10).reach(100)
		r.emit(20)
		late := f.lead(1, 1, 10).reach(120)
		f.stops[1]()
		f.stops[0]()
		resume := func(f *fleet, was *leader) *leader {
			tail := f.nodes[1].Subscribe(was.shard, was.through, was.sub.(*Tail).mark)
			t.Cleanup(tail.Close)
			return &leader{t: t, sub: tail, shard: was.shard, status: f.nodes[1].Status, through: was.through}
		}

		r.emit(20)
		resume(newFleet(t, never, r, r), early).requireExact(r, 100)

		r.do(func() { r.renumber("c", 0); r.add(200) })
		f = newFleet(t, never, r, r)
		for _, was := range []*leader{early, late} {
			require.Equal(t, r.seqs(was.shard, 0), resume(f, was).reach(200).seqs)
		}
	})
}

func TestAStreamThatHasNeverHadAFrameIsCurrent(t *testing.T) {
	f := newFleet(t, never, newRelay(t))
	f.await(0, "it connects", Status.Works)
	l := f.lead(0, 0, 0)
	l.next()
	require.True(t, l.sub.(*Tail).Current())
}
