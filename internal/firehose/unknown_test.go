package firehose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// addUnknown files a message with the next seq but so many. It needs the lock.
func (r *relay) addUnknown(step atp.Seq) {
	r.seq += step
	r.log = append(r.log, event{r.seq, -1, verifytest.Frame("#cursor", map[string]any{"seq": r.seq})})
}

func TestAMessageThatIsNotReplayedIsNoLoss(t *testing.T) {
	for _, first := range []atp.Seq{0, atp.Seq(time.Now().UnixMicro())} {
		eachCursorRule(t, func(t *testing.T, r *relay) {
			r.seq = first
			s := startSource(t, r)
			l := lead(t, s, 0, 0)
			r.emit(10)
			l.reach(r.head()).seqs = nil
			after := r.head()
			for range 3 {
				frames := s.Status().Frames
				// An old frame follows it, only to show that it has been read.
				r.do(func() { r.addUnknown(20); r.log = append(r.log, r.log[len(r.log)-2]) })
				await(t, s, "the message", func(st Status) bool { return st.Frames > frames })
				r.do(func() { r.log = r.log[:len(r.log)-2]; r.disconnect(); r.seq += 5; r.add(10) })
				l.requireExact(r, after)
			}
		})
	}
}

func TestUnknownMessagesAccountForTheStepsBetweenFrames(t *testing.T) {
	r := newRelay(t)
	_, l := following(t, r)
	r.do(func() {
		r.disconnect()
		for range 3 * maxReplayGap {
			r.addUnknown(1)
		}
		r.add(20)
	})
	l.requireExact(r, 100)
	r.do(func() {
		r.add(20) // These end the replay.
		for range 3 {
			r.addUnknown(maxGap)
		}
		r.add(20)
	})
	l.requireExact(r, 100)
}

func TestAnUnknownMessageHidesNoLoss(t *testing.T) {
	r := newRelay(t)
	_, l := following(t, r)
	r.do(func() { r.disconnect(); r.add(2); r.addUnknown(5 * maxReplayGap); r.add(20) })
	require.Positive(t, l.reach(r.head()).losses)
}
