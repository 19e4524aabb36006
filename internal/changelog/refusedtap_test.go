package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
)

// It may have been sent a record that came and went in the lost time, and ids that come again.
func TestTapCannotBeResumedAfterARestore(t *testing.T) {
	for _, inBackup := range []bool{true, false} {
		m, did := mirrorOfOne(t)
		m.Change(app.Snapshot, did, numbered(0, 2, 1))
		opening := changelog.Opening{Name: "tap", Numbered: true}
		if inBackup {
			_, err := m.Open(opening)
			require.NoError(t, err)
		}
		check := func(name string) (err error) {
			m.Update(func(u changelog.Update, cs *changelog.Consumers) { err = cs.CheckResume(u.Header.Changes, name) })
			return err
		}
		require.NoError(t, check("tap"))
		m.restore(m.backup())
		require.ErrorContains(t, check("tap"), "cannot be resumed")
		require.NoError(t, check("another"))
	}
}
