package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
)

// awaitInexact waits until each app has been given so many changes from damaged copies.
func (w *world) awaitInexact(want map[string]int) {
	w.t.Helper()
	w.eventually(func() error {
		apps, err := w.node.Apps(w.t.Context())
		same := err == nil && len(apps) == len(want)
		for _, a := range apps {
			same = same && a.Inexact == want[a.Name]
		}
		return unless(same, "%+v: %v", apps, err)
	})
}

func TestAHiddenAccountLeavesTheCountsEvenIfDamaged(t *testing.T) {
	w := newWorld(t, sized(173, 2, 100), quiet, func(c *Config) { c.Apps = append(c.Apps, activeLedger(1, nil)) })
	w.converge()
	repo := w.net.Repo(0)
	lost := w.entries(repo.DID())[0].Path
	w.falsify(repo.DID(), lost, nil)
	w.cause("takedown", 0)
	w.awaitInexact(map[string]int{"active": 1, "ledger": 0})

	collection, _ := atp.SplitPath(lost)
	want := int64(1) // Only the record that could not be read is still counted.
	for _, e := range w.entries(w.net.Repo(1).DID()) {
		if strings.HasPrefix(e.Path, collection+"/") {
			want++
		}
	}
	sums, err := w.node.Reader("active").Sum(t.Context(), [][]byte{[]byte(collection)})
	require.NoError(t, err)
	require.Equal(t, want, sums[0])

	w.start(func(c *Config) { c.Apps[1] = activeLedger(2, nil) })
	w.awaitCounts(everything)
	w.awaitInexact(map[string]int{"active": 0, "ledger": 0})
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
	w.awaitInexact(map[string]int{"ledger": 0})

	require.NoError(t, w.node.Resync(t.Context(), repo.DID()))
	require.NoError(t, f.readUntil(func() bool { return f.has(repo) }))
	require.Equal(t, map[string]bool{repo.DID(): true}, f.replaced)
	w.awaitInexact(map[string]int{"ledger": 1})
}
