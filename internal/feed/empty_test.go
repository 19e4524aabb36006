package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestAnEmptyCursorBringsEveryRepoToAConsumerThatBeganNow(t *testing.T) {
	t.Parallel()
	for _, query := range []string{"cursor=empty", "cursor=empty&replace=true"} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			node := newMemNode(t, 3)
			dids := node.load(12, 1)
			for _, shard := range node.shards[:2] { // The last one has missed its creation.
				_, err := shard.Open(changelog.Opening{Name: "c", Spec: encodeSpec(Spec{Detail: changelog.Full}), FromNow: true})
				require.NoError(t, err)
			}
			heard, _ := hear(t, serve(t, node)("c?"+query), len(dids))
			require.Equal(t, dids, heard)
		})
	}
}

func TestAnEmptyCursorWithFromNowStillBeginsNow(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 3)
	dids := node.load(12, 1)
	conn := serve(t, node)("c?from=now&cursor=empty&replace=true")
	require.Empty(t, until(t, conn, hasCursor).Changes)
	node.requireCommits(t, conn, dids, map[string]int{})
}

func TestAnEmptyCursorThatCameBeforeItsShardHeardOfATrustIsNotRefused(t *testing.T) {
	t.Parallel()
	node := newMemNode(t, 1)
	dids, dial := node.load(3, 1), serve(t, node)
	var trusted uint64
	node.shards[0].Update(func(u changelog.Update, _ *changelog.Consumers) { trusted = changelog.Tick(&u.Header.Changes, u.Now) })
	conn := dial("c?cursor=empty")
	hear(t, conn, len(dids))
	node.shards[0].Update(func(u changelog.Update, cs *changelog.Consumers) { cs.NotePossibleLoss(u, trusted) })
	require.Equal(t, "Unavailable", until(t, conn, func(m wireMessage) bool { return m.Error != "" }).Error)
	heard, _ := hear(t, dial("c?cursor=empty"), len(dids))
	require.Equal(t, dids, heard)
}

// The backup lacks the consumer, and one shard hears of its cursor only after another has refused it, or never.
func TestAConsumerThatBeganNowInTheLostTimeStartsAgainFromSnapshots(t *testing.T) {
	t.Parallel()
	for _, hears := range []bool{true, false} {
		node := newMemNode(t, 2)
		dids, former := node.load(12, 1), changelog.ClusterMark("former")
		for _, shard := range node.shards {
			shard.Update(func(u changelog.Update, _ *changelog.Consumers) {
				u.Header.Changes.LostAt, u.Header.Changes.Lineage = u.Header.Changes.Head, former
			})
		}
		lost, up := changelog.Position{Log: 1 << 60, Named: 1 << 60, Timeline: former}, node.takeDown(1)
		if hears {
			time.AfterFunc(100*time.Millisecond, up)
		}
		_, err := NewService(node).Open(t.Context(), Options{Name: "c", Spec: Spec{Detail: changelog.Full}, From: Cursor{lost, lost}, FromNow: true, Replace: true, Sole: true})
		require.ErrorIs(t, err, changelog.ErrRestored)
		if !hears {
			up()
		}
		heard, _ := hear(t, serve(t, node)("c?from=now&cursor=empty&replace=true"), len(dids))
		require.Equal(t, dids, heard)
	}
}
