package shard

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/changelog/changelogtest"
	"github.com/larkfeed/atmirror/internal/store"
)

type unswept struct{ mute }

func (unswept) Suspect() <-chan struct{} { return nil }

func TestTheFirstPassRecordsTheReturnsOfFormat2(t *testing.T) { requireReturnRecorded(t, 2, false) }

// The third and the fourth release had that pass, and it recorded none.
func TestARaiseRecordsTheReturnsThatEarlierPassesOverlooked(t *testing.T) {
	requireReturnRecorded(t, 5, true)
}

func requireReturnRecorded(t *testing.T, format int, hadPass bool) {
	synctest.Test(t, func(t *testing.T) {
		const did = "did:web:a.test"
		db := changelogtest.NewStore(t)
		old := changelogtest.Lead(t, db, 0, changelog.Era{})
		for _, kind := range []app.Kind{app.Snapshot, app.Purge, app.Snapshot} {
			old.Change(kind, did, nil)
		}
		old.Update(func(u changelog.Update, _ *changelog.Consumers) {
			u.PutLoad(store.Load{Number: 2, DID: did})
			u.Header.Format, u.Header.Changes.AllNumbered = format, hadPass
		})

		ctx, end := context.WithCancel(t.Context())
		defer end()
		lead := &shortLead{ctx: ctx, entries: make(chan func(), 1000), db: db}
		l, err := New(&Env{
			DB: db, Shards: 1, Logger: slog.New(slog.DiscardHandler), Hosts: unswept{}, Resolver: directory{},
			Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30}, Era: func(int) changelog.Era { return changelog.Era{} },
		}, 0, lead, func() bool { return false })
		require.NoError(t, err)
		go func() {
			for ctx.Err() == nil {
				select {
				case apply := <-lead.entries:
					apply()
				case <-ctx.Done():
				}
			}
		}()
		stopped := make(chan error)
		go func() { stopped <- l.Run() }()
		<-l.running
		end()
		require.NoError(t, <-stopped)

		loads, err := old.View.Loads(store.ChangeLog{}, 0, 2, 2)
		require.NoError(t, err)
		require.Equal(t, []store.Load{{Number: 1, DID: did}, {Number: 2, DID: did, Returned: true}}, loads)
	})
}
