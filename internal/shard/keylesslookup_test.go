package shard

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// withheld is a directory for whose permits or connections a request can be kept waiting.
type withheld struct {
	counting
	held    atomic.Bool
	waiting atomic.Int32
}

func (w *withheld) Operations(ctx context.Context, did string, urgent bool) ([]identity.Operation, error) {
	w.waiting.Add(1)
	defer w.waiting.Add(-1)
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GetConn != nil {
		trace.GetConn("directory.test:443")
	}
	for w.held.Load() {
		if !syncx.Sleep(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return w.counting.Operations(ctx, did, urgent)
}

// Resolve follows only a request for the log that was called off.
func (w *withheld) Resolve(ctx context.Context, _ string, _ bool) (identity.Doc, error) {
	return identity.Doc{}, ctx.Err()
}

func TestLookupsAheadOfTheExportNeitherPileUpNorOutliveTheirNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const host, repos = "https://host.test", 2 * lookupRate
		w := &withheld{counting: counting{at: map[string]time.Time{}}}
		w.held.Store(true)
		l, _ := leadAlone(t, mute{}, w)
		require.NoError(t, l.Export(t.Context(), nil, true, true))
		l.Directory.Vouch(vouching.Poll{Asked: l.Directory.ReadClock(), Newest: l.world().Wall()})
		var rows []hosts.Listed
		var entries []Exported
		for i := range repos {
			rows = append(rows, hosts.Listed{DID: verifytest.DID(i), Active: true, Rev: 1})
			entries = append(entries, Exported{DID: verifytest.DID(i), Seq: int64(repos - i), Key: fmt.Append(nil, i), Host: host, Earlier: true})
		}
		_, err := l.Listed(t.Context(), host, rows)
		require.NoError(t, err)
		for _, row := range rows { // as the node's other shards would
			go l.lookAhead(row.DID) //nolint:errcheck // The directory tells what came of it.
		}
		time.Sleep(3 * time.Second)
		require.InDelta(t, lookupRate/4, w.waiting.Load(), lookupRate/8)

		require.NoError(t, l.Export(t.Context(), entries, true, true))
		time.Sleep(2 * overtakenPoll)
		w.held.Store(false)
		time.Sleep(5 * time.Second)
		require.Empty(t, w.sofar())
		for _, row := range rows {
			s, err := l.state(row.DID)
			require.NoError(t, err)
			require.Equal(t, s.Answered, s.Asked, "a lookup is owed")
		}
	})
}
