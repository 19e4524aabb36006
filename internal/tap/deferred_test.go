package tap

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
)

func TestDeferredReposHoldUpNoOtherAndComeInOrderOnceTheAppIsMended(t *testing.T) {
	const repos = 600
	didOf := func(repo int) string { return fmt.Sprintf("did:web:%03d.test", repo) }
	for name, stillFailing := range map[string]int{"wholly": 0, "but for those that stay in memory": 70} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.queue.windowBytes = 50_000
			for _, key := range []string{"1", "2"} {
				for repo := range repos + 1 {
					r.append(0, app.Change{Kind: app.Commit, DID: didOf(repo), Since: 1, Rev: 2}, put(t, atp.Create, "a.b.c/"+key, map[string]any{"text": strings.Repeat("x", 200)}))
				}
			}
			handled, saved := map[string][]string{}, []uint64(nil)
			// run fails on the first repos. A round is a minute.
			run := func(failing int, until func() bool) (minutes int) {
				for ; !until(); minutes++ {
					require.Less(t, minutes, 200)
					if r.queue.owes() {
						r.restart(saved)
						r.queue.windowBytes = 50_000
					}
					for more := true; more; {
						if more = !r.queue.fullLocked(&r.queue.windows[0]) && r.next[0] < len(r.logs[0]); more {
							r.read(0, 1)
						}
						for _, e := range r.take(r.client) {
							if did := e.Record.DID; did >= didOf(failing) {
								handled[did] = append(handled[did], e.Record.RKey)
								r.queue.ack([]uint64{e.ID})
							}
							more = true
						}
					}
					r.now = r.now.Add(time.Minute)
					saved, _ = r.queue.sweep(r.now.Add(time.Second))
					require.Less(t, len(r.queue.repoQueues), 150)
				}
				return minutes
			}
			run(repos, func() bool { return len(handled[didOf(repos)]) == 2 })
			minutes := run(stillFailing, func() bool {
				return len(slices.Concat(slices.Collect(maps.Values(handled))...)) >= 2*(repos+1-stillFailing)
			})
			require.Equal(t, stillFailing == 0, minutes < 5, minutes)
			for repo := stillFailing; repo <= repos; repo++ {
				require.Equal(t, []string{"1", "2"}, handled[didOf(repo)], repo)
			}
		})
	}
}
