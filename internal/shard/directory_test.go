package shard

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// lastingLead applies every entry.
type lastingLead struct {
	shortLead
	strained atomic.Bool
}

func (l *lastingLead) Strained() bool                { return l.strained.Load() }
func (l *lastingLead) Confirm(context.Context) error { return nil }

// leadAlone runs a shard with no stream, in the caller's bubble, until the test ends.
func leadAlone(t *testing.T, h Hosts, r Resolver, beforeItRuns ...func(*Leader)) (*Leader, *lastingLead) {
	logger := slog.New(slog.DiscardHandler)
	db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
	require.NoError(t, err)
	env := &Env{
		DB: db, Shards: 1, Logger: logger, Hosts: h, Resolver: r,
		Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30}, Era: func(int) changelog.Era { return changelog.Era{} },
	}
	lead := &lastingLead{shortLead: shortLead{ctx: t.Context(), entries: make(chan func(), 1000), db: db}}
	l, err := New(env, 0, lead, func() bool { return false })
	require.NoError(t, err)
	for _, change := range beforeItRuns {
		change(l)
	}
	var running sync.WaitGroup
	running.Go(func() { require.NoError(t, l.Run()) })
	running.Go(func() {
		for {
			select {
			case apply := <-lead.entries:
				apply()
			case <-lead.ctx.Done():
				return
			}
		}
	})
	t.Cleanup(func() {
		running.Wait()
		require.NoError(t, db.Close())
	})
	<-l.placed
	return l, lead
}

// Values come back often, batches have any length, and some are dealt again.
func TestEachRepoEndsAtItsLastEntryHoweverTheExportIsBatched(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			l, _ := leadAlone(t, mute{}, directory{})
			require.NoError(t, l.Export(t.Context(), nil, true, false))
			var log []Exported
			for range 30 {
				from := len(log) - rng.IntN(2)*rng.IntN(len(log)+1)
				for range 1 + rng.IntN(6) {
					log = append(log, Exported{
						DID: verifytest.DID(rng.IntN(2)), Seq: int64(len(log) + 1), Key: fmt.Append(nil, rng.IntN(2)),
						Host: fmt.Sprintf("https://%d.test", rng.IntN(2)), Handle: fmt.Sprintf("%d.test", rng.IntN(2)),
					})
				}
				require.NoError(t, l.Export(t.Context(), log[from:], true, false))
				last := map[string]Exported{}
				for _, e := range log {
					last[e.DID] = e
				}
				for did, e := range last {
					s, err := l.view.State(did)
					require.NoError(t, err)
					require.Equal(t, []string{string(e.Key), e.Host, e.Handle}, []string{string(s.Key), s.Host, s.Handle})
				}
				time.Sleep(time.Duration(rng.IntN(2)) * time.Second)
			}
		})
	}
}

func TestHeldBackfillStopsNoPageOfTheExportOrOfAListing(t *testing.T) {
	for _, read := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			l, lead := leadAlone(t, mute{}, directory{})
			require.NoError(t, l.Export(t.Context(), nil, read, false))
			lead.strained.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.NoError(t, l.Export(ctx, []Exported{{DID: verifytest.DID(1), Seq: 1, Key: []byte("key"), Host: "https://host.test"}}, read, false))
			_, err := l.Listed(ctx, "https://host.test", []hosts.Listed{{DID: verifytest.DID(2), Active: true}})
			require.NoError(t, err)
			require.NoError(t, l.Relayed(ctx, "https://relay.test", []hosts.Listed{{DID: verifytest.DID(3), Active: true}}, false, 0))
			for i := 1; i <= 3; i++ {
				s, err := l.view.State(verifytest.DID(i))
				require.NoError(t, err)
				require.NotZero(t, s.ID)
			}
		})
	}
}
