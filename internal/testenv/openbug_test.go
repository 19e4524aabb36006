package testenv

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFailedCheckCountsAsAnOpenBug(t *testing.T) {
	const inChild = "ATMIRROR_TEST_CHILD"
	for name, c := range map[string]struct {
		test func(*testing.T)
		want ending
	}{
		"a (failed) check": {func(t *testing.T) { t.Error("the bug") }, failed},
		"a pass":           {func(*testing.T) {}, passed},
		"a skip":           {func(t *testing.T) { t.Skip() }, skipped},
		"a panic":          {func(*testing.T) { panic("the bug") }, crashed},
		"an exit":          {func(*testing.T) { os.Exit(1) }, crashed},
		"a child's panic":  {func(t *testing.T) { t.Error("exit status 2\npanic: the bug") }, crashed},
		"a hang":           {func(*testing.T) { time.Sleep(time.Hour) }, hung},
	} {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(inChild) != "" {
				c.test(t)
				return
			}
			t.Setenv(inChild, "1")
			limit := Patience
			if c.want == hung {
				limit = 200 * time.Millisecond
			}
			end, out := runAlone(t, limit)
			require.Equal(t, c.want, end, "%s", out)
		})
	}
}
