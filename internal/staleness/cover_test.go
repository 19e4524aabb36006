package staleness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
)

func TestWhatCoversALateRelay(t *testing.T) {
	now := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	rev := atp.RevAt(now, 0)
	late := func(c *Cover, host string, held bool) { c.FromRelay(host, rev, time.Minute, held, now) }
	for name, test := range map[string]struct {
		then   func(*Cover)
		covers bool
	}{
		"nothing is late":           {func(*Cover) {}, false},
		"the host was first":        {func(c *Cover) { late(c, "a", true) }, true},
		"two relays are late":       {func(c *Cover) { late(c, "a", true); late(c, "a", true) }, true},
		"the host's stream lost it": {func(c *Cover) { late(c, "a", false) }, false},
		"a replay of another host":  {func(c *Cover) { late(c, "a", true); late(c, "b", true) }, false},
		"the host is late too":      {func(c *Cover) { c.FromHost("a", rev+1, time.Minute); late(c, "a", true) }, false},
		"a replay after its end":    {func(c *Cover) { c.FromRelay("a", rev, 0, true, now); late(c, "a", true) }, false},
		"long ago":                  {func(c *Cover) { c.FromRelay("a", rev, time.Minute, true, now.Add(-coverLasts)) }, false},
	} {
		var c Cover
		c.FromHost("a", rev, time.Second)
		test.then(&c)
		age, covers := c.Delay(now)
		if require.Equal(t, test.covers, covers, name); covers {
			require.Equal(t, time.Second, age, name)
		}
	}
}

func TestAHostsReplayIsNoFlowOfEvents(t *testing.T) {
	var c Cover
	rev := atp.RevAt(time.Now(), 0)
	c.FromHost("a", rev, time.Minute)
	require.True(t, c.HostsSilent())
	c.FromHost("a", rev+1, time.Second)
	require.False(t, c.HostsSilent())

	var undated Cover
	undated.FromHost("a", 1, time.Hour)
	require.False(t, undated.HostsSilent())
}
