package changelog_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
)

func TestConsumersAreLimited(t *testing.T) {
	t.Parallel()
	s := changelogtest.Lead(t, changelogtest.NewStore(t), 0, changelog.Era{})
	s.Update(func(u changelog.Update, cs *changelog.Consumers) {
		open := func(name string) error {
			_, err := cs.Open(u, changelog.Opening{Name: name})
			return err
		}
		for i := range changelog.MaxConsumers {
			require.NoError(t, open(fmt.Sprint("c", i)))
		}
		require.ErrorIs(t, open("more"), changelog.ErrTooManyConsumers)
		require.NoError(t, open("c0"))
		cs.Drop(u, "c0", math.MaxUint64)
		require.NoError(t, cs.Delete(u, s.View, "c0"))
		require.NoError(t, open("more"))
	})
}
