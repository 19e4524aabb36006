package shard

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// instantLead applies each entry as soon as it closes, and keeps it.
type instantLead struct {
	Lead
	entries chan []byte
}

func (l instantLead) Propose(repr []byte, applied func()) {
	l.entries <- repr
	go applied()
}

func newTestProposer(ctx context.Context) (*proposer, chan []byte) {
	lead := instantLead{entries: make(chan []byte, 100)}
	return &proposer{
		ctx: ctx, lead: lead, env: &Env{Pacer: NewPacer()}, apps: &appSet{},
	}, lead.entries
}

func TestOnlyABusyNodesLiveCommitsWaitLongerForTheirEntry(t *testing.T) {
	const longest = maxStretch * entryEvery
	liveCommit := func(e *entry) error { e.arrivals = append(e.arrivals, time.Now()); return nil }
	for name, c := range map[string]struct {
		perCore int
		then    func(*proposer, *ticket)
		want    time.Duration
	}{
		"quiet":      {perCore: stretchRate - 1, want: entryEvery},
		"busy":       {perCore: stretchRate, want: 2 * entryEvery},
		"very busy":  {perCore: 100 * stretchRate, want: longest},
		"more of it": {100 * stretchRate, func(p *proposer, _ *ticket) { _, _ = p.submit(liveCommit) }, longest},
		"other work": {100 * stretchRate, func(p *proposer, _ *ticket) { _, _ = p.write(p.shard.NewWrites(), func() {}) }, entryEvery},
		"waited for": {100 * stretchRate, func(p *proposer, t *ticket) { _ = p.wait(p.ctx, t) }, entryEvery},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p, _ := newTestProposer(t.Context())
				took := func(then func(*proposer, *ticket)) time.Duration {
					began := time.Now()
					ticket, err := p.submit(liveCommit)
					require.NoError(t, err)
					if then != nil {
						then(p, ticket)
					}
					<-ticket.applied
					return time.Since(began)
				}
				nextSecond := func() { time.Sleep(time.Second - time.Duration(time.Now().Nanosecond())) }
				require.Equal(t, entryEvery, took(nil))
				p.env.Stats.Commits.Add(int64(c.perCore * runtime.GOMAXPROCS(0)))
				nextSecond()
				require.Equal(t, c.want, took(c.then))
				synctest.Wait()
				require.Zero(t, p.env.Pacer.narrowing, "a wait that was chosen must not slow backfill")
				nextSecond()
				require.Equal(t, entryEvery, took(nil), "the burst is over")
			})
		})
	}
}

// The rows that index a repo must move from where the last entry left them, past the states that were never written.
func TestAnEntryWritesEachReposLastState(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	p, entries := newTestProposer(t.Context())
	view := store.View{Reader: db}
	r := &repo{}
	r.DID, r.ID = "did:plc:a", 1
	for _, wakes := range [][]actor.Time{{10}, {20, 30, 40}, {0, 50}} {
		_, err := p.submit(func(e *entry) error {
			for _, r.RetryAt = range wakes {
				e.putState(r)
			}
			return nil
		})
		require.NoError(t, err)
		batch := db.NewBatch()
		require.NoError(t, batch.SetRepr(<-entries))
		require.LessOrEqual(t, batch.Count(), uint32(4), "the header, one state, and a timer's two rows")
		require.NoError(t, batch.Commit(pebble.NoSync))

		state, err := view.State(r.DID)
		require.NoError(t, err)
		require.Equal(t, r.State, state)
		timers, err := view.Timers(store.Timer{}, 100, 10)
		require.NoError(t, err)
		require.Equal(t, []store.Timer{{At: r.RetryAt, DID: r.DID}}, timers)
	}
}
