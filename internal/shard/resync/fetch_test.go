package resync

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/shard/change"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/verify"
)

func TestAnUnsoundExportIsNotDownloadedEveryFewMinutesForEver(t *testing.T) {
	plc, web := &Job{did: "did:plc:a"}, &Job{did: "did:web:example.com"}
	require.False(t, plc.transient(fmt.Errorf("%w: an invalid path", verify.ErrMalformed)))
	require.False(t, plc.transient(verify.ErrSignature))
	require.True(t, web.transient(verify.ErrSignature), "only a fetch finds out that its document was mended")
	require.True(t, plc.transient(verify.ErrIncomplete))
}

type deposableLead struct {
	entry.Lead
	asked   int
	verdict error
}

func (d *deposableLead) Confirm(context.Context) error {
	d.asked++
	return d.verdict
}

func TestALeaderThatWasPausedProvesItselfBeforeItFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lead := new(deposableLead)
		s := &Shard{Shard: &change.Shard{Log: &entry.Log{Config: entry.Config{Lead: lead}}}}
		for range 3 {
			require.NoError(t, s.confirmLately(t.Context()))
		}
		require.Equal(t, 1, lead.asked)
		time.Sleep(confirmedFor)
		lead.verdict = errors.New("deposed")
		(&Job{shard: s, ctx: t.Context()}).fetch(nil)(nil) // With no host and no repo, a request would panic.
		require.Equal(t, 2, lead.asked)
	})
}
