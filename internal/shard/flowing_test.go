package shard

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

// backlogged gives out one frame, and a minute later all the rest.
type backlogged struct{ replayed }

func (b *backlogged) Next(ctx context.Context) (batch firehose.Batch, _ error) {
	if b.at != 1 {
		return b.replayed.Next(ctx)
	}
	time.Sleep(time.Minute)
	for ; int(b.at) < len(b.frames); b.at++ {
		batch.Frames = append(batch.Frames, firehose.Frame{Seq: b.at + 1, Data: b.frames[b.at], At: time.Now()})
	}
	batch.Through = b.at
	return batch, nil
}

func TestOtherWorkYieldsAllThroughALongBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(30 * 365 * 24 * time.Hour) // No revision is from the future.
		did, logger, tail := verifytest.DID(0), slog.New(slog.DiscardHandler), &backlogged{}
		repo := verifytest.NewRepo(did)
		for seq := range atp.Seq(256) {
			tail.frames = append(tail.frames, repo.Commit(verifytest.Put(fmt.Sprint("app.test.note/", seq), map[string]any{})).Frame(seq+1))
		}
		db, err := pebbledb.Open(pebbledb.Options{Dir: "data", FS: vfs.NewMem(), Logger: logger})
		require.NoError(t, err)
		defer db.Close()
		var applied, unguarded atomic.Int64
		scheduler := sched.New()
		slow := app.Func(func(context.Context, *app.Change, *app.Batch) error {
			if time.Sleep(20 * time.Millisecond); applied.Add(1) > 2*runFrames && scheduler.State().Share == 0 {
				unguarded.Add(1)
			}
			return nil
		})
		env := &Env{
			DB: db, Shards: 1, Logger: logger, Hosts: mute{}, Resolver: directory{repos: map[string]*verifytest.Repo{did: repo}}, Sched: scheduler,
			Apps: []app.Config{{Name: "slow", App: slow}}, Limits: LogLimits{Age: time.Hour, Bytes: 1 << 30},
			Era:     func(int) changelog.Era { return changelog.Era{} },
			Sources: []Source{{Origin: "relay", Subscribe: func(int, atp.Seq, firehose.Mark) Tail { return tail }}},
		}
		ctx, end := context.WithCancel(t.Context())
		lead := &shortLead{ctx: ctx, entries: make(chan func(), 1000), db: db}
		l, err := New(env, 0, lead, func() bool { return false })
		require.NoError(t, err)
		var running sync.WaitGroup
		running.Go(func() { require.NoError(t, l.Run()) })
		for over := time.After(90 * time.Second); ctx.Err() == nil; {
			select {
			case apply := <-lead.entries:
				apply()
			case <-over:
				end()
			}
		}
		end()
		running.Wait()
		require.EqualValues(t, len(tail.frames), applied.Load())
		require.Zero(t, unguarded.Load(), "commits during which the scheduler took the node for idle")
	})
}
