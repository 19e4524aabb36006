package entry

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

func (instantLead) Committed() time.Time { return time.Now() }

func (l instantLead) Propose(repr []byte, applied func()) {
	l.entries <- repr
	go applied()
}

func newTestLog(ctx context.Context) (*Log, chan []byte) {
	lead := instantLead{entries: make(chan []byte, 100)}
	c := Config{Lead: lead, Stats: new(Stats), Spacing: new(Spacing)}
	return NewLog(ctx, c, store.Header{}), lead.entries
}

func TestOnlyABusyNodesLiveCommitsWaitLongerForTheirEntry(t *testing.T) {
	const longest = maxStretch * Every
	liveCommit := func(e *Entry) { e.Arrived(time.Now()) }
	for name, c := range map[string]struct {
		perCore int
		then    func(*Log, *Ticket)
		want    time.Duration
	}{
		"quiet":      {perCore: stretchRate - 1, want: Every / 2},
		"busy":       {perCore: stretchRate, want: 2 * Every},
		"very busy":  {perCore: 100 * stretchRate, want: longest},
		"more of it": {100 * stretchRate, func(l *Log, _ *Ticket) { _, _ = l.Submit(liveCommit) }, longest},
		"other work": {100 * stretchRate, func(l *Log, _ *Ticket) { _, _ = l.Write(l.Shard.NewWrites(), func() {}) }, Every},
		"waited for": {100 * stretchRate, func(l *Log, t *Ticket) { _ = l.Wait(l.ctx, t) }, Every},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l, _ := newTestLog(t.Context())
				took := func(then func(*Log, *Ticket)) time.Duration {
					began := time.Now()
					ticket, err := l.Submit(liveCommit)
					require.NoError(t, err)
					if then != nil {
						then(l, ticket)
					}
					<-ticket.applied
					return time.Since(began)
				}
				nextSecond := func() { time.Sleep(time.Second - time.Duration(time.Now().Nanosecond())) }
				require.Equal(t, Every/2, took(nil))
				l.Stats.Commits.Add(int64(c.perCore * runtime.GOMAXPROCS(0)))
				nextSecond()
				require.Equal(t, c.want, took(c.then))
				nextSecond()
				require.Equal(t, Every/2, took(nil), "the burst is over")
			})
		})
	}
}

func TestANodeThatIsBehindSpacesItsEntriesHoweverFewCommitsItApplies(t *testing.T) {
	for age, want := range map[time.Duration]time.Duration{stretchAge - 1: Every / 2, stretchAge: 2 * Every, time.Hour: maxStretch * Every} {
		synctest.Test(t, func(t *testing.T) {
			l, _ := newTestLog(t.Context())
			began := time.Now()
			ticket, err := l.Submit(func(e *Entry) { e.Arrived(began.Add(-age)) })
			require.NoError(t, err)
			<-ticket.applied
			require.Equal(t, want, time.Since(began))
		})
	}
}

func TestALiveCommitHurriesAnEntryThatOtherWorkHasOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := newTestLog(t.Context())
		began := time.Now()
		ticket, err := l.Write(l.Shard.NewWrites())
		require.NoError(t, err)
		_, err = l.Submit(func(e *Entry) { e.Arrived(began) })
		require.NoError(t, err)
		<-ticket.applied
		require.Equal(t, Every/2, time.Since(began))
	})
}

// The rows that index a repo must move from where the last entry left them, past the states that were never written.
func TestAnEntryWritesEachReposLastState(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	l, entries := newTestLog(t.Context())
	view := store.View{Reader: db}
	var r actor.Repo
	var saved State
	r.DID, r.ID = "did:plc:a", 1
	for _, wakes := range [][]actor.Time{{10}, {20, 30, 40}, {0, 50}} {
		_, err := l.Submit(func(e *Entry) {
			for _, r.RetryAt = range wakes {
				e.SetState(&saved, &r)
			}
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
