package virtual

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// In these so few repos are chosen that their hosts are never listed.
var chosenRefills = []struct{ backup, hostDown, signal bool }{{}, {backup: true}, {hostDown: true}, {backup: true, hostDown: true}, {signal: true}}

func TestRefillsOfChosenRepos(t *testing.T) {
	playSeeds(t, "TestChosenRefillChild", len(chosenRefills))
}

func TestChosenRefillChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		t, story := a.t, chosenRefills[*from%uint64(len(chosenRefills))]
		a.cfg.Shards, a.cfg.Replicas, a.cfg.Chosen, a.cfg.DIDs = 3, 1, true, a.allDIDs()[:3]
		if story.signal {
			a.cfg.DIDs, a.cfg.Signal = nil, "app.bsky.feed.like"
		}
		a.found("")
		victim := 0
		for shardOf := a.nodes[0].ShardOf; story.signal && shardOf(a.did(victim)[0]) == shardOf(a.nodes[0].Hosts().Relays()[0]); {
			victim++ // The relay's owner is to remember that it has read the list.
		}
		a.awaitServed(a.did(victim)...)
		time.Sleep(time.Duration(*from%13) * 30 * time.Second) // The next poll is near or far.
		a.save()
		require.NoError(t, a.world.Inject(sim.Fault{Kind: "rewrite", Count: 30, Silent: true, Repo: strconv.Itoa(victim)}))
		isCurrent := func() bool {
			info, _ := a.nodes[0].Repo(a.ctx, a.did(victim)[0])
			return info.Rev == atp.Rev(a.world.Repo(victim).State().Rev)
		}
		time.Sleep(time.Second)
		require.NoError(t, a.nodes[0].Resync(a.ctx, a.did(victim)[0]))
		a.within(time.Minute, "the repair", isCurrent)
		want := a.firstCount(time.Second)
		if story.hostDown {
			require.NoError(t, a.world.Inject(sim.Fault{Kind: "host-down", Name: "last", Host: strconv.Itoa(a.world.Repo(victim).State().Host)}))
		}
		order := a.loseShardOf(victim, pick(story.backup, folder, ""))
		report, err := a.nodes[0].Recover(a.ctx, order)
		require.NoError(t, err)
		require.True(t, report.LosesTracks, "it has neither a schedule nor a list")
		if story.hostDown {
			time.Sleep(6 * time.Minute)
			_, err = a.nodes[0].Reader("hoard").Sum(a.ctx, [][]byte{[]byte("records")})
			require.ErrorIs(t, err, query.ErrLoading)
			mend(a)
		}
		require.Equal(t, want, a.firstCount(pick(story.hostDown, 10*time.Minute, 30*time.Second)))
		require.True(t, isCurrent())
		a.save()
	})
}
