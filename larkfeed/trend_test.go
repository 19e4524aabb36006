package larkfeed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/internal/atp"
)

// pathAgo is that of a record which was made so long ago.
func pathAgo(collection string, age time.Duration) string {
	return collection + "/" + atp.RevAt(time.Now().Add(-age), 0).String()
}

func TestATrendIsTheAccountsOfTheLastHour(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob := m.Account("ann"), m.Account("bob")
	one, two := ann.Create(posts, `{"text": "one"}`), ann.Create(posts, `{"text": "two"}`)
	requireTrends := func(want ...any) {
		t.Helper()
		page := get[frontPage](t, m, "/larkfeed/top", nil)
		var got []any
		for _, p := range page.Top {
			got = append(got, p.Text, int(p.Trend))
		}
		require.Equal(t, want, got)
		require.NotZero(t, page.TopAsOf)
	}
	for _, age := range []time.Duration{62 * time.Minute, -time.Hour} {
		ann.Put(pathAgo(likes, age), about(one))
	}
	requireTrends()

	first, second := bob.Put(pathAgo(likes, 30*time.Minute), about(one)), bob.Put(pathAgo(likes, 0), about(one))
	cat := m.Load("cat", apptest.Write{Path: pathAgo(likes, 45*time.Minute), Record: about(two)}, apptest.Write{Path: pathAgo(likes, 2*time.Hour), Record: about(one)})
	cat.Repair(apptest.Write{Path: pathAgo(reposts, time.Minute), Record: about(two)})
	requireTrends("two", 2, "one", 1)

	rebuilt := Config
	rebuilt.Version++
	m.Restart(withApp(rebuilt))
	requireTrends("two", 2, "one", 1)
	bob.Delete(second)
	cat.SetStatus("takendown")
	requireTrends("one", 1)
	cat.SetStatus("active")
	bob.Put(first, about(two))
	requireTrends("two", 3)
	ann.SetStatus("deactivated")
	requireTrends()
}

func TestTheMostFollowedAreActiveAccounts(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob, cat := m.Account("ann"), m.Account("bob"), m.Account("cat")
	for follower, subjects := range map[*apptest.Account][]string{ann: {bob.DID, bob.DID, bob.DID}, bob: {ann.DID}, cat: {ann.DID}} {
		for _, did := range append(subjects, "did:web:a.b.com", "did:web:no host", "junk", alice) {
			follower.Create(follows, map[string]string{"subject": did})
		}
	}
	leaders := func() []followedAccount { return get[followedList](t, m, "/larkfeed/followed", nil).Accounts }
	require.Equal(t, []followedAccount{{ann.DID, 2}, {bob.DID, 1}}, leaders())
	bob.SetStatus("takendown")
	require.Equal(t, []followedAccount{{ann.DID, 1}}, leaders())
	for _, did := range []string{alice, "did:web:a.b.com", "did:web:example.com"} {
		require.Equal(t, did, unpackAccount(accountKey(nil, did)))
	}
}
