package engine

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/sim"
)

// erase waits for no consumer.
func (w *world) erase(did string) {
	w.t.Helper()
	require.NoError(w.t, w.node.Erase(w.t.Context(), []string{did}))
	require.NoError(w.t, w.node.HurryErasures(w.t.Context(), []string{did}))
	w.awaitErasure(did)
}

func (w *world) awaitErasure(did string) {
	w.t.Helper()
	w.eventually(func() error {
		report, err := w.node.Erasures().Report(w.t.Context(), did)
		return unless(err == nil && report.WaitingFor == "", "%+v: %v", report, err)
	})
}

// recovers shows that a consumer is stopped, and that it then loses one repo by replacing it alone.
func (f *follower) recovers(did, why string) {
	t := f.w.t
	err := f.readUntil(func() bool { return false })
	require.ErrorIs(t, err, changelog.ErrLapsed)
	require.ErrorContains(t, err, did+", which was "+why)
	f.options.Replace = true
	require.NoError(t, f.readUntil(func() bool { return f.replaced[did] }))
	require.Equal(t, map[string]bool{did: true}, f.replaced)
	require.Empty(t, f.held[did])
}

// beforeErasure is what may have happened to an account.
var beforeErasure = map[string]func(w *world, did string){
	"active": func(*world, string) {},
	"untracked": func(w *world, did string) {
		require.NoError(w.t, w.node.Untrack(w.t.Context(), []string{did}))
		w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded })
	},
	"loaded twice": func(w *world, did string) {
		require.NoError(w.t, w.node.Untrack(w.t.Context(), []string{did}))
		w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded })
		require.NoError(w.t, w.node.Track(w.t.Context(), []string{did}))
		w.converge()
	},
}

func TestAConsumerThatIsBehindAnErasureReplacesThatRepo(t *testing.T) {
	for name, before := range beforeErasure {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, small(170, 3), func(c *Config) { c.Shards, c.LogLimits.Grace = 1, time.Millisecond })
			w.converge()
			did, f := w.net.Repo(0).DID(), w.follower("behind")
			f.catchUp()
			tap := w.follower("tap")
			tap.options.NoDeletes = true
			tap.catchUp()
			require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 10}))
			w.converge()
			records := w.entries(did)
			isStored := func(e atp.Entry) bool { return w.stored(string(e.Record)) }
			require.True(t, slices.ContainsFunc(records, isStored))
			before(w, did)
			w.erase(did)
			require.False(t, slices.ContainsFunc(records, isStored), "the log still has a record")
			w.commitTo(w.repos()[1:]...)
			f.recovers(did, "erased")
			require.NoError(t, f.readUntil(func() bool { return f.has(w.repos()[1:]...) }))
			require.NoError(t, tap.readUntil(func() bool { return tap.has(w.repos()[1:]...) }))
			w.audit()
		})
	}
}

func TestAConsumerThatKeepsUpGetsAnErasuresDeletes(t *testing.T) {
	w := newWorld(t, small(171, 2))
	w.converge()
	did, f := w.net.Repo(0).DID(), w.follower("prompt")
	f.catchUp()
	require.NoError(t, w.node.Erase(t.Context(), []string{did}))
	require.NoError(t, f.readUntil(func() bool { return len(f.held[did]) == 0 }))
}

func TestAnErasedAccountComesBackOnlyOnTheOperatorsWord(t *testing.T) {
	network := disputed()
	network.Directory.Handles = true
	w := newWorld(t, network)
	w.converge()
	ctx, did := t.Context(), w.net.Repo(0).DID()
	w.erase(did)
	fetches, before := w.fetchesOf(0), w.storedState(did)
	require.Empty(t, string(before.Key)+before.Host+before.Handle+before.Commit+string(before.FormerKeys+before.FormerHosts))

	for _, kind := range []string{"commits", "change-handle", "rotate-key", "deactivate", "activate"} {
		w.cause(kind, 0)
	}
	require.NoError(t, w.node.Track(ctx, []string{did}))
	require.NoError(t, w.node.Untrack(ctx, []string{did}))
	require.NoError(t, w.node.Resync(ctx, did))
	w.start()
	w.listAgain(1)
	w.awaitExport()
	w.awaitStream()
	require.Equal(t, before, w.storedState(did))
	require.Equal(t, fetches, w.fetchesOf(0))
	identities, err := w.node.Identities(ctx, []string{did})
	require.NoError(t, err)
	require.Zero(t, identities[0])

	require.NoError(t, w.node.Unerase(ctx, []string{did}))
	require.NoError(t, w.node.Track(ctx, []string{did}))
	w.converge()
	w.audit()
}

func TestHidingAnAccountOutranksItsHostAndKeepsItsWord(t *testing.T) {
	w := newWorld(t, disputed(), func(c *Config) { c.Apps = append(c.Apps, app.Config{Name: "hoarder", App: app.Func(hoarder)}) })
	w.converge()
	w.listening()
	ctx, dids := t.Context(), []string{w.net.Repo(0).DID(), w.net.Repo(1).DID(), w.net.Repo(2).DID()}
	isRecent := func(repo int) bool {
		items, err := w.node.Reader("hoarder").Recent(ctx, 4<<20)
		require.NoError(t, err)
		return bytes.Contains(bytes.Join(items, nil), []byte(w.net.Repo(repo).DID()))
	}
	require.NoError(t, w.node.Hide(ctx, dids))
	require.False(t, isRecent(0))
	require.True(t, isRecent(3))
	w.audit()

	w.cause("commits", 0)
	w.cause("deactivate", 1)
	w.cause("delete", 2)
	w.cause("deactivate", 3)
	w.awaitState(0, func(s actor.State) bool { return s.Inbox > 0 })
	w.awaitState(1, func(s actor.State) bool { return s.Said == actor.Deactivated && !s.Check })
	w.awaitState(2, func(s actor.State) bool { return s.Gone() })
	w.settlesAs(3, actor.Deactivated)
	require.False(t, isRecent(3))
	require.NoError(t, w.node.Resync(ctx, dids[0]))
	w.start()
	w.listAgain(1)
	w.settlesAs(0, actor.Blocked)

	require.NoError(t, w.node.Unhide(ctx, dids))
	require.Empty(t, w.storedState(dids[0]).Status)
	require.Equal(t, actor.Deactivated, w.storedState(dids[1]).Status)
	w.converge()
	require.True(t, isRecent(0))
	w.audit()
}

func TestAHiddenHostHasNoAccountShown(t *testing.T) {

	var hidden, others []sim.Repo
	w := newWorld(t, disputed(), func(c *Config) { c.Chosen = true })
	ctx, host := t.Context(), w.net.Hosts()[0].URL
	for _, repo := range w.repos() {
		if repo.State().Host == 0 {
			hidden = append(hidden, repo)
		} else {
			others = append(others, repo)
		}
	}
	track := func(repos ...sim.Repo) {
		for _, repo := range repos {
			require.NoError(t, w.node.Track(ctx, []string{repo.DID()}))
		}
	}
	isBlocked := func(info query.RepoInfo) bool { return info.Status == actor.Blocked }
	track(slices.Concat(hidden[:2], others)...)
	w.converge(slices.Concat(hidden[:2], others)...)
	require.NoError(t, w.node.Hide(ctx, []string{hidden[1].DID(), hidden[2].DID()}))
	require.NoError(t, w.node.Unhide(ctx, []string{hidden[2].DID()}))
	require.NoError(t, w.node.HideHosts(ctx, []string{host}, true))
	require.Equal(t, actor.Blocked, w.storedState(hidden[0].DID()).Status)

	w.start()
	w.commitTo(hidden[2], others[0])
	w.converge(others...)
	_, err := w.node.Repo(ctx, hidden[2].DID())
	require.ErrorIs(t, err, query.ErrUnknownRepo, "hiding it has made it a chosen one")
	track(hidden[2])
	info := w.awaitRepo(hidden[2].DID(), isBlocked)
	require.False(t, info.Loaded)
	require.Equal(t, "the operator has hidden its host", info.Why)

	require.NoError(t, w.node.HideHosts(ctx, []string{host}, false))
	w.converge(hidden[0], hidden[2])
	require.Equal(t, "the operator has hidden the account", w.awaitRepo(hidden[1].DID(), isBlocked).Why)
	w.audit()
}

func TestExclusionsAreListedInPagesAndTakenOnceAtAStart(t *testing.T) {
	w := newWorld(t, disputed(), quiet)
	w.converge()
	ctx, did := t.Context(), func(repo int) string { return w.net.Repo(repo).DID() }
	list := query.Exclusions{
		Erased: slices.Sorted(slices.Values([]string{did(0), "did:web:never.example"})), Untracked: []string{did(1)},
		Blocked: []string{did(2)}, BlockedHosts: []string{"https://a.example", "https://b.example"},
	}
	listed := func() (all query.Exclusions) {
		for cursor, more := "", true; more; more = cursor != "" {
			page, err := w.node.Exclusions(ctx, cursor, 1)
			require.NoError(t, err)
			all.Erased, all.Untracked = append(all.Erased, page.Erased...), append(all.Untracked, page.Untracked...)
			all.Blocked, all.BlockedHosts, cursor = append(all.Blocked, page.Blocked...), append(all.BlockedHosts, page.BlockedHosts...), page.Cursor
		}
		return all
	}
	require.ErrorIs(t, w.node.Exclude(ctx, query.Exclusions{Erased: list.Erased, BlockedHosts: []string{"https://a.example/path"}}), query.ErrInvalid)
	require.Zero(t, listed())

	w.foundWith(list)
	require.Equal(t, list, listed())
	require.NoError(t, w.node.Unhide(ctx, list.Blocked))
	w.closeSettled()
	w.start()
	require.Empty(t, listed().Blocked)
}

func TestAnErasedIdentityIsGoneBeforeThePurgeHasEnded(t *testing.T) {
	network := small(18, 3)
	network.Directory.Handles = true
	w := newWorld(t, network, quiet, versions(faultyLedger(1, func(c *app.Change) bool { return c.Kind == app.Purge })))
	w.converge()
	ctx, dids := t.Context(), []string{w.net.Repo(0).DID()}
	ids, err := w.node.Identities(ctx, dids)
	require.NoError(t, err)
	require.NotZero(t, ids[0])
	require.NoError(t, w.node.Erase(ctx, dids))

	ids, err = w.node.Identities(ctx, dids)
	require.NoError(t, err)
	require.Zero(t, ids[0])
	info, err := w.node.Repo(ctx, dids[0])
	require.NoError(t, err)
	require.True(t, info.Loaded, "the app holds the purge up")
	require.Empty(t, info.Handle+info.Host)
}

func TestAChosenMirrorKeepsAnImportedUntrackedDIDThatItNeverHad(t *testing.T) {
	w := newWorld(t, small(19, 3), quiet, func(c *Config) { c.Chosen = true })
	ctx, list := t.Context(), query.Exclusions{Untracked: []string{w.net.Repo(0).DID()}}
	require.NoError(t, w.node.Exclude(ctx, list))
	page, err := w.node.Exclusions(ctx, "", 10)
	require.NoError(t, err)
	require.Equal(t, list, page.Exclusions)
	require.NoError(t, w.node.Track(ctx, list.Untracked))
	w.converge(w.net.Repo(0))
}

func TestADamagedReposPurgeIsReplacedAndCounted(t *testing.T) {
	w := newWorld(t, sized(172, 2, 100), quiet)
	w.converge()
	did, f := w.net.Repo(0).DID(), w.follower("exact")
	f.catchUp()
	w.falsify(did, w.entries(did)[0].Path, nil)
	w.cause("delete", 0)
	f.recovers(did, "deleted or fetched anew while its copy was damaged")
	w.awaitMended(did, 1)
	w.audit()
}
