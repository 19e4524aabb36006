package labels_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnknownMessagesHoldUpNoLabel(t *testing.T) {
	for name, beats := range map[string]bool{"numbered": false, "each second": true} {
		t.Run(name, func(t *testing.T) {
			all := []habits{{}, {Tolerant: true, Mute: true}}
			for i := range all {
				all[i].Beats = beats
			}
			withHabits(t, all, func(t *testing.T, w *world, _ habits) {
				var want []string
				for _, name := range []string{"old", "new"} {
					want = append(want, w.sendMany(name, 3)...)
					for range 3 {
						w.SendSpoilt(func(frame []byte) []byte { return bytes.Replace(frame, []byte("#labels"), []byte("#rumour"), 1) }, label{URI: post(1), Val: "unheard"})
					}
					began := time.Now()
					w.await(want...)
					require.Less(t, time.Since(began), time.Minute)
				}
				time.Sleep(3 * time.Minute)
				require.Less(t, w.status("behind_s").Int(), int64(120))
				require.NotContains(t, string(w.must("/v1/status", "")), "LabelsBehind")
				w.restart()
				w.await(append(want, w.sendMany("last", 1)...)...)
			})
		})
	}
}
