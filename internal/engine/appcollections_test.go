package engine

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
)

func ledgerOf(version int, collections ...string) app.Config {
	c := ledgerAt(version)
	c.Collections = collections
	return c
}

func other(rkey string) verifytest.Write {
	return verifytest.Put(otherCollection+"/"+rkey, map[string]any{"text": rkey})
}

// requireLedger waits until the shard has added so many versions in all, and the ledger has just the records of these collections.
func (n *oddNet) requireLedger(added int, collections ...string) {
	n.t.Helper()
	n.awaitHead()
	n.awaitMended(n.repo.DID, added-1)
	want := map[string]string{}
	for _, e := range n.repo.Entries() {
		if collection, _ := atp.SplitPath(e.Path); slices.Contains(collections, collection) {
			want[e.Path] = e.CID.String()
		}
	}
	n.eventually(func() error {
		have := n.indexed(n.repo.DID)
		return unless(maps.Equal(want, have), "it has %v", have)
	})
	broken, err := n.node.Reader("ledger").Sum(n.t.Context(), [][]byte{[]byte("broken")})
	require.NoError(n.t, err)
	require.Zero(n.t, broken[0], "it has missed a change")
}

func TestAnAppGetsOnlyItsCollections(t *testing.T) {
	n := newOddNet(t)
	n.repo.Commit(other("loaded"), verifytest.Put(noteCollection+"s/longer", map[string]any{}))
	n.start(versions(ledgerOf(1, noteCollection)))
	n.requireLedger(1, noteCollection)
	n.send(n.repo.Commit(other("live")).Frame)
	n.send(n.repo.Commit(note("live"), verifytest.Delete(other("loaded").Path)).Frame)
	n.requireLedger(1, noteCollection)
	n.repo.Commit(note("repaired"), other("repaired"))
	n.send(n.repo.SyncFrame)
	n.requireLedger(1, noteCollection)

	next := ledgerOf(2, "app.test.o*", otherCollection, noteCollection+"s")
	next.Previous = new(ledgerOf(1)) // It keeps its list, and is not built again.
	n.start(versions(next))
	n.requireLedger(2, otherCollection, noteCollection+"s")

	n.cfg.Apps, n.cfg.Dir = []app.Config{ledgerOf(3, "notes")}, t.TempDir()
	_, err := Start(t.Context(), n.cfg)
	require.ErrorContains(t, err, `the Collections of app ledger: "notes" is neither`)
}

func TestAnAppWaitsForACollectionThatIsNotKept(t *testing.T) {
	n := newOddNet(t)
	n.repo.Commit(other("loaded"))
	n.start(versions(ledgerOf(1, otherCollection)), func(c *Config) { c.Collections = []string{noteCollection} })
	n.requireLedger(1)
	n.start(versions(ledgerOf(2, otherCollection)))
	n.requireLedger(2)
	require.NoError(t, n.node.SetCollections(t.Context(), []string{"*"}))
	n.requireLedger(2, otherCollection)
}

func TestAnotherListWithTheSameVersionBuildsTheAppAgain(t *testing.T) {
	n := newOddNet(t)
	n.start(versions(ledgerOf(1)), atVersion(version.Seventh))
	n.requireLedger(1, noteCollection)
	listed := func() []string {
		rows, err := n.node.local(0).Apps()
		require.NoError(t, err)
		return rows[0].Collections
	}

	// A first list needs no build, and neither does going back from it.
	n.start(versions(ledgerOf(1, noteCollection)))
	n.send(n.repo.Commit(other("a"), note("a")).Frame)
	n.requireLedger(1, noteCollection)
	require.Empty(t, listed(), "version 7 has no such field")
	n.start(atVersion(version.Newest))
	n.eventually(func() error {
		_, err := n.node.cluster.RaiseVersion(t.Context())
		return errors.Join(err, unless(len(listed()) == 1, "the list is not stored"))
	})
	n.start(versions(ledgerOf(1)))
	n.send(n.repo.Commit(note("b")).Frame)
	n.requireLedger(1, noteCollection)

	n.start(versions(ledgerOf(1, noteCollection, otherCollection)))
	n.requireLedger(2, noteCollection, otherCollection)
	n.start(versions(ledgerOf(1, otherCollection, noteCollection)))
	n.send(n.repo.Commit(other("c")).Frame)
	n.requireLedger(2, noteCollection, otherCollection)
	n.start(versions(ledgerOf(1, otherCollection)))
	n.requireLedger(3, otherCollection)
	n.start(versions(ledgerOf(1)))
	n.requireLedger(4, noteCollection, otherCollection)
}

func TestABuildReadsOnlyItsCollectionsAndIsRedoneIfThoseMayHaveBeenFalse(t *testing.T) {
	n := newOddNet(t)
	n.repo.Commit(other("a"))
	n.start(versions(ledgerOf(1)))
	n.requireLedger(1, noteCollection, otherCollection)
	n.falsify(n.repo.DID, other("a").Path, falsehood)
	n.start(versions(ledgerOf(2, noteCollection)))
	n.requireLedger(2, noteCollection)
	require.Empty(t, n.await(func(query.RepoInfo) bool { return true }).Why, "a build that read it all would have found the damage")

	n.start(versions(ledgerOf(3, otherCollection)))
	n.awaitMended(n.repo.DID, 2)
	n.start(scrubbing)
	n.requireLedger(4, otherCollection)
}
