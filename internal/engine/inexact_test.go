package engine

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
)

// awaitMended waits until the mirror has added so many versions of apps in place of the first ones, and built them.
func (w *world) awaitMended(did string, renewed int) {
	w.t.Helper()
	w.eventually(func() error {
		header, err := w.node.local(w.node.ShardOf(did)).Header()
		require.NoError(w.t, err)
		apps, err := w.node.Apps(w.t.Context())
		done := err == nil && int(header.LastApp) == len(apps)+renewed
		for _, a := range apps {
			done = done && a.Live && a.Inexact == 0
		}
		return unless(done, "%d versions were added, of which there are %+v: %v", header.LastApp, apps, err)
	})
}

func TestAHiddenAccountLeavesTheCountsEvenIfDamaged(t *testing.T) {
	w := newWorld(t, sized(173, 2, 100), quiet, func(c *Config) { c.Apps = append(c.Apps, activeLedger(1, nil)) })
	w.converge()
	repo := w.net.Repo(0)
	w.falsify(repo.DID(), w.entries(repo.DID())[0].Path, nil)
	w.cause("takedown", 0)
	w.awaitMended(repo.DID(), 1)
	w.awaitCounts(everything)
	w.setStatus("activate", repo)
	w.awaitCounts(everything)
	w.audit()
}

func TestADamagedReposResyncIsReplacedAndCounted(t *testing.T) {
	w := newWorld(t, sized(174, 2, 100), quiet)
	w.converge()
	repo, f := w.net.Repo(0), w.follower("exact")
	f.options.Replace = true
	f.catchUp()
	w.falsify(repo.DID(), w.entries(repo.DID())[0].Path, nil)
	w.cause("sync-reset", 0)
	w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool { return strings.Contains(info.Why, "are missing") })
	w.awaitMended(repo.DID(), 0)

	require.NoError(t, w.node.Resync(t.Context(), repo.DID()))
	require.NoError(t, f.readUntil(func() bool { return f.has(repo) }))
	require.Equal(t, map[string]bool{repo.DID(): true}, f.replaced)
	w.awaitMended(repo.DID(), 1)
	w.audit()
}

func TestAnAppThatFormat2LeftInexactIsBuiltAgain(t *testing.T) {
	w := newWorld(t, sized(175, 2, 10), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	w.onDisk(did, func(v store.View) error {
		rows, err := v.Apps()
		require.NoError(t, err)
		rows[0].Inexact = 1
		writes, batch := v.Shard.NewWrites(), w.node.db.NewBatch()
		writes.PutApp(rows[0])
		return errors.Join(batch.SetRepr(writes.Repr()), batch.Commit(pebble.NoSync))
	})
	w.start()
	w.awaitMended(did, 1)
	w.audit()
}

func TestDamageGivesANumberedConsumersItemsNewIDs(t *testing.T) {
	w := newWorld(t, sized(176, 2, 100), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	shift := func() uint64 {
		sub, err := feed.NewService(w.node).Open(t.Context(), feed.Options{Name: "ids", Spec: feed.Spec{Detail: changelog.New}, Numbered: true})
		require.NoError(t, err)
		sub.Close()
		consumers, err := w.node.local(w.node.ShardOf(did)).Consumers()
		require.NoError(t, err)
		return consumers[0].SlotShift
	}
	require.Zero(t, shift())
	w.falsify(did, w.entries(did)[0].Path, nil)
	w.cause("sync-reset", 0)
	w.awaitRepo(did, func(info query.RepoInfo) bool { return strings.Contains(info.Why, "are missing") })
	require.NotZero(t, shift())
}
