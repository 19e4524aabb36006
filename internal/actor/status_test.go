package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestAListingHidesAnAccountWhoseCheckKeepsFailing(t *testing.T) {
	g := loadedRig(t)
	g.do(g.Vanished)
	g.begin()
	g.end(true)
	g.setStatus("takendown")
	g.list()
	g.told("takendown")
}

func TestAChosenWebDIDIsLookedUpAgainWithoutAnyListing(t *testing.T) {
	g := newRig(t)
	g.DID, g.w.Chosen = "did:web:one.example.com", true
	g.truth.repo, g.truth.versions = verifytest.NewRepo(g.DID), nil
	g.truth.id.Key = g.truth.repo.Key()
	g.truth.commit()
	g.do(func() { g.Track(g.w) })
	g.run(time.Minute)
	g.inStep()

	g.truth.id.Key = verifytest.NewRepo(verifytest.DID(2)).Key()
	g.run(webExpiry + PollEvery)
	require.Equal(t, g.truth.id.Key, g.Key)
}

func TestANewKeyEndsTheWaitOfARepoThatCouldNotBeLoaded(t *testing.T) {
	g := newRig(t)
	g.list()
	g.begin()
	g.end(false)
	for range maxStrikes {
		g.do(func() { g.FetchFailed(g.w, errDown, false) })
	}
	g.truth.rotate()
	g.do(func() { g.Exported(g.w, Entry{Seq: 1, Identity: g.truth.id}) })
	g.run(RetryCap)
	g.inStep()
}
