package upgrades_test

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/testenv"
)

func TestAnErasureWaitsForTheBacklogsOfFormat1(t *testing.T) {
	t.Parallel()
	const from, nobody = "testdata/consumers-1", "http://127.0.0.1:1"
	fixture := readConsumersFixture(t, from)
	behind := slices.DeleteFunc(slices.Sorted(maps.Keys(shown(fixture.Repos))), func(did string) bool {
		return fixture.Consumers["following"].Held[did].Rev == fixture.Repos[did].Rev
	})[:1]
	node, err := engine.Start(offlineMachine(t.Context()), engine.Config{
		Dir: copyNode(t, from), Relays: []string{nobody}, PLC: nobody, Logger: slog.New(slog.DiscardHandler), LogLimits: shard.LogLimits{Grace: time.Millisecond},
	})
	require.NoError(t, err)
	defer node.Close()
	require.Eventually(t, func() bool { return node.Ready() == nil }, testenv.Patience, 10*time.Millisecond)

	require.NoError(t, node.Erase(t.Context(), behind))
	awaitDone := func(did string) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			report, _ := node.Erasures().Report(t.Context(), did)
			assert.True(c, report.Done, report.WaitingFor)
		}, testenv.Patience, 100*time.Millisecond)
	}
	waits := func(c *assert.CollectT) {
		report, _ := node.Erasures().Report(t.Context(), behind[0])
		assert.Contains(c, report.WaitingFor, "following")
	}
	require.EventuallyWithT(t, waits, testenv.Patience, 10*time.Millisecond)

	// Later erasures in its shard show that it has had two turns. The first may only begin its grace.
	for i, turns := 0, 0; turns < 2; i++ {
		if stranger := fmt.Sprintf("did:web:a%d.test", i); node.ShardOf(stranger) == node.ShardOf(behind[0]) {
			require.NoError(t, node.Erase(t.Context(), []string{stranger}))
			awaitDone(stranger)
			turns++
		}
	}
	require.EventuallyWithT(t, waits, testenv.Patience, 10*time.Millisecond)

	// Its purge alone would make it wait too, so see that the backlog is still there.
	require.NoError(t, readUntilCommit(t, node, "following", behind[0]))

	require.NoError(t, node.HurryErasures(t.Context(), behind))
	awaitDone(behind[0])
	require.ErrorIs(t, readUntilCommit(t, node, "following", behind[0]), changelog.ErrLapsed, "the backlog still has the account")
}

// readUntilCommit acks nothing.
func readUntilCommit(t *testing.T, node *engine.Node, consumer, did string) error {
	sub, err := feed.NewService(node).Open(t.Context(), feed.Options{Name: consumer, Spec: feed.Spec{Detail: changelog.Full}})
	if err != nil {
		return err
	}
	defer sub.Close()
	reader := feed.Read(sub, func(_ int, items []changelog.Item) ([]changelog.Item, error) { return items, nil }, node.ShardOf(did))
	for timeout := time.After(testenv.Patience); ; {
		chunk, ok, err := reader.Next(timeout)
		if err != nil {
			return err
		}
		require.True(t, ok)
		for _, item := range chunk.Value {
			part, err := changelog.DecodePart(item.Data)
			if require.NoError(t, err); part.DID == did && part.Rev > part.Since {
				return nil
			}
		}
	}
}
