package actor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
)

// fold-1. See journal/bugs/a-fetch-of-a-healthy-repo-overtook-the-stream.md.
func TestCommitsThatWaitForAnAppAreNotFolded(t *testing.T) {
	wait := func(t *testing.T, around func(g *rig, commit func())) []string {
		g := loadedRig(t)
		g.do(func() { g.Park(g.w, errDown) })
		around(g, func() { g.deliver(g.frames(2)...) })
		g.run(time.Minute)
		g.inStep()
		return g.changes
	}
	require.Equal(t, []string{"commit 1", "commit 2"}, wait(t, func(_ *rig, commit func()) { commit() }))
	for name, around := range map[string]func(*rig, func()){
		"the key changes": func(g *rig, commit func()) {
			commit()
			g.truth.rotate()
			g.deliver(g.truth.repo.IdentityFrame(1, ""), g.truth.repo.SyncFrame(1))
		},
		"the inbox is full": func(g *rig, commit func()) {
			g.InboxBytes += MaxInboxBytes
			commit()
			g.InboxBytes -= MaxInboxBytes
		},
	} {
		t.Run(name, func(t *testing.T) {
			told := wait(t, around)
			testenv.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, told, "commit 1") })
		})
	}
}
