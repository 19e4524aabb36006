package virtual

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
)

func TestNoReplayHasTheRecordsOfAnAccountThatWasJustUntracked(t *testing.T) {
	playStories(t, "TestUntrackedReplayChild", untrackedReplayStories())
}

func TestUntrackedReplayChild(t *testing.T) { playStory(t, untrackedReplayStories()) }

func untrackedReplayStories() []story {
	return []story{{"its purge takes a minute", untrackAndReplay}}
}

func untrackAndReplay(m *mirror) {
	m.cfg.Apps = []app.Config{{Name: "slow", Version: 1, App: app.Func(func(_ context.Context, c *app.Change, _ *app.Batch) error {
		time.Sleep(pick(c.Kind == app.Purge, time.Minute, 0))
		return nil
	})}}
	m.load()
	service, since := feed.NewService(m.node), time.Now()
	connect := func() (sub *feed.Subscription, gotRecord bool) {
		sub, err := service.Open(m.ctx, feed.Options{Since: since, Spec: feed.Spec{Detail: changelog.Full}})
		require.NoError(m.t, err)
		reader := feed.Read(sub, func(_ int, items []changelog.Item) (bool, error) {
			return slices.ContainsFunc(items, func(i changelog.Item) bool { return bytes.Contains(i.Data, noted) }), nil
		})
		for timeout := time.After(2 * time.Second); ; {
			chunk, ok, err := reader.Next(timeout)
			if require.NoError(m.t, err); !ok {
				return sub, gotRecord
			}
			gotRecord = gotRecord || chunk.Value
		}
	}
	first, _ := connect() // It keeps the tails in memory.
	defer first.Close()
	m.writeNoted()
	m.track(m.people[0], false)
	second, gotRecord := connect()
	defer second.Close()
	assert.False(m.t, gotRecord)
}
