package firehose

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/sim/wire"
)

const soon = 20 * time.Millisecond

// following returns shard 0's leader on a source that has read 100 frames.
func following(t *testing.T, r *relay, adjust ...func(*Source)) (*Source, *leader) {
	s := startSource(t, r, adjust...)
	l := lead(t, s, 0, 0)
	r.emit(100)
	l.reach(100).seqs = nil
	return s, l
}

// eachCursorRule runs a test against the four ways in which relays treat cursors.
func eachCursorRule(t *testing.T, test func(*testing.T, *relay)) {
	for i := range 4 {
		inclusive, notices := i&1 != 0, i&2 != 0
		t.Run(fmt.Sprintf("inclusive=%t,notices=%t", inclusive, notices), func(t *testing.T) {
			r := newRelay(t)
			r.inclusive, r.notices = inclusive, notices
			test(t, r)
		})
	}
}

func TestGapsAndReconnectsAreNoLoss(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		_, l := following(t, r)
		r.do(func() { r.disconnect(); r.seq += 50; r.add(20); r.seq += maxReplayGap - 1; r.add(20) })
		l.requireExact(r, 100)
		r.do(func() { r.add(20); r.seq += 500; r.add(20); r.seq += maxGap - 1; r.add(20) })
		l.requireExact(r, 100)
	})
}

func TestAReplayThatJumpsToTheLiveStreamIsALoss(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		_, l := following(t, r)
		r.do(func() { r.disconnect(); r.add(20); r.seq += maxReplayGap; r.add(20) })
		require.Positive(t, l.reach(r.head()).losses)
		require.Positive(t, lead(t, startSource(t, r), 1, 100).reach(r.head()).losses, "on a catch-up connection")
	})
}

func TestASeqThatIsATimeIsNoLoss(t *testing.T) {
	for _, unit := range []time.Duration{time.Millisecond, time.Microsecond} {
		now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
		var tr tracker
		see := func(after time.Duration) frameFit {
			return tr.see(&verify.Header{Kind: verify.KindCommit, Seq: atp.Seq(now.Add(after).UnixNano() / int64(unit))}, now)
		}
		for _, after := range []time.Duration{0, time.Second, time.Hour} {
			require.Equal(t, frameFit{use: true}, see(after))
		}
		tr.resume()
		require.Equal(t, frameFit{}, see(time.Hour))
		require.Equal(t, frameFit{use: true}, see(2*time.Hour))
		head := tr.head
		require.NotEmpty(t, see(1000*time.Hour).loss)
		require.Equal(t, head, tr.head, "one corrupt seq is still no cursor")
	}
}

func TestWindowThatStartsJustAfterTheCursorIsNoLoss(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		_, l := following(t, r)
		r.do(func() { r.disconnect(); r.oldest = 100; r.add(20) })
		l.requireExact(r, 100)
	})
}

func TestExpiredCursor(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		s, l := following(t, r)
		r.do(func() { r.disconnect(); r.add(20); r.oldest = 101 }) // One frame is gone.
		for _, l := range []*leader{l.reach(120), lead(t, s, 1, 100), lead(t, startSource(t, r), 2, 100)} {
			require.Equal(t, 1, l.reach(120).losses)
			require.Equal(t, r.seqs(l.shard, 101), l.seqs)
		}
		lead(t, s, 3, 110).requireExact(r, 110)
	})
}

func TestRenumberedRelayIsReplayedFromItsStart(t *testing.T) {
	for name, c := range map[string]struct {
		after  atp.Seq
		frames int
	}{"restarted": {0, 20}, "already past the cursor": {0, 300}, "swapped for a higher one": {5e9, 20}} {
		t.Run(name, func(t *testing.T) {
			eachCursorRule(t, func(t *testing.T, r *relay) {
				s, l := following(t, r)
				r.do(func() { r.renumber("b", c.after); r.add(c.frames) })
				await(t, s, "it notices", func(st Status) bool {
					r.emit(1) // A relay that gives no notice gives itself away by its next frame.
					return st.Losses > 0
				})
				l.awaitLoss().reach(r.head())
				require.Equal(t, r.seqs(0, 0), l.seqs)
				lead(t, s, 1, 90).awaitLoss() // The other shards' cursors are as stale.
			})
		})
	}
}

func TestFutureCursorAtStart(t *testing.T) {
	eachCursorRule(t, func(t *testing.T, r *relay) {
		r.emit(20)
		s := startSource(t, r)
		future, sound := lead(t, s, 0, 1e6), lead(t, s, 1, 10)
		await(t, s, "it notices", func(st Status) bool {
			r.emit(1)
			return st.Losses > 0
		})
		require.Equal(t, r.seqs(0, 0), future.awaitLoss().reach(r.head()).seqs)
		sound.requireExact(r, 10)
	})
}

func TestAFutureCursorReleasesNoFrameOfTheNewNumbering(t *testing.T) {
	r := newRelay(t)
	r.noReplays = true
	s := startSource(t, r, func(s *Source) { s.time.giveUp, s.time.quiet, s.time.maxQuiet = never, never, never })
	lead(t, s, 0, 1e6)
	r.emit(20)
	awaitHead(t, s, r)
	kept := s.Status().RingBytes
	require.Positive(t, kept)
	s.Release(0, 1e6)
	require.Equal(t, kept, s.Status().RingBytes)
}

func TestRenumberedRelayThatStaysQuiet(t *testing.T) {
	r := newRelay(t)
	impatient := func(s *Source) { s.time.settle = soon }
	_, l := following(t, r, impatient)
	r.do(func() { r.renumber("b", 0); r.add(5) })
	l.awaitLoss()
	lead(t, startSource(t, r, impatient), 1, 100).awaitLoss()
}

func TestRenumberingWithoutADisconnect(t *testing.T) {
	r := newRelay(t)
	r.notices = true
	_, l := following(t, r, func(s *Source) { s.time.settle = soon })
	r.do(func() {
		r.log, r.seq, r.name = nil, 0, "b"
		for c := range r.conns {
			c.next = 0
		}
		r.add(20)
	})
	l.awaitLoss().reach(20)
	require.Subset(t, l.seqs, r.seqs(0, 0))
}

func TestJumpOnAnOpenConnection(t *testing.T) {
	r := newRelay(t)
	_, l := following(t, r)
	r.do(func() { r.seq += 1e6; r.add(20) })
	require.Positive(t, l.reach(r.head()).losses)
	require.Equal(t, r.seqs(0, 100), l.seqs)
}

func TestCorruptSeqDoesNotBecomeTheCursor(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r)
	r.do(func() { r.log = append(r.log, event{100, -1, r.frame(1<<50, 1)}); r.add(20) })
	require.Equal(t, r.seqs(0, 100), l.reach(120).seqs)
	require.EqualValues(t, 1, s.Status().Connects)
}

func TestReorderedFramesAreHandedOut(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r)
	r.do(func() {
		for _, seq := range []atp.Seq{102, 102, 101, 103} {
			r.log = append(r.log, event{seq, 0, r.frame(seq, 0)})
		}
	})
	require.Equal(t, []atp.Seq{102, 101, 103}, l.reach(103).seqs)
	require.Zero(t, l.losses)
	require.EqualValues(t, 1, s.Status().Connects)
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	for name, adjust := range map[string]func(*Source){
		"answers pings": func(s *Source) { s.time.quiet, s.time.ping = soon, soon/4 },
		"dead":          func(s *Source) { s.time.dead, s.time.ping = 10*soon, soon },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelay(t)
			r.deaf = name == "dead"
			_, l := following(t, r, adjust)
			r.do(func() {
				for c := range r.conns {
					c.mute = true
				}
				r.add(20)
			})
			l.requireExact(r, 100)
		})
	}
}

func TestSilentRelayIsSuspectedOnceAndResumed(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r, func(s *Source) { s.time.settle = soon })
	for i := range int64(3) {
		r.do(func() { r.mute = true; r.disconnect(); r.add(4) })
		await(t, s, "it reconnects", func(st Status) bool { return st.Connects == i+2 })
		l.awaitLoss()
		time.Sleep(2 * soon) // A chance to report again.
	}
	require.EqualValues(t, 1, s.Status().Losses)
	r.do(func() { r.mute = false; r.disconnect() })
	require.Equal(t, r.seqs(0, 100), l.reach(r.head()).seqs)
}

func TestBadFramesNeitherStopNorLoop(t *testing.T) {
	for name, data := range map[string][]byte{
		"not CBOR":  []byte("<html>"),
		"empty":     {},
		"cut short": commitFrame(101, "did:web:a.0", time.Now(), 0)[:25],
		"oversized": commitFrame(101, "did:web:a.0", time.Now(), 3*verify.MaxFrameBytes),
		"huge seq":  commitFrame(1<<62, "did:web:a.0", time.Now(), 0),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelay(t)
			s, l := following(t, r, func(s *Source) { s.time.junk = 0 })
			r.do(func() { r.seq++; r.log = append(r.log, event{r.seq, -1, data}) })
			l.awaitLoss()
			require.EqualValues(t, 1, s.Status().Connects)

			r.do(func() { r.disconnect(); r.add(20) })
			require.Equal(t, r.seqs(0, 100), l.reach(r.head()).seqs)
			require.EqualValues(t, 2, s.Status().Unreadable)
			require.EqualValues(t, 1, s.Status().Losses, "the replayed frame is not a second loss")

			restarted := lead(t, startSource(t, r), 0, 50).reach(r.head())
			require.Equal(t, r.seqs(0, 50), restarted.seqs)
			require.Contains(t, []int{1, 2}, restarted.losses, "each of the two connections may meet the frame")
		})
	}
}

func TestUnreadableFrameIsReportedBeforeTheCursorPassesIt(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r)
	r.do(func() { r.seq++; r.log = append(r.log, event{r.seq, -1, []byte("junk")}); r.add(20) })
	require.Equal(t, 1, l.reach(r.head()).losses)
	require.Equal(t, 1, lead(t, s, 1, 100).reach(r.head()).losses, "a later leader hears of it too")
}

func TestUnknownMessagesAreSkipped(t *testing.T) {
	r := newRelay(t)
	_, l := following(t, r, func(s *Source) { s.time.junk = 0 })
	r.do(func() {
		r.seq++
		r.log = append(r.log,
			event{100, -1, message("#future", 0)},
			event{101, -1, wire.AppendHead(wire.AppendText(message("#handle", 1), "seq"), wire.Uint, 101)})
		r.add(20)
	})
	l.requireExact(r, 100)
}

func TestFrameThatBreaksTheConnectionIsPassed(t *testing.T) {
	r := newRelay(t)
	s, l := following(t, r)
	r.do(func() { r.seq++; r.log = append(r.log, event{r.seq, -1, nil}); r.add(3) })
	for _, l := range []*leader{l, lead(t, startSource(t, r), 0, 50)} {
		l.awaitLoss().seqs = nil
		before := r.head()
		r.emit(20)
		require.Subset(t, l.reach(r.head()).seqs, r.seqs(0, before))
	}
	require.EqualValues(t, maxStuck+2, s.Status().Connects)
}

func TestRelayThatRefusesReplays(t *testing.T) {
	r := newRelay(t)
	r.noReplays = true
	r.emit(100)
	s := startSource(t, r, func(s *Source) { s.time.giveUp = soon })
	r.emit(20)
	l := lead(t, s, 0, 50).awaitLoss().reach(120)
	require.Equal(t, r.seqs(0, 100), l.seqs)
}

func TestLongWindowIsNotReplayedAfterALoss(t *testing.T) {
	r := newRelay(t)
	_, l := following(t, r)
	r.do(func() { r.renumber("b", 5e9); r.age = 72 * time.Hour; r.add(deepFrames + 1000); r.age = 0 })
	old := r.head()
	await(t, l.local().src, "it goes live", func(st Status) bool { return st.Connects == 3 })
	r.emit(20)
	require.Positive(t, l.reach(r.head()).losses)
	require.Subset(t, l.seqs, r.seqs(0, old))
	require.False(t, slices.Contains(l.seqs, r.seqs(0, old-testShards)[0]))
}

// Whatever seqs come, the cursor never falls, and it never skips more than a routine gap unreported.
func FuzzTracker(f *testing.F) {
	f.Add([]byte{1, 1, 0, 255, 1, 128, 100, 100, 200})
	f.Fuzz(func(t *testing.T, steps []byte) {
		var tr tracker
		seq := atp.Seq(1e6)
		for _, step := range steps {
			if step == 128 {
				tr.resume()
				continue
			}
			d := atp.Seq(int8(step))
			seq = max(1, seq+d*d*d)
			before := tr
			v := tr.see(&verify.Header{Kind: verify.KindCommit, Seq: seq}, time.Unix(1, 0))
			require.GreaterOrEqual(t, tr.head, before.head)
			require.True(t, v.use || seq <= before.head)
			if before.resuming && tr.head > before.head+1 || before.head > 0 && tr.head > before.head+maxGap {
				require.NotEmpty(t, v.loss)
			}
		}
	})
}

func TestQuietIntervalDoublesOnlyWhileTheStreamIsQuiet(t *testing.T) {
	p := newPacer(&defaultTiming)
	first := defaultTiming.quiet
	require.True(t, p.tooQuiet(first, &tracker{}))
	require.False(t, p.tooQuiet(first, &tracker{}))
	require.True(t, p.tooQuiet(2*first, &tracker{}))
	require.True(t, p.tooQuiet(first, &tracker{accepted: 1000}), "a busy connection has stalled")
}

// Behind holds repairs back, so on a quiet stream it must end without a further frame.
func TestAReplayThatRunsDryBelowTheRingIsGivenUp(t *testing.T) {
	for name, after := range map[string]atp.Seq{"no frame seen yet": origin, "expired": 50} {
		t.Run(name, func(t *testing.T) {
			r := newRelay(t)
			r.emit(100)
			s := startSource(t, r, func(s *Source) {
				s.time.settle, s.time.giveUp, s.time.quiet, s.time.maxQuiet = soon, 5*soon, 2*soon, 2*soon
			})
			r.emit(20)
			awaitHead(t, s, r)
			r.do(func() { r.oldest = len(r.log) })
			l := lead(t, s, 0, after).awaitLoss().reach(120)
			require.Equal(t, r.seqs(0, 100), l.seqs)
			require.False(t, l.local().Behind())
		})
	}
}

func TestAReplayThatTheWindowOutrunsSkipsToTheRing(t *testing.T) {
	r := newRelay(t)
	r.do(func() { r.add(1000); r.outrunBelow = 900 })
	s := startSource(t, r)
	await(t, s, "it connects", func(st Status) bool { return st.Connected })
	r.emit(20)
	awaitHead(t, s, r)
	l := lead(t, s, 0, 10).reach(r.head())
	require.Positive(t, l.losses)
	require.Subset(t, l.seqs, r.seqs(0, 1001))
	require.LessOrEqual(t, s.Status().Replays, int64(1+maxOvertaken))
}

func TestEachShardWithAnExpiredCursorGetsTheWholeWindow(t *testing.T) {
	r := newRelay(t)
	r.do(func() { r.add(200); r.oldest = 100 })
	s := startSource(t, r)
	await(t, s, "it connects", func(st Status) bool { return st.Connected })
	r.emit(20)
	awaitHead(t, s, r)
	require.GreaterOrEqual(t, testShards, maxOvertaken)
	for shard := range testShards {
		require.Equal(t, r.seqs(shard, 100), lead(t, s, shard, 10).reach(r.head()).seqs)
	}
}

func TestTheFirstFrameAfterAnEmptyWindowIsNoLoss(t *testing.T) {
	r := newRelay(t)
	r.do(func() { r.seq = 5000 })
	s := startSource(t, r, func(s *Source) { s.time.settle = soon })
	l := lead(t, s, 0, origin)
	require.Eventually(t, func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !s.emptyAt.IsZero()
	}, patience, s.time.tick)
	s.mu.Lock()
	s.time.settle = never // A slow echo is another test's subject.
	s.mu.Unlock()
	r.emit(20)
	l.requireExact(r, 0)
}
