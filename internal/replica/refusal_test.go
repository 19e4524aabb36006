package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAKilledLeaderIsReplacedWithinATick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := newNetwork(t)
		net.refuses.Store(true)
		machines := net.add(3)
		found(t, 1, machines...)
		net.set(0, "before", []byte("kept"))
		old, _ := net.leader(0)
		id, rest := old.up().ID(), others(machines, old)
		a, b := rest[0].up(), rest[1].up()
		if a.ID() > b.ID() {
			a, b = b, a
		}
		a.wait(2 * silentTicks)
		<-a.probed.Wait()
		began := a.now()
		crash(0, old)
		// Their transports notice a moment apart, the candidate's first.
		a.Ping(id)
		time.Sleep(testTick / 10)
		b.Ping(id)
		time.Sleep(testTick / 2)
		require.Equal(t, began, a.now())
		require.NotNil(t, a.Lead(0))
	})
}
