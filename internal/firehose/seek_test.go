package firehose

import (
	"math"
	"math/rand/v2"
	"net/http"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

// window is a day of a server's frames, worked out on demand.
type window struct {
	count   int
	place   func(i int) Place
	refuses bool // a cursor from before it
	samples int
}

var dawn = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func ofDay(share float64) time.Time { return dawn.Add(time.Duration(share * float64(24*time.Hour))) }

func (w *window) take(cursor atp.Seq) (s sample, err error) {
	if w.samples++; w.refuses && cursor < w.place(0).Seq-1 {
		return s, &refusal{status: http.StatusBadRequest}
	}
	for i := w.after(cursor); i < w.count && len(s.frames) < sampleFrames; i++ {
		s.frames = append(s.frames, w.place(i))
	}
	s.short = len(s.frames) < sampleFrames
	return s, nil
}

func (w *window) after(cursor atp.Seq) int {
	return sort.Search(w.count, func(i int) bool { return w.place(i).Seq > cursor })
}

func TestSeekFindsADateInFewSamples(t *testing.T) {
	const big = 200_000_000
	even := func(i int) Place { return Place{5e9 + atp.Seq(i), ofDay(float64(i) / big)} }
	for name, w := range map[string]window{
		"even":     {count: big, place: even},
		"refusing": {count: big, place: even, refuses: true},
		"rising":   {count: big, place: func(i int) Place { return Place{atp.Seq(i + 1), ofDay(math.Cbrt(float64(i) / big))} }},
		"small":    {count: 40, place: func(i int) Place { return Place{atp.Seq(i + 7), ofDay(float64(i) / 40)} }},
		"bursts": {count: 100_000, place: func(i int) Place {
			return Place{atp.Seq(3*i + 1), ofDay(float64(i/5000) / 20).Add(time.Duration(i%5000) * 10 * time.Millisecond)}
		}},
		"seq is a time": {count: 1_000_000, place: func(i int) Place {
			at := ofDay(float64(i) / 1e6)
			return Place{atp.Seq(at.UnixMicro() * 256), at}
		}},
	} {
		for _, head := range []Place{w.place(w.count - 1), {}} {
			if w.refuses && head.Seq == 0 {
				continue
			}
			most, r := 0, rand.New(rand.NewPCG(1, 2))
			const searches = 300
			w.samples = 0
			for range searches {
				back := int(math.Pow(float64(w.count-1), r.Float64())) // Recent dates are the usual ones.
				date, before := w.place(w.count-back).Time, w.samples
				after, whole, err := seek(date, head, w.take)
				require.NoError(t, err, name)
				next := w.after(after)
				require.LessOrEqual(t, next, w.count-back, "%s: frames were skipped", name)
				require.WithinDuration(t, date, w.place(next).Time, nearEnough, name)
				require.True(t, whole, name)
				most = max(most, w.samples-before)
			}
			t.Logf("%s, with a head: %v; %.1f samples on average, %d at most", name, head.Seq != 0, float64(w.samples)/searches, most)
			require.Less(t, most, maxSamples)

			after, whole, err := seek(dawn.Add(-time.Hour), head, w.take)
			require.NoError(t, err, name)
			require.False(t, whole, name)
			require.LessOrEqual(t, w.after(after), 0, name)
		}
	}
}

func TestSeekSkipsNothingNearTheStartOfAWindowThatRefusesOlderCursors(t *testing.T) {
	for _, count := range []int{1, 11, 50, 200, 5000, 1_000_000} {
		w := window{count: count, refuses: true, place: func(i int) Place { return Place{atp.Seq(1001 + i), dawn.Add(time.Duration(i) * time.Second)} }}
		for want := range min(count, 3*sampleFrames) {
			after, whole, err := seek(w.place(want).Time, w.place(count-1), w.take)
			require.NoError(t, err)
			require.LessOrEqual(t, w.after(after), want, "frames were skipped in a window of %d", count)
			require.GreaterOrEqual(t, after, w.place(0).Seq-1, "the server refuses it")
			require.True(t, whole || want < 3, "frame %d of %d", want, count)
		}
	}
}

func TestSeekStaysAheadOfAWindowThatMovesOn(t *testing.T) {
	w := window{count: 5000, refuses: true}
	w.place = func(i int) Place {
		return Place{atp.Seq(1001 + w.samples + i), dawn.Add(time.Duration(w.samples+i) * time.Second)}
	}
	after, whole, err := seek(dawn.Add(-time.Hour), w.place(w.count-1), w.take)
	require.NoError(t, err)
	require.False(t, whole)
	_, err = w.take(after)
	require.NoError(t, err)
	require.LessOrEqual(t, w.after(after), sampleFrames)
}

func TestSeekIsNotMisledByAFewWrongClocks(t *testing.T) {
	const count = 10_000_000
	w := window{count: count, place: func(i int) Place {
		wrong := map[int]time.Duration{3: 100 * time.Hour, 11: -100 * time.Hour}[i%20]
		return Place{atp.Seq(i + 1), ofDay(float64(i) / count).Add(wrong)}
	}}
	for want := 1000; want < count; want *= 2 {
		after, _, err := seek(ofDay(float64(want)/count), w.place(count-1), w.take)
		require.NoError(t, err)
		require.InDelta(t, want-100, int(after), 101)
	}
}

func TestSeekEndsWhateverTheServerSays(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	for range 1000 {
		samples := 0
		after, _, err := seek(ofDay(0.5), Place{}, func(cursor atp.Seq) (s sample, _ error) {
			require.GreaterOrEqual(t, cursor, atp.Seq(0))
			samples++
			for at := ofDay(r.Float64()); len(s.frames) < sampleFrames; {
				s.frames = append(s.frames, Place{atp.Seq(1 + r.Int64N(1<<r.IntN(62))), at})
			}
			return s, nil
		})
		require.NoError(t, err)
		require.GreaterOrEqual(t, after, atp.Seq(0))
		require.LessOrEqual(t, samples, maxSamples)
	}
}
