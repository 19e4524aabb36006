package labels_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStreamThatHasAgedOutWhollyIsSoonMadeUpFor(t *testing.T) {
	inAWorld(t, 1, func(t *testing.T, w *world) {
		w.cutPower(0)
		want := w.sendMany("old", 5)
		w.Behave(habits{Lists: true, Oldest: 5})
		w.start(0, nil)
		require.Eventually(t, func() bool { return w.status("loaded").Bool() }, time.Minute, time.Second)
		require.ElementsMatch(t, want, w.query("*"))
	})
}

func TestAnUnerasedAccountWaitsForTheListingOnlyIfItHadALabelFromThere(t *testing.T) {
	for _, listed := range []bool{true, false} {
		t.Run(strconv.FormatBool(listed), func(t *testing.T) {
			inAWorld(t, 1, func(t *testing.T, w *world) {
				w.Behave(habits{Lists: true})
				all := append(w.sendMany("old", 400), did(1)+" own")
				if listed {
					w.SendSpoilt(func([]byte) []byte { return nil }, label{URI: did(1), Val: "own"})
				} else {
					w.Send(label{URI: did(1), Val: "own"})
				}
				all = append(all, w.sendMany("new", 1)...)
				w.await(all...)
				time.Sleep(5 * time.Minute)
				w.order("erase", 1)
				require.Eventually(t, func() bool {
					return bytes.Contains(w.must("/v1/repos/"+did(1)+"/erasure", ""), []byte(`"done":true`))
				}, time.Hour, time.Second)
				w.order("unerase", 1)
				for began := time.Now(); ; time.Sleep(time.Second) {
					if found, err := w.nodes[0].Labels(t.Context(), []string{did(1)}); err == nil {
						require.Len(t, found, 1)
						require.Equal(t, listed, time.Since(began) > 2*time.Minute)
						return
					}
					require.Less(t, time.Since(began), 20*time.Minute)
				}
			})
		})
	}
}
