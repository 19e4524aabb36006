package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
)

func TestAPurgedPersonLeavesTheStoresFiles(t *testing.T) {
	secret := func(did string) []byte { // No compression would hide it.
		sum := sha512.Sum512([]byte(did))
		return sum[:]
	}
	keeper := func(_ context.Context, c *app.Change, b *app.Batch) error { //nolint:unparam // It is an app.Func.
		for op := range c.Ops {
			b.Index([]byte(op.Path), secret(c.DID))
		}
		b.Put(nil, secret(c.DID))
		return nil
	}
	w := newWorld(t, sized(92, 4, 400), func(c *Config) {
		c.Shards, c.EraseEvery = 1, 200*time.Millisecond
		c.Apps = append(c.Apps, app.Config{Name: "keeper", App: app.Func(keeper)})
	})
	w.converge()
	onDisk := func(did string) bool {
		paths, err := filepath.Glob(filepath.Join(w.cfg.Dir, "data", "*"))
		require.NoError(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			content, _ := os.ReadFile(path) // It may have been deleted since.
			return bytes.Contains(content, secret(did))
		})
	}
	gone, kept := w.net.Repo(0).DID(), w.net.Repo(1).DID()
	w.eventually(func() error { return unless(onDisk(gone), "it has not been flushed") })
	require.NoError(t, w.node.Untrack(t.Context(), []string{gone}))
	w.eventually(func() error { return unless(!onDisk(gone) && onDisk(kept), "it is still in a file") })
	w.audit()
}

// With so many shards' worth of rows, the purge would not earn its merge for some time.
func TestABackupHoldsNoAppRowOfAPurgedPerson(t *testing.T) {
	secret := func(did string) []byte { return []byte("the secret of " + did) }
	keeper := app.Func(func(_ context.Context, c *app.Change, b *app.Batch) error {
		if c.Kind == app.Snapshot {
			for i := range byte(8) {
				noise := make([]byte, 1<<20)
				_, _ = rand.Read(noise)
				b.Put([]byte{i}, append(noise, secret(c.DID)...))
			}
		}
		return nil
	})
	w := newWorld(t, small(93, 2), func(c *Config) {
		c.Shards, c.Apps = 64, append(c.Apps, app.Config{Name: "keeper", App: keeper})
	})
	w.node.merger.SpareRate.Store(-1)
	w.converge()
	gone, kept := w.net.Repo(0).DID(), w.net.Repo(1).DID()
	require.NoError(t, w.node.Untrack(t.Context(), []string{gone}))
	w.awaitRepo(gone, func(info query.RepoInfo) bool { return !info.Loaded })
	var backup bytes.Buffer
	require.NoError(t, w.node.Backups().Write(t.Context(), &backup, nil))
	require.False(t, bytes.Contains(backup.Bytes(), secret(gone)))
	require.True(t, bytes.Contains(backup.Bytes(), secret(kept)))
}

func (w *world) eraseFromDisk(did string) {
	w.t.Helper()
	w.erase(did)
	w.eventually(func() error {
		report, err := w.node.Erasures().Report(w.t.Context(), did)
		return unless(report.Done, "%+v: %v", report, err)
	})
}

func TestAnErasureEndsWhileAnotherShardHasNoLeader(t *testing.T) {
	w := newWorld(t, small(93, 8), quiet, func(c *Config) { c.DeadAfter = 2 * time.Second })
	w.converge()
	w.unlead(0)
	w.eraseFromDisk(w.reposOutside(0)[0].DID())
}

func TestADownloadThatReadsTheStoresFilesHoldsNoErasureUp(t *testing.T) {
	o, w := newOwner(t, notes+"/a")
	for range 12 {
		var writes []verifytest.Write
		for range 50 {
			noise := make([]byte, 15_000)
			_, _ = rand.Read(noise)
			writes = append(writes, verifytest.Put(notes+"/"+rand.Text(), map[string]any{"text": hex.EncodeToString(noise)}))
		}
		o.write(writes...)
	}
	w.awaitRepo(o.DID, func(info query.RepoInfo) bool { return info.Rev == o.Head().Rev })
	require.NoError(t, w.node.db.Flush())
	export, err := w.node.Export(t.Context(), o.DID)
	require.NoError(t, err)
	defer export.Close()
	_, err = io.CopyN(io.Discard, export, 1)
	require.NoError(t, err)
	slowly, hurry := context.WithCancel(t.Context())
	var reading sync.WaitGroup
	reading.Go(func() {
		for syncx.Sleep(slowly, 100*time.Millisecond) {
			_, _ = io.CopyN(io.Discard, export, 8<<10) // The rest is read below, with any error.
		}
	})
	w.eraseFromDisk(verifytest.DID(2))
	hurry()
	reading.Wait()
	_, err = io.Copy(io.Discard, export)
	require.NoError(t, err)
}
