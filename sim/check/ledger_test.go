package check

import (
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/wire"
)

// mustNetwork plays a short history, and returns the repo that has most of it.
func mustNetwork(t *testing.T, faults ...sim.Fault) (*sim.Network, sim.Repo) {
	net, err := sim.Start(t.Context(), sim.Config{
		Seed:    7,
		Repos:   sim.ReposConfig{Count: 20, MaxRecords: 60, Active: 4},
		Traffic: []sim.Phase{{Rate: 2000, For: sim.Duration(200 * time.Millisecond)}},
		Faults:  faults,
	})
	require.NoError(t, err)
	t.Cleanup(net.Close)
	require.NoError(t, net.Play(t.Context()))
	return net, slices.MaxFunc(net.Changed(), func(a, b sim.Repo) int { return len(a.History(0)) - len(b.History(0)) })
}

func change(repo sim.Repo, kind string, since, rev sim.Rev, at time.Time) Change {
	c := Change{Kind: kind, DID: repo.DID(), Since: since.String(), Rev: rev.String(), Status: sim.StatusActive, At: at}
	ops, _ := repo.Diff(since, rev)
	for _, op := range ops {
		c.Ops = append(c.Ops, FeedOp{Action: op.Action, Path: op.Path, CID: cidText(op.CID), Prev: cidText(op.Prev)})
	}
	return c
}

// rightFeed is what a faultless mirror sends for a repo: loaded before the
// traffic, and then each commit a millisecond after its time.
func rightFeed(repo sim.Repo) []Change {
	base, _ := repo.Base()
	feed := []Change{change(repo, KindSnapshot, 0, base, time.Now().Add(-time.Hour))}
	for _, e := range repo.History(0) {
		feed = append(feed, change(repo, KindCommit, e.Since, e.Rev, e.At.Add(time.Millisecond)))
	}
	return feed
}

// folded replaces feed[from:to] with one true snapshot.
func folded(repo sim.Repo, feed []Change, from, to int) []Change {
	since, _ := sim.ParseRev(feed[from].Since)
	rev, _ := sim.ParseRev(feed[to-1].Rev)
	return slices.Replace(feed, from, to, change(repo, KindSnapshot, since, rev, feed[to-1].At))
}

// judged runs a repo's feed through every check, and returns what they found.
func judged(net *sim.Network, repo sim.Repo, feed []Change) []string {
	var verdict Verdict
	l := NewLedger(net, "test", Ops, &verdict)
	l.Deliver(feed)
	l.Close()
	l.Timing(Span{repo.History(0)[0].At, time.Now()}, Upsets{}, ReadRequests(net), Figures{})
	found, _ := verdict.Violations()
	if behind := l.Behind(repo); behind != "" {
		found = append(found, behind)
	}
	return found
}

func TestASyncMayHideOnlyALostRevisionOfTheSameTree(t *testing.T) {
	for first, allowed := range map[sim.Fault]bool{
		{Kind: "sync", Silent: true}:       true,
		{Kind: "sync"}:                     false,
		{Kind: "sync-reset", Silent: true}: false,
	} {
		net, repo := mustNetwork(t)
		held := repo.State().Rev
		first.Repo = strconv.Itoa(repo.Index)
		require.NoError(t, errors.Join(net.Inject(first), net.Inject(sim.Fault{Kind: "sync", Repo: first.Repo})))
		last, _ := repo.Commit(repo.State().Rev)
		require.NotEqual(t, held, last.Since)
		require.Equal(t, allowed, skipsUnseen(repo, last, held), "%+v", first)
	}
}

func TestASyncMayHideOneWhoseKeyItRetired(t *testing.T) {
	for kinds, allowed := range map[[2]string]bool{
		{"rotate-key", "rotate-key"}: true,
		{"rotate-key", "sync"}:       false,
		{"sync-reset", "rotate-key"}: false,
	} {
		net, repo := mustNetwork(t)
		held := repo.State().Rev
		for _, kind := range kinds {
			require.NoError(t, net.Inject(sim.Fault{Kind: kind, Repo: strconv.Itoa(repo.Index)}))
		}
		last, _ := repo.Commit(repo.State().Rev)
		require.NotEqual(t, held, last.Since)
		require.Equal(t, allowed, skipsUnseen(repo, last, held), "%v", kinds)
	}
}

func TestLedgerCatchesEachWrongFeed(t *testing.T) {
	net, repo := mustNetwork(t)
	require.Empty(t, judged(net, repo, rightFeed(repo)))

	right := rightFeed(repo)
	path, last := right[5].Ops[0].Path, len(right)-1
	otherCID := wire.Sum([]byte("other")).String()
	for name, test := range map[string]struct {
		spoil func(feed []Change) []Change
		want  string
	}{
		"lost commit":      {func(f []Change) []Change { return slices.Delete(f, 5, 6) }, "a change is missing"},
		"lost last commit": {func(f []Change) []Change { return f[:last] }, "but on host"},
		"lost first load":  {func(f []Change) []Change { return f[1:] }, "a change is missing"},
		"lost commit, chain patched": {func(f []Change) []Change {
			f[6].Since = f[5].Since
			return slices.Delete(f, 5, 6)
		}, "a commit was skipped"},
		"lost op":            {func(f []Change) []Change { f[5].Ops = f[5].Ops[1:]; return f }, "record " + path + ": its"},
		"doubled commit":     {func(f []Change) []Change { return slices.Insert(f, 5, f[5]) }, "repeated or out of order"},
		"doubled first load": {func(f []Change) []Change { return slices.Insert(f, 1, f[0]) }, "repeated or out of order"},
		"doubled op":         {func(f []Change) []Change { f[5].Ops = append(f[5].Ops, f[5].Ops[0]); return f }, path + " comes twice"},
		"reordered commits":  {func(f []Change) []Change { f[5], f[6] = f[6], f[5]; return f }, "a change is missing"},
		"forged commit": {func(f []Change) []Change {
			return append(f, Change{Kind: KindCommit, DID: repo.DID(), Since: f[last].Rev, Rev: (repo.State().Rev + 1).String()})
		}, "no such commit"},
		"forged revision": {func(f []Change) []Change { f[0].Rev = sim.Rev(1).String(); return f }, "never had that revision"},
		"forged record":   {func(f []Change) []Change { f[5].Ops[0].CID = otherCID; return f }, "record " + path + ": got"},
		"forged old CID":  {func(f []Change) []Change { f[5].Ops[0].Prev = otherCID; return f }, "record " + path + ": got"},
		"forged op": {func(f []Change) []Change {
			f[5].Ops = append(f[5].Ops, FeedOp{Action: "create", Path: "a.b.c/d", CID: otherCID})
			return f
		}, "record a.b.c/d: this create did not happen"},
		"forged status": {func(f []Change) []Change { f[5].Status = sim.StatusTakendown; return f }, "never takendown"},
		"forged purge": {func(f []Change) []Change {
			return append(f, Change{Kind: KindPurge, DID: repo.DID(), Since: f[last].Rev})
		}, "was not deleted"},
		"first load short of a record": {func(f []Change) []Change { f[0].Ops = f[0].Ops[1:]; return f }, right[0].Ops[0].Path},
		"sound commits folded":         {func(f []Change) []Change { return folded(repo, f, 5, 8) }, "folds 3 commits"},
	} {
		t.Run(name, func(t *testing.T) {
			found := judged(net, repo, test.spoil(rightFeed(repo)))
			require.NotEmpty(t, found)
			require.Contains(t, found[0], test.want)
			require.Contains(t, found[0], repo.DID())
		})
	}

	found := judged(net, repo, append(rightFeed(repo), Change{Kind: KindCommit, DID: "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"}))
	require.Len(t, found, 1)
	require.Contains(t, found[0], "does not exist")
}

func TestSnapshotIsOwedOnlyOverDamage(t *testing.T) {
	net, _ := mustNetwork(t, sim.Fault{Kind: "drop", Repo: "3"}, sim.Fault{Kind: "commits", Repo: "3", Count: 20, At: sim.Duration(100 * time.Millisecond)})
	repo := net.Repo(3)
	lost := 1 + slices.IndexFunc(repo.History(0), func(e sim.Event) bool { return e.Damage != "" })
	require.Positive(t, lost)
	require.Empty(t, judged(net, repo, folded(repo, rightFeed(repo), lost, lost+4)))

	twice := folded(repo, folded(repo, rightFeed(repo), lost+4, lost+6), lost, lost+4)
	require.Contains(t, judged(net, repo, twice)[0], "folds 2 commits", "buffered commits must be replayed")

	partial := folded(repo, rightFeed(repo), lost, lost+4)
	missing := partial[lost].Ops[0].Path
	partial[lost].Ops = partial[lost].Ops[1:]
	require.Contains(t, judged(net, repo, partial)[0], missing)
}

func TestRecordJSONIsHashed(t *testing.T) {
	link := wire.Sum([]byte("linked"))
	block := wire.AppendLink([]byte("\xa3\x61n\x20\x62to"), &link)
	block = wire.AppendBytes(wire.AppendText(block, "bytes"), []byte("hi"))
	record := func(n string) json.RawMessage {
		return json.RawMessage(`{"bytes":{"$bytes":"aGk"},"to":{"$link":"` + link.String() + `"},"n":` + n + `}`)
	}
	require.True(t, hashesTo(record("-1"), wire.Sum(block)))
	require.False(t, hashesTo(record("-2"), wire.Sum(block)))
	require.False(t, hashesTo(nil, wire.Sum(block)), "a missing body")
	require.False(t, hashesTo(record("-1"), sim.CID{}), "a body on a delete")
}

func TestOnlyAHostThatWasAlwaysDeadExcusesItsRepos(t *testing.T) {
	net, err := sim.Start(t.Context(), sim.Config{
		Repos:  sim.ReposConfig{Count: 3, MaxRecords: 2},
		Hosts:  []sim.HostGroup{{Count: 2}, {Dead: sim.DeadHangs}},
		Faults: []sim.Fault{{Kind: "host-hang", Host: "1", Early: true}},
	})
	require.NoError(t, err)
	defer net.Close()
	l := NewLedger(net, "test", Heads, &Verdict{})
	defer l.Close()
	require.NotEmpty(t, l.Behind(net.Repo(0)))
	require.NotEmpty(t, l.Behind(net.Repo(1)))
	require.Empty(t, l.Behind(net.Repo(2)))
}

func TestAnAccountThatWasInactiveFromTheStartIsOwedOnceItReturns(t *testing.T) {
	net, err := sim.Start(t.Context(), sim.Config{Repos: sim.ReposConfig{Count: 1000, MaxRecords: 2, Active: 200, Inactive: 0.25}})
	require.NoError(t, err)
	defer net.Close()
	l := NewLedger(net, "test", Heads, &Verdict{})
	defer l.Close()
	var inactive []sim.Repo
	for i := range net.NumRepos() {
		if repo := net.Repo(i); l.Behind(repo) == "" {
			require.NotEqual(t, sim.StatusActive, repo.State().Status)
			require.Empty(t, stepsOf(repo), "it must count for nothing")
			inactive = append(inactive, repo)
		}
	}
	require.InDelta(t, 200, len(inactive), 40)
	require.Equal(t, 1000-len(inactive), net.Reachable())
	require.NoError(t, net.Inject(sim.Fault{Kind: "activate", Repo: strconv.Itoa(inactive[0].Index)}))
	require.NotEmpty(t, l.Behind(inactive[0]))
}
