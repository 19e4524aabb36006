package engine

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
)

func TestAnAppThatWasBuiltAroundAHiddenDamagedRepoGetsItOnceItIsMended(t *testing.T) {
	w := newWorld(t, sized(27, 3, 10), quiet, oneShard, scrubbing)
	w.converge()
	did := w.net.Repo(0).DID()
	w.setStatus("takedown", w.net.Repo(0))
	sound := w.entries(did)[0]
	w.falsify(did, sound.Path, falsehood)
	w.eventually(func() error { return unless(w.storedState(did).Damaged, "the damage has not been found") })

	var stall, stalled atomic.Bool
	w.start(versions(activeLedger(1, nil), app.Config{Name: "ledger", Version: 2, App: app.Func(func(ctx context.Context, c *app.Change, b *app.Batch) error {
		if c.DID == did && stall.Load() {
			stalled.Store(true)
			<-ctx.Done()
			return ctx.Err()
		}
		return ledger(ctx, c, b)
	})}))
	w.awaitCounts(everything)
	w.eventually(w.countsAddUp)
	require.NotEmpty(t, w.storedState(did).Skipped)

	w.falsify(did, sound.Path, sound.Record) // The disk had only failed for a while, which a new leader finds.
	stall.Store(true)
	w.start()
	w.eventually(func() error { return unless(stalled.Load(), "the app has not been given the repo") })
	stall.Store(false)
	w.start()
	w.eventually(w.countsAddUp)
	w.audit()
	w.awaitCounts(everything) // The app that wants only active accounts still waits.
	state := w.storedState(did)
	require.False(t, state.HasWorkInHand())

	w.setStatus("activate", w.net.Repo(0))
	w.awaitCounts(everything)
	w.audit()
}
