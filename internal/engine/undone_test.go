package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/sim"
)

// The host signs with a key that the directory has yet to show, and the old key signs a commit on top.
func TestAForgeryDoesNotComeInThroughARepair(t *testing.T) {
	w := newWorld(t, small(89, 4))
	w.converge()
	w.awaitExport()
	w.awaitStream()
	w.converge()
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "directory-lag", Delay: forGood}))
	old := map[string]actor.State{}
	for _, repo := range w.repos() {
		old[repo.DID()] = w.storedState(repo.DID())
	}
	w.injectEach(sim.Fault{Kind: "retired-key"}, w.repos())
	for did, was := range old {
		w.eventually(func() error {
			s := w.storedState(did)
			require.Equal(t, was.Rev, s.Rev, "a forgery was applied")
			if s.RestUntil == 0 {
				return errors.New("no repair has failed")
			}
			return nil
		})
	}
}

func TestAKeyThatIsTakenBackWhileTheNodeIsDownSignsAgain(t *testing.T) {
	w := newWorld(t, small(90, 4))
	w.converge()
	w.awaitExport()
	require.NoError(t, w.node.Close())
	for _, kind := range []string{"rotate-key", "rotate-back"} {
		w.injectEach(sim.Fault{Kind: kind, Silent: true}, w.repos())
	}
	w.node = nil
	w.start()
	for _, repo := range w.repos() {
		w.eventually(func() error {
			if w.storedState(repo.DID()).DirectorySeq <= int64(w.net.NumRepos()) {
				return errors.New("the entries have not come")
			}
			return nil
		})
	}
	w.injectEach(sim.Fault{Kind: "commits"}, w.repos())
	w.converge()
	w.audit()
}
