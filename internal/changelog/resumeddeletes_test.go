package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestAResumedTapGetsTheDeletesOfReposThatItWasSentAfterTheBackup(t *testing.T) {
	for _, name := range []string{"new", "new and refused", "loading"} {
		t.Run(name, func(t *testing.T) {
			m, _ := mirrorOfOne(t)
			m.Change(app.Snapshot, alice, numbered(0, 3, 1))
			backup := m.backup()
			k := newTap(t, m.Shard)
			if name == "loading" {
				backup = m.backup()
			}
			k.readToEnd()
			m.restore(backup)
			m.Change(app.Commit, alice, numbered(1, 3, 1))
			if k.shard = m.Shard; name == "new and refused" {
				require.ErrorIs(t, k.connectAsTap(), changelog.ErrRestored)
			}
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { cs.Resume(u, "keeper") })
			require.NoError(t, k.connectAsTap())
			k.readToEnd()
			require.NoError(t, k.err)
			k.requireExact(alice)
		})
	}
}
