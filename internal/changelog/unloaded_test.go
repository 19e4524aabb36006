package changelog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
)

func TestDeletesFromBeforeALoadReachNoConsumerAndGoWithTheAccount(t *testing.T) {
	for _, loads := range []bool{false, true} {
		m, did := mirrorOfOne(t)
		tell := func() {
			m.Edit(did, func(u changelog.Update, s *actor.State) {
				changelog.TellDeletes(u, did, s, 1, []atp.Op{{Path: "a.b.c/secret"}})
			})
		}
		logged := func() (all []byte) {
			require.NoError(t, m.View.Changes(0, func(_ uint64, row []byte) (bool, error) {
				all = append(all, row...)
				return true, nil
			}))
			return all
		}
		tell()
		require.Contains(t, string(logged()), "secret")
		if loads {
			m.Change(app.Snapshot, did, numbered(0, 2, 1))
			first := newTap(t, m.Shard)
			first.readToEnd()
			tell()
			again := newTap(t, m.Shard)
			again.readToEnd()
			require.Equal(t, first.log, again.log)
			require.Equal(t, first.held, again.held)
			purge(m.Shard, did, actor.Erased)
		} else {
			m.Edit(did, func(u changelog.Update, s *actor.State) {
				was := *s
				s.Status = actor.Erased
				changelog.NoteUnloaded(u, did, &was, s)
			})
		}
		eraseAll(t, m.Shard)
		require.NotContains(t, string(logged()), "secret")
		left, err := m.View.Erasures(math.MaxUint64, 1)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}
