package virtual

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
)

var writerStories = []func(*archived){backupOvertakesSalvage, salvageOvertakesBackup, salvagesEndTogether, deletedBackupStaysDeleted, erasureDuringTheFirstBackup, versionsOutlastTheirObjects, flippedRecordInTheBase}

func TestWritersOfOneBucket(t *testing.T) { playSeeds(t, "TestWritersChild", len(writerStories)) }

func TestWritersChild(t *testing.T) {
	withBucket(t, func(a *archived) {
		a.bucket.ListLag = 300 * time.Millisecond
		writerStories[*from%uint64(len(writerStories))](a)
	})
}

// salvageNow returns what stores the present state.
func (a *archived) salvageNow() (store func()) {
	time.Sleep(time.Second)
	var salvage bytes.Buffer
	require.NoError(a.t, a.nodes[0].Backups().Salvage(a.ctx, &salvage))
	return func() {
		_, _, _, err := backup.StoreSalvage(a.ctx, &archive.Archive{Bucket: a.bucket, Address: folder}, &salvage)
		assert.NoError(a.t, err)
	}
}

// beforeFirstManifest holds up one upload for as long as something else takes.
func (a *archived) beforeFirstManifest(meanwhile func()) {
	var seen atomic.Bool
	a.bucket.Before(func(_ context.Context, verb, key string) error {
		if verb == "Put" && strings.HasPrefix(key, "backups/") && !seen.Swap(true) {
			meanwhile()
		}
		return nil
	})
}

func backupOvertakesSalvage(a *archived) {
	a.found("")
	a.commit(0, time.Minute)
	store := a.salvageNow()
	a.beforeFirstManifest(func() {
		time.Sleep(2 * time.Second)
		a.save()
	})
	store()
	time.Sleep(time.Second)
	for _, key := range a.keys("backups/") {
		require.NoError(a.t, a.verify(folder+"/"+key))
	}
}

func salvageOvertakesBackup(a *archived) {
	a.found("")
	a.commit(0, time.Minute)
	older := a.salvageNow()
	want := a.commit(0, time.Minute)
	a.beforeFirstManifest(func() {
		time.Sleep(time.Second)
		older()
	})
	a.save()
	time.Sleep(time.Second)
	a.killAll()
	require.Equal(a.t, want, a.found(folder))
}

func salvagesEndTogether(a *archived) {
	a.found("")
	a.commit(0, time.Minute)
	older := a.salvageNow()
	want := a.commit(0, time.Minute)
	newer := a.salvageNow()
	a.beforeFirstManifest(func() {
		time.Sleep(2 * time.Second)
		older()
	})
	newer()
	time.Sleep(time.Second)
	a.killAll()
	require.Equal(a.t, want, a.found(folder))
}

func deletedBackupStaysDeleted(a *archived) {
	a.cfg.Backups.To = folder
	a.found("")
	a.within(5*time.Minute, "a backup", func() bool { return a.status().Newest != "" })
	time.Sleep(time.Second)
	deleted := a.keys("backups/")
	require.NoError(a.t, a.bucket.Delete(a.ctx, deleted...))
	a.within(5*time.Minute, "another", func() bool { return a.keys("backups/") != nil })
	require.NotContains(a.t, a.keys("backups/"), deleted[0])
}

// eraseAndAsk returns what the backups are said to hold of the first account.
func (a *archived) eraseAndAsk() *backup.Remains {
	require.NoError(a.t, a.nodes[0].Erase(a.ctx, a.did(0)))
	time.Sleep(5 * time.Second)
	return a.nodes[0].Backups().RemainsOf(a.ctx, a.did(0)[0])
}

func erasureDuringTheFirstBackup(a *archived) {
	a.cfg.Backups.To = folder
	var ending, asked sync.WaitGroup
	ending.Add(1)
	asked.Add(1)
	a.beforeFirstManifest(func() { ending.Done(); asked.Wait() })
	a.found("")
	ending.Wait()
	early := a.eraseAndAsk()
	asked.Done()
	time.Sleep(10 * time.Second)
	require.WithinDuration(a.t, a.eraseAndAsk().Until, early.Until, time.Minute)
}

func versionsOutlastTheirObjects(a *archived) {
	a.cfg.Backups.To, a.cfg.Backups.Every, a.cfg.Backups.Keep = folder, 10*time.Second, 20*time.Second
	a.bucket.Before(func(_ context.Context, verb, _ string) error {
		return pick(verb == "Destroy", errors.New("denied"), nil)
	})
	a.found("")
	a.commit(0, time.Minute)
	a.awaitScheduled()
	time.Sleep(time.Until(a.eraseAndAsk().Until) + 20*time.Second)
	require.False(a.t, a.eraseAndAsk().Gone)
	require.Contains(a.t, a.status().SweepError, "denied")
	a.bucket.Before(nil)
	a.within(time.Minute, "leaving the backups", func() bool { return a.eraseAndAsk().Gone })
}

func flippedRecordInTheBase(a *archived) {
	a.found("")
	a.commit(0, time.Minute)
	a.save()
	time.Sleep(time.Second)
	large := a.keys("shards/0000/")[1]
	data := a.object(large)
	data[len(data)/2] ^= 1
	require.NoError(a.t, a.bucket.Put(a.ctx, large, bytes.NewReader(data)))
	require.Equal(a.t, 1, a.save().WholeShards)
	require.NoError(a.t, a.verify(folder))
}
