package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/store"
)

func TestAStalledReaderGetsNothingFromMemoryThatHasGoneOutOfReach(t *testing.T) {
	const did = "did:web:a.test"
	for status, consumer := range map[string]uint32{actor.Takendown: 0, actor.Erased: 1} {
		s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
		s.Change(app.Commit, did, nil)
		from := changelog.Position{Log: s.State(did).InLog.Last, Loads: 1}
		s.Change(app.Commit, did, changelogtest.Records{"a.b.c/d": changelogtest.Text("secret")})
		s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = status })
		s.Change(app.Status, did, nil)
		tail, err := changelog.ReadTail(s.View, from.Log)
		require.NoError(t, err)
		entries := make([]changelog.Entry, len(tail.Rows))
		for i, row := range tail.Rows {
			entries[i], err = changelog.DecodeEntry(row.At, row.Data)
			require.NoError(t, err)
		}
		req := changelog.Request{Consumer: store.Consumer{ID: consumer}, Filter: changelog.Filter{Detail: changelog.New}, From: from, MaxBytes: 1 << 20}
		page, ok := changelog.Follow(entries, tail.Log, req)
		require.False(t, ok, status)
		require.Empty(t, page.Items, status)
	}
}

// A repair says nothing of where the stream is. The commits that it covers must not pass for some that the first load had.
// A host's hiding does not reach an account without a copy, so its state cannot say that it is hidden.
func TestAReplayLeavesOutRecordsFromBeforeAPurgeUntilTheAccountIsLoadedAgain(t *testing.T) {
	const did = "did:web:a.test"
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	s.Change(app.Commit, did, nil)
	req := changelog.Request{Filter: changelog.Filter{Detail: changelog.New}, From: changelog.Position{Log: s.State(did).InLog.Last, Loads: 1}, MaxBytes: 1 << 20}
	created := func() (paths []string) {
		page, err := s.Read(req)
		require.NoError(t, err)
		require.True(t, page.AtEnd)
		req.From, req.Denied = page.Next, page.Denied
		for _, item := range page.Items {
			part, err := changelog.DecodePart(item.Data)
			require.NoError(t, err)
			require.NoError(t, part.EachOp(func(op *atp.Op) {
				if op.Action != atp.Delete {
					paths = append(paths, op.Path)
				}
			}))
		}
		return paths
	}
	records := changelogtest.Records{"a.b.c/d": changelogtest.Text("secret")}
	s.Change(app.Commit, did, records)
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = actor.Untracked })
	s.Change(app.Purge, did, nil)
	s.Edit(did, func(_ changelog.Update, s *actor.State) { s.Status = "" })
	require.Empty(t, created())

	s.Change(app.Snapshot, did, records)
	require.Equal(t, []string{"a.b.c/d"}, created())
}

func TestALoadCanHaveOvertakenItsOwnCommitsUntilTheNextApplies(t *testing.T) {
	const did = "did:web:a.test"
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	s.Change(app.Snapshot, did, changelogtest.Records{"a.b.c/d": changelogtest.Text("loaded")})
	loaded := s.State(did).Rev
	require.Equal(t, loaded, s.State(did).InLog.Ahead)
	s.Change(app.Snapshot, did, changelogtest.Records{"a.b.c/d": changelogtest.Text("repaired")})
	require.Greater(t, s.State(did).Rev, loaded)
	require.Equal(t, loaded, s.State(did).InLog.Ahead)
	s.Change(app.Commit, did, changelogtest.Records{"a.b.c/d": changelogtest.Text("committed")})
	require.Zero(t, s.State(did).InLog.Ahead)
}

func TestARecordOfNoBytesHasItsCIDInHistory(t *testing.T) {
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{Cluster: 1})
	s.Change(app.Snapshot, "did:web:a.test", changelogtest.Records{"a.b.c/d": ""})
	for _, detail := range []changelog.Detail{changelog.Full, changelog.Ops} {
		page, err := s.Read(changelog.Request{Filter: changelog.Filter{Detail: detail}, MaxBytes: 1 << 20})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		part, err := changelog.DecodePart(page.Items[0].Data)
		require.NoError(t, err)
		var cids []atp.CID
		require.NoError(t, part.EachOp(func(op *atp.Op) { cids = append(cids, op.CID) }))
		require.Equal(t, []atp.CID{atp.SumCID(atp.CodecCBOR, nil)}, cids)
	}
}
