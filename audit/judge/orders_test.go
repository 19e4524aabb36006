package judge

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

// restored returns full with a restore at 24 s, after which Tap's channel is refused.
func restored() (*record.Record, Mark) {
	r := full()
	r.Restarts = []record.Restart{{At: at(25)}}
	return r, Mark{At: at(24), Restore: true}
}

func TestAnOrderHoldsFromItsReply(t *testing.T) {
	served := func(r *record.Record, seconds float64) *record.Record {
		r.Reads = append(r.Reads, record.Read{Call: call(seconds), Kind: record.LatestCommit, Repo: 3, Rev: 400})
		return r
	}
	require.Empty(t, broken(served(full(), 14.05)), "the order had no reply yet")
	require.Equal(t, []Rule{Disobeyed}, broken(served(full(), 14.15)), "no client had seen it hidden, but the operator had its reply")
	r, restore := restored()
	require.Equal(t, []Rule{Disobeyed}, broken(served(r, 30), restore), "the restore brought it back")

	r = full()
	r.Repos[3].Order.Given.End = never
	require.Contains(t, broken(r), Disobeyed, "no node took it")

	r = full()
	r.Feeds[0].Changes = append(r.Feeds[0].Changes, record.Change{Repo: 3, Rev: 400, Delta: 4, At: at(13)})
	require.Equal(t, []Rule{Disobeyed}, broken(r), "the consumer is not told")
	r.Feeds[0].Changes = append(r.Feeds[0].Changes, record.Change{Repo: 3, Notice: true, Hidden: true, At: at(15)})
	require.Empty(t, broken(r))
	r.Feeds[0].Conns[0].At = at(14.2)
	require.Equal(t, []Rule{Disobeyed}, broken(r), "a new consumer is sent it")
}

func TestAnUnhideIsTimedFromItsReply(t *testing.T) {
	r := full()
	r.Repos[3].Order.Undone, r.Repos[3].Hidden.To = record.Call{Start: at(20), End: at(23)}, at(20)
	r.Reads = append(r.Reads, record.Read{Call: call(27.8), Kind: record.LatestCommit, Repo: 3, Hidden: "takendown"})
	require.NotContains(t, broken(r), StillHidden)
	r.Reads[blockedRead].Call = call(28.1)
	require.Contains(t, broken(r), StillHidden)
}

func TestAConsumerLapsesOnlyAtAPurgeThatItMissedForHalfAMinute(t *testing.T) {
	lapsed := func(seconds float64, purged bool) []Rule {
		r := full()
		r.Repos[2].Order = &record.Order{Erase: true, Given: call(15)}
		r.Feeds[0].Changes[7].Undone = !purged
		r.Feeds[0].Conns[1].Error, r.Feeds[0].Conns[1].Ended = "CursorLapsed", at(seconds)
		return broken(r)
	}
	require.NotContains(t, lapsed(45.1, false), FeedEnded)
	require.Contains(t, lapsed(44.9, false), FeedEnded)
	require.Contains(t, lapsed(45.1, true), FeedEnded)
}

func TestARestoreHasAllThatWasSeenBeforeItsBackup(t *testing.T) {
	whole, changes := Mark{At: at(12), Backup: true}, Mark{At: at(22), Backup: true}
	r, restore := restored()
	r.Reads = append(r.Reads, record.Read{Call: call(25), Kind: record.LatestCommit, Rev: 110})
	require.Empty(t, broken(r, whole, restore))
	require.Equal(t, []Rule{WentBack}, broken(r, whole, changes, restore), "the backup of changes lacks a commit")

	r, restore = restored()
	r.Servers[0].Requests = append(r.Servers[0].Requests, fetch(1, 26))
	require.Empty(t, broken(r, restore))
	require.Equal(t, []Rule{Refetched}, broken(r, whole, restore), "the backup lacks a repo")
}

func TestAConsumerThatStartsAgainMayBeUnknownButNotLapsed(t *testing.T) {
	ended := func(name string, fresh bool) []Rule {
		r := full()
		r.Feeds[0].Conns = append(r.Feeds[0].Conns, record.Conn{First: len(r.Feeds[0].Changes), Fresh: fresh, Error: name, Ended: at(41)})
		return broken(r)
	}
	require.NotContains(t, ended("UnknownConsumer", true), FeedEnded)
	require.Contains(t, ended("UnknownConsumer", false), FeedEnded)
	require.Contains(t, ended("CursorLapsed", true), FeedEnded)
}

func TestOnlyAnErasureLetsTheChannelGoBackUnderNewIDs(t *testing.T) {
	replayed := func(erased, again float64, rev sim.Rev) []Rule {
		r := full()
		r.Repos[2].Order = &record.Order{Erase: true, Given: call(erased)}
		r.Channel = []record.Event{
			{ID: 1, Rev: 110, Path: 1, Digest: 10, At: at(11)}, {ID: 2, Rev: 120, Path: 1, Digest: 100, At: at(21)},
			{ID: 3, Rev: rev, Path: 1, Digest: 10, At: at(again)}, {ID: 4, Rev: 120, Path: 1, Digest: 100, At: at(again)},
		}
		return broken(r)
	}
	require.NotContains(t, replayed(25, 26, 110), WrongChannel)
	require.Contains(t, replayed(27, 26, 110), WrongChannel, "the erasure came later")
	require.Contains(t, replayed(25, 26, 100), WrongChannel, "it is no repeat")
	require.Contains(t, replayed(2, 45, 110), WrongChannel, "the erasure is long past")
	require.Contains(t, replayed(55, 56, 110), WrongChannel, "the event was acked long before")
}

func TestOnlyACursorThatTheBackupHasGoesOnAfterARestore(t *testing.T) {
	r, restore := restored()
	feed := &r.Feeds[0]
	feed.Conns[1].At = at(25) // It holds the commit of 10 s.
	begun := Mark{At: at(8), Backup: true}
	require.Equal(t, []Rule{NotRefused}, broken(r, begun, restore))
	require.Equal(t, []Rule{NotRefused}, broken(r, begun, Mark{At: at(9), Saved: true}, restore))
	marks := []Mark{begun, {At: at(11), Saved: true}, restore}
	require.Empty(t, broken(r, marks...))

	feed.Conns[1].Error = "Restored"
	require.Equal(t, []Rule{FeedEnded}, broken(r, marks...), "it had been let in")
	feed.Conns[1].Error, feed.ByAck = "", true
	require.Equal(t, []Rule{NotRefused}, broken(r, marks...), "it brought no cursor")
}

func TestListsFollowTheOrders(t *testing.T) {
	// Repo 2 is erased at 15 s. Repo 3 is hidden at 14 s, and unhidden at 20 s.
	wrong := func(seconds float64, kind string, repos ...int32) bool {
		r := full()
		r.Repos[2].Order = &record.Order{Erase: true, Given: call(15)}
		r.Repos[3].Order.Undone, r.Repos[3].Hidden.To = call(20), at(20)
		r.Lists = []record.List{{Call: call(seconds), Kind: kind, Repos: repos}}
		return slices.Contains(broken(r), Disobeyed)
	}
	require.False(t, wrong(14.05, record.Blocked) || wrong(14.05, record.Blocked, 3), "the order had no reply yet")
	require.False(t, wrong(20.05, record.Blocked) || wrong(20.05, record.Blocked, 3), "nor had its undoing")
	require.False(t, wrong(16, record.Blocked, 3) || wrong(21, record.Blocked) || wrong(16, record.Erased, 2))
	require.True(t, wrong(14.2, record.Blocked), "a hiding is lost")
	require.True(t, wrong(20.2, record.Blocked, 3), "an unhiding is lost")
	require.True(t, wrong(13, record.Blocked, 3), "before the order")
	require.True(t, wrong(16, record.Blocked, 0, 3), "with no order")
	require.True(t, wrong(16, record.Erased), "an erasure is lost")
	require.True(t, wrong(16, record.Erased, 2, 3), "a hidden account is erased")
	require.False(t, wrong(15.05, record.Identified, 2, 3) || wrong(16, record.Identified, 3))
	require.True(t, wrong(15.2, record.Identified, 2), "an erased account's key is served")
}

func TestARestoreMayBringBackAHidingButLosesNone(t *testing.T) {
	r, restore := restored()
	r.Lists = []record.List{{Call: call(30), Kind: record.Blocked}}
	require.Contains(t, broken(r, restore), Disobeyed)
	r.Repos[3].Order.Undone, r.Repos[3].Hidden.To = call(20), at(20)
	r.Lists[0].Repos = []int32{3}
	require.NotContains(t, broken(r, restore), Disobeyed)
}
