package virtual

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/sim"
)

// operator-3. Accounts are chosen after the last backup, by the settings or by a signal that is then turned off.
func TestAccountsThatNoOrderChoseOutlastARestoreAndARecovery(t *testing.T) {
	playSeeds(t, "TestChosenOrdersChild", 4)
}

func TestChosenOrdersChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		const signal = "app.bsky.feed.repost"
		bySignal, restores := *from%2 == 0, *from%4 < 2
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen, a.cfg.DIDs = 3, 1, true, a.did(0)
		a.cfg.Backups.To, a.cfg.Backups.Every = folder, 24*time.Hour
		a.found("")
		a.awaitBalance()
		a.awaitServed(a.did(0)...)
		a.save()
		away := a.reposAwayFromTheFirstNode(1)[0]

		if bySignal {
			a.restartWith(func(c *engine.Config) { c.Signal = signal })
			for i := range a.world.NumRepos() {
				for !a.world.Repo(i).Has(signal) {
					require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "commits", Count: 1, Repo: strconv.Itoa(i)}))
					time.Sleep(50 * time.Millisecond)
				}
			}
		} else {
			a.restartWith(func(c *engine.Config) { c.DIDs = a.allDIDs() })
		}
		a.awaitServed(a.allDIDs()...)
		time.Sleep(15 * time.Second)
		for i := range a.configs {
			a.configs[i].Signal, a.configs[i].DIDs = "", a.did(0)
		}
		if restores {
			a.killAll()
			a.found(folder)
		} else {
			a.restartWith(func(*engine.Config) {})
			a.recoverWhole(a.loseShardOf(away, ""))
		}
		a.awaitServed(a.allDIDs()...)
		a.requireLostTracks(false)
	})
}
