package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store"
)

func TestANegativeCountOfWaitingCommitsIsDamage(t *testing.T) {
	var reports []error
	r := &repo{l: &Leader{env: &Env{OnDamage: func(_ int, _ string, err error) { reports = append(reports, err) }}}}
	r.Inbox, r.InboxBytes = 1, 100
	r.Unbuffer(100)
	r.checkInboxCount()
	require.Empty(t, reports)

	r.Unbuffer(100)
	r.checkInboxCount()
	require.Len(t, reports, 1)
	require.ErrorIs(t, reports[0], store.ErrCorrupt)
	require.Equal(t, [2]int64{}, [2]int64{r.Inbox, r.InboxBytes})
}
