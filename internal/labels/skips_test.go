package labels_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendSkipping is sendMany, and leaves out some numbers before each frame.
func (w *world) sendSkipping(name string, count, skips int) (sent []string) {
	for i := range count {
		w.Skip(skips)
		sent = append(sent, w.sendMany(fmt.Sprint(name, i, "-"), 1)...)
	}
	return sent
}

// awaitLoaded returns at the first moment at which the mirror says so.
func (w *world) awaitLoaded(meanwhile func()) {
	w.t.Helper()
	for began := time.Now(); !w.status("loaded").Bool(); time.Sleep(500 * time.Millisecond) {
		require.Less(w.t, time.Since(began), 10*time.Minute)
		meanwhile()
	}
}

func TestALabelerThatReplaysOnlySoManyIsNotLoadedWithoutTheRest(t *testing.T) {
	for _, news := range []int{0, 1, 1000} {
		for _, skips := range []int{0, 2} {
			t.Run(fmt.Sprintf("news=%d,skips=%d", news, skips), func(t *testing.T) {
				withHabits(t, append([]habits{{Single: true}}, usualHabits[:2]...), func(t *testing.T, w *world, h habits) {
					w.SetDown(true)
					old := w.sendSkipping("old", 35, skips)
					h.Replays = 10
					w.Behave(h)
					w.SetDown(false)
					var fresh []string
					w.awaitLoaded(func() {
						if len(fresh) < news && w.stored() > 0 {
							w.Skip(skips)
							val := fmt.Sprint("new", len(fresh))
							w.Send(label{URI: post(0), Val: val})
							fresh = append(fresh, post(0)+" "+val)
						}
					})
					require.Subset(t, w.query("*"), old)
					w.await(append(old, fresh...)...)
				})
			})
		}
	}
}

func (w *world) stored() int { return len(w.page("/v1/labels").Labels) }

func TestABacklogOverTheReplayLimitOutlastsPowerCuts(t *testing.T) {
	for _, cutAfter := range []time.Duration{time.Second, 11 * time.Second, time.Hour} {
		inAWorld(t, 3, func(t *testing.T, w *world) {
			want := w.sendMany("old", 3)
			w.await(want...)
			w.SetDown(true)
			want = append(want, w.sendSkipping("backlog", 45, 1)...)
			w.Behave(habits{Replays: 10})
			w.SetDown(false)
			require.Eventually(t, func() bool { return w.stored() > 3 }, time.Minute, 200*time.Millisecond)
			want = append(want, w.sendMany("new", 1)...)
			for i := range w.nodes {
				time.Sleep(min(cutAfter, time.Minute))
				w.cutPower(i)
				w.start(i, nil)
			}
			w.await(want...)
		})
	}
}

func TestALabelerThatSkipsEveryOtherNumberStaysFreshAtLittleCost(t *testing.T) {
	withHabits(t, append([]habits{{Single: true}}, usualHabits...), func(t *testing.T, w *world, _ habits) {
		w.await(w.sendSkipping("old", 200, 1)...)
		before := w.Connections()
		for i := range 300 {
			w.Skip(1)
			w.Send(label{URI: did(1), Val: fmt.Sprint("new", i)})
			time.Sleep(time.Second)
			require.Less(t, w.status("behind_s").Int(), int64(120))
		}
		time.Sleep(time.Second)
		require.Len(t, w.query(did(1)), 300)
		require.Less(t, w.Connections()-before, 40)
	})
}
