package virtual

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

func TestTheAdviceToTheLastNodeWorks(t *testing.T) { playSeeds(t, "TestLastNodeChild", 2) }

// One of three nodes has lost its votes when a second dies.
func TestLastNodeChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.cfg.DeadAfter = 10 * time.Second
		a.foundAndLoad()
		order := a.lose(a.nodes[2])
		time.Sleep(15 * time.Second)
		require.NoError(a.t, a.nodes[0].Hide(a.ctx, a.did(0)))
		order.Lost = append(order.Lost, a.lose(a.nodes[1]).Lost...)
		a.within(time.Minute, "the advice", func() bool {
			status, _ := a.nodes[0].Cluster().Status(a.ctx)
			return slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.HasSuffix(problem, "start an empty node at its address, or switch it off for good and run `atmirror cluster recover`")
			})
		})
		if *from%2 == 0 {
			a.configs[1].FS = memdisk.New()
			a.boot(1)
		} else {
			a.recoverWhole(order)
			a.boot(3)
			a.awaitBalance()
		}
		a.commit(1, time.Minute)
		require.Equal(a.t, a.did(0), a.exclusions().Blocked)
	})
}
