package larkfeed

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestAnAccountIsOneFollowerHoweverOftenItFollows(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(atmirror.AppConfig{Name: Config.Name, Version: 1, App: Config.App}))
	ann, bob, cat := m.Account("ann"), m.Account("bob"), m.Account("cat")
	ofAnn := map[string]string{"subject": ann.DID}
	requireFollowers := func(wantAnn, wantCat count) {
		t.Helper()
		have := get[counts](t, m, "/larkfeed/counts", url.Values{"account": {ann.DID, cat.DID}}).Accounts
		require.Equal(t, map[string]audience{ann.DID: {wantAnn}, cat.DID: {wantCat}}, have)
	}
	first, second := bob.Create(follows, ofAnn), bob.Create(follows, ofAnn)
	cat.Create(follows, ofAnn)
	m.Restart(withApp(Config)) // It gets those in snapshots.
	requireFollowers(2, 0)
	third := bob.Create(follows, ofAnn)
	requireFollowers(2, 0)
	bob.SetStatus("deactivated")
	requireFollowers(1, 0)
	bob.SetStatus("active")
	requireFollowers(2, 0)
	bob.Delete(first)
	bob.Put(second, map[string]string{"subject": cat.DID})
	requireFollowers(2, 1)
	bob.Delete(third)
	requireFollowers(1, 1)
}

func TestTheLeadersOfAnOldRankingAreCountedAnew(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, withApp(Config))
	ann, bob := m.Account("ann"), m.Account("bob")
	unfollow := bob.Create(follows, map[string]string{"subject": ann.DID})
	m.Account("cat").Create(follows, map[string]string{"subject": ann.DID})
	ann.Create(follows, map[string]string{"subject": bob.DID})
	s := service{reader: m.Reader(Config.Name)}
	top, err := s.ranked(t.Context(), atmirror.Ranking{Prefix: []byte{followerTag}, Size: followedSample})
	require.NoError(t, err)
	bob.Delete(unfollow)
	m.Account("dan").Create(follows, map[string]string{"subject": bob.DID})

	top.AsOf = top.AsOf.Add(-time.Hour)
	require.NoError(t, s.recount(t.Context(), top))
	require.Equal(t, []atmirror.Counter{{Key: accountKey(nil, bob.DID), Value: 2}, {Key: accountKey(nil, ann.DID), Value: 1}}, top.Counters)
}
