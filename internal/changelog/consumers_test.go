package changelog_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/replica"
	"github.com/larkfeed/atmirror/internal/store"
)

// At both limits, what a restore writes still fits one entry.
func TestConsumersAreLimited(t *testing.T) {
	t.Parallel()
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{})
	s.Update(func(u changelog.Update, cs *changelog.Consumers) {
		open := func(name string) error {
			_, err := cs.Open(u, changelog.Opening{Name: fmt.Sprintf("%64s", name), Spec: make([]byte, changelog.MaxSpecBytes)})
			return err
		}
		_, err := cs.Open(u, changelog.Opening{Name: "wordy", Spec: make([]byte, changelog.MaxSpecBytes+1)})
		require.ErrorIs(t, err, changelog.ErrSpecTooLarge)
		for i := range changelog.MaxConsumers {
			require.NoError(t, open(fmt.Sprint("c", i)))
		}
		require.ErrorIs(t, open("more"), changelog.ErrTooManyConsumers)
		require.NoError(t, open("c0"))
		first := fmt.Sprintf("%64s", "c0")
		cs.Drop(u, first, math.MaxUint64)
		require.NoError(t, cs.Delete(u, s.View, first))
		require.NoError(t, open("more"))
	})
	restored, err := changelog.LoadConsumers(s.View, changelog.Era{Cluster: 1, Rewound: time.Minute})
	require.NoError(t, err)
	u := changelog.Update{Writes: s.View.Shard.NewWrites(), Header: new(store.Header)}
	restored.Start(u, nil)
	require.GreaterOrEqual(t, u.Rows(), changelog.MaxConsumers)
	require.Less(t, u.Len(), replica.MaxEntryBytes)
}
