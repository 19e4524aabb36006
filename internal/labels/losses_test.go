package labels_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/labels/labelstest"
	"github.com/larkfeed/atmirror/internal/memdisk"
)

type habits = labelstest.Habits

func (w *world) restart() {
	w.cutPower(0)
	w.start(0, nil)
}

func (w *world) status(field string) gjson.Result {
	return gjson.GetBytes(w.must("/v1/status", ""), "labelers.0."+field)
}

// sendMany labels the first post with so many values, each in a frame and an hour old.
func (w *world) sendMany(name string, count int) (sent []string) {
	for i := range count {
		w.Send(label{URI: post(0), Val: fmt.Sprint(name, i), CreatedAt: labelstest.In(-time.Hour)})
		sent = append(sent, fmt.Sprint(post(0), " ", name, i))
	}
	return sent
}

func withHabits(t *testing.T, all []habits, test func(*testing.T, *world, habits)) {
	for _, h := range all {
		t.Run(fmt.Sprintf("tolerant=%v,mute=%v,single=%v", h.Tolerant, h.Mute, h.Single), func(t *testing.T) {
			inAWorld(t, 1, func(t *testing.T, w *world) {
				w.Behave(h)
				test(t, w, h)
			})
		})
	}
}

var usualHabits = []habits{{}, {Tolerant: true}, {Mute: true}, {Tolerant: true, Mute: true}}

func TestALabelerUsesItsNumbersAgain(t *testing.T) {
	for _, added := range []int{2, 4, 5, 9} {
		withHabits(t, usualHabits[:2], func(_ *testing.T, w *world, _ habits) {
			want := w.sendMany("old", 10)
			w.await(want...)
			w.SetDown(true)
			w.GoBack(5)
			want = append(want, w.sendMany("new", added)...)
			w.restart()
			w.SetDown(false)
			w.await(want...)
		})
	}
}

func TestASoundStreamIsNotReadAgain(t *testing.T) {
	withHabits(t, usualHabits, func(t *testing.T, w *world, h habits) {
		want := w.sendMany("old", 10)
		w.await(want...)
		h.Delay = func(seq int) time.Duration {
			if seq < 10 {
				t.Errorf("frame %d is read again", seq)
			}
			return 0
		}
		w.Behave(h)
		time.Sleep(5 * time.Minute)
		require.Less(t, w.status("behind_s").Int(), int64(120))
		w.await(append(want, w.sendMany("new", 1)...)...)
	})
}

func TestNeitherAPauseNorADateEndsAHistory(t *testing.T) {
	withHabits(t, usualHabits, func(t *testing.T, w *world, h habits) {
		pause := map[bool]time.Duration{false: 80 * time.Second, true: 15 * time.Second}[h.Tolerant]
		h.Delay = func(seq int) time.Duration { return map[int]time.Duration{6: pause}[seq] }
		w.Behave(h)
		w.Send(label{URI: did(0), Val: "early", CreatedAt: labelstest.In(30 * time.Second)})
		w.sendMany("old", 9)
		require.Eventually(t, func() bool { return w.status("loaded").Bool() }, 10*time.Minute, time.Second)
		require.Len(t, w.query("*"), 10)
	})
}

func TestABusyLabelerWithASlowClockIsLoaded(t *testing.T) {
	withHabits(t, usualHabits, func(t *testing.T, w *world, _ habits) {
		for range 400 {
			w.sendMany("busy", 1)
			time.Sleep(500 * time.Millisecond)
		}
		require.True(t, w.status("loaded").Bool())
		require.Less(t, w.status("behind_s").Int(), int64(120))
	})
}

func TestALabelerThatAllowsOneConnectionIsLoaded(t *testing.T) {
	withHabits(t, []habits{{Single: true}}, func(_ *testing.T, w *world, _ habits) { w.await(w.sendMany("old", 3)...) })
}

func TestABacklogShowsInTheLabelsAge(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.Behave(habits{Delay: func(int) time.Duration { return time.Second }})
		w.await(w.sendMany("old", 1)...)
		w.sendMany("bulk", 300)
		time.Sleep(time.Second) // The first frame comes.
		time.Sleep(200 * time.Second)
		require.GreaterOrEqual(t, w.status("behind_s").Int(), int64(200))
	})
}

func TestNewLabelsDoNotWaitWhileAHistoryIsReadAgain(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.await(w.sendMany("old", 30)...)
		w.Behave(habits{Delay: func(seq int) time.Duration { return map[bool]time.Duration{true: time.Minute}[seq <= 20] }})
		w.GoBack(20)
		time.Sleep(time.Minute)
		w.Send(label{URI: did(1), Val: "new"})
		time.Sleep(time.Second)
		require.Len(t, w.query(did(1)), 1)
	})
}

func TestLabelsThatTheStreamLacksComeFromTheListing(t *testing.T) {
	for name, spoil := range map[string]func([]byte) []byte{
		"cut short": func(frame []byte) []byte { return frame[:len(frame)-9] },
		"no CBOR":   func([]byte) []byte { return []byte("\xff") },
		"too long":  func(frame []byte) []byte { return append(frame, make([]byte, 6<<20)...) },
		"left out":  func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			inAWorld(t, 1, func(_ *testing.T, w *world) {
				want := w.sendMany("old", 3)
				w.SendSpoilt(spoil, label{URI: did(1), Val: "lost"}, label{URI: post(0), Val: "old0", Negated: new(true)})
				want = append(want, w.sendMany("new", 1)...)
				w.await(want...)
				w.Behave(habits{Lists: true})
				if name == "left out" {
					time.Sleep(time.Hour)
				} else {
					time.Sleep(time.Minute)
					w.SendSpoilt(spoil, label{URI: did(1), Val: "lost"})
				}
				w.await(append(want[1:], did(1)+" lost")...)
			})
		})
	}
}

func TestAHistoryThatEndsInAFrameWithNoNumberIsLoaded(t *testing.T) {
	withHabits(t, usualHabits, func(_ *testing.T, w *world, _ habits) {
		want := w.sendMany("old", 3)
		w.SendSpoilt(func([]byte) []byte { return []byte("\xff") })
		w.await(want...)
	})
}

func TestAStreamThatLacksItsStartIsLoadedOnlyWithTheListing(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.SetDown(true)
		want := w.sendMany("old", 20)
		w.Behave(habits{Lists: true, Oldest: 15})
		w.SetDown(false)
		require.Eventually(t, func() bool { return w.status("loaded").Bool() }, 10*time.Minute, time.Second)
		require.ElementsMatch(t, want, w.query("*"))
	})
}

func TestARestartDoesNotForgetThatAStreamLacksItsStart(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.SetDown(true)
		want := w.sendMany("old", 600)
		w.Behave(habits{Lists: true, Oldest: 590})
		w.SetDown(false)
		time.Sleep(2 * time.Minute)
		require.False(t, w.status("loaded").Bool())
		w.restart()
		require.Eventually(t, func() bool { return w.status("loaded").Bool() }, 20*time.Minute, time.Second)
		require.ElementsMatch(t, want, w.query("*"))
	})
}

func TestAListingThatFailsDoesNotMakeUpForAStream(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.SetDown(true)
		want := w.sendMany("old", 20)
		w.Behave(habits{ListFails: true, Oldest: 15})
		w.SetDown(false)
		time.Sleep(10 * time.Minute)
		require.False(t, w.status("loaded").Bool())
		w.Behave(habits{Lists: true, Oldest: 15})
		w.await(want...)
	})
}

func TestEachVersionOfARecordHasItsOwnLabel(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		for _, cid := range []string{"a", "b", "c", "d"} {
			w.Send(label{URI: post(0), Val: "spam", CID: &cid}, label{URI: post(1), Val: cid, CID: &cid})
		}
		spam, others := post(0)+" spam", []string{post(1) + " a", post(1) + " b", post(1) + " c", post(1) + " d"}
		w.await(append(others, spam, spam, spam, spam)...)
		w.Send(label{URI: post(0), Val: "spam", CID: new("d"), Negated: new(true)})
		w.await(append(others, spam, spam, spam)...)
		require.Len(t, w.query("*"), 7)
	})
}

func TestAnUneraseStopsOnlyThatAccountsLabels(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		other := labelstest.Start(t, w.net.Process(7))
		w.labelers = append(w.labelers, other.DID)
		w.restart()
		var all []string
		for i := range 10 {
			w.Send(label{URI: did(i), Val: "a"})
			all = append(all, did(i)+" a")
		}
		w.await(all...)
		w.order("erase", 0)
		require.Eventually(t, func() bool {
			return bytes.Contains(w.must("/v1/repos/"+did(0)+"/erasure", ""), []byte(`"done":true`))
		}, time.Hour, time.Second)
		other.SetDown(true)
		w.Behave(habits{Delay: func(int) time.Duration { return time.Second }})
		w.order("unerase", 0)
		for range 20 {
			time.Sleep(2 * time.Second)
			for i := 1; i < 10; i++ {
				require.Len(t, w.query(did(i)), 1)
			}
			found, err := w.nodes[0].Labels(t.Context(), []string{did(0)})
			require.True(t, err != nil || len(found) == 1, "the account is served without its label")
		}
		w.await(all...)
	})
}

func TestStoredLabelsOutlastTheFlag(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.await(w.sendMany("old", 2)...)
		w.labelers = nil
		w.restart()
		require.Len(t, w.page("/v1/labels").Labels, 2)
	})
}

func TestNoCursorShowsAHiddenAccountsLabel(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.sendMany("secret", 2100)
		w.order("hide", 0)
		time.Sleep(time.Minute)
		cursor, err := base64.RawURLEncoding.DecodeString(w.page(queryPath + "*").Cursor)
		require.NoError(t, err)
		require.NotContains(t, string(cursor), "secret")
	})
}

func TestACursorFromBeforeARestoreBeginsAgain(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		want := w.sendMany("old", 2)
		w.await(want...)
		backup, cursor := w.must("/v1/backup", ""), w.page("/v1/labels").Cursor
		w.restart()
		require.Empty(t, w.page("/v1/labels?cursor="+cursor).Labels)
		w.cutPower(0)
		w.nodes[0].disk = memdisk.New()
		w.start(0, backup)
		w.await(append(want, w.sendMany("new", 1)...)...)
		require.Len(t, w.page("/v1/labels?cursor="+cursor).Labels, 3, "a lost leader's clock may have put the cursor past any of them")
	})
}
