package sweep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWidenedMirrorListsEachHostAgain(t *testing.T) {
	for _, underWay := range []bool{false, true} {
		withRig(t, 20, 10, 2, func(t *testing.T, r *rig) {
			whole := func() bool { s := r.host.Status(); return !s.LastBegan.IsZero() && !s.Partial }
			await := func(holds func() bool) {
				for end := time.Now().Add(time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
					require.True(t, time.Now().Before(end))
				}
			}
			if await(whole); underWay {
				r.host.Force(true)
				await(func() bool { return r.host.Status().Running })
				time.Sleep(2 * time.Second)
			}
			r.stop()
			r.host.node.Chosen, r.host.node.SavesScope, r.host.dirty = true, func() bool { return true }, true
			saved, ok := r.host.Unsaved(time.Now().Add(time.Hour))
			require.True(t, ok)
			require.Equal(t, underWay, len(saved.Ranges) > 0)

			widened := time.Now()
			r.own(saved)
			await(whole)
			r.with(func() {
				for _, did := range r.dids {
					require.False(t, r.read[did].Before(widened), did)
				}
			})
		})
	}
}
