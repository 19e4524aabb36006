package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPurgesGraceEndsAlthoughNoLeadLastsThatLong(t *testing.T) {
	w := newWorld(t, small(28, 12), quiet, func(c *Config) { c.Shards, c.LogLimits.Grace = 2, 6*time.Second })
	purge, ack := w.purgeInLastShard()
	purge()
	ack()
	for leads := 0; len(w.erasuresIn(1)) > 0; leads++ {
		require.Less(t, leads, 25)
		w.start()
		time.Sleep(5 * time.Second)
	}
}
