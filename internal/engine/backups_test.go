package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// nearlyFull is a disk that can say that it is full, while it still has its reserve.
type nearlyFull struct {
	vfs.FS
	full, low atomic.Bool
}

func (f *nearlyFull) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 20, UsedBytes: 1<<40 - 1<<20}, nil
	} else if f.low.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 3 << 30, UsedBytes: 1<<40 - 3<<30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39, UsedBytes: 1 << 39}, nil
}

func TestAFullDiskIsBackedUpUnlessThatWouldKeepAPurgedAccount(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, small(25, 4), quiet, func(c *Config) { c.FS, c.Shards = disk, 1 })
	w.converge()
	ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
	defer cancel()
	fill := func(full bool) {
		disk.full.Store(full)
		w.eventually(func() error { return unless(w.node.cluster.Replicas().Health().DiskFull == full, "it has not noticed") })
	}
	var file bytes.Buffer
	fill(true)
	require.NoError(t, w.node.Backups().Write(ctx, &file, nil))
	fill(false)
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file}
	require.NoError(t, Restore(ctx, restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
	w.audit()

	require.NoError(t, w.node.DropConsumer(ctx, "absent")) // A restored mirror must be told that a name is new.
	require.NoError(t, w.node.AddConsumer(ctx, "absent", nil))
	gone := w.net.Repo(0).DID()
	require.NoError(t, w.node.Untrack(ctx, []string{gone}))
	w.eventually(func() error { s := w.storedState(gone); return unless(!s.Loaded(), "it has not been purged") })
	fill(true)
	require.ErrorContains(t, w.node.Backups().Write(ctx, &file, nil), "add --salvage")
	fill(false)
}

func TestAClusterWhoseOnlyRoomIsOnItsLeaderIsBackedUp(t *testing.T) {
	w := newWorld(t, small(25, 4), quiet, func(c *Config) { c.Shards = 1 })
	nodes := w.grow(3, func(c *Config) { c.FS = &fillable{FS: vfs.Default} })
	w.converge()
	for _, other := range nodes[1:] {
		disk := other.cfg.FS.(*fillable)
		disk.full.Store(true)
		defer disk.full.Store(false)
		w.eventually(func() error {
			stats := other.node.Stats()
			return unless(stats.Disk.DiskFull && stats.Leads == 0, "it still takes writes")
		})
	}
	var file bytes.Buffer
	require.NoError(t, nodes[0].node.Backups().Write(t.Context(), &file, nil))
	require.NoError(t, Restore(t.Context(), Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file}))
}

// impatientFile gives up on a backup once that has said that a shard begins again.
type impatientFile struct {
	bytes.Buffer
	giveUp func()
}

func (f *impatientFile) Write(p []byte) (int, error) {
	if string(p) == "a\x00\x00\x00\x00" {
		f.giveUp()
	}
	return f.Buffer.Write(p)
}

func TestABackupThatFailsMidwaySaysWhy(t *testing.T) {
	w := newWorld(t, sized(26, 4, 2000), quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	// A scrub that was still due would mark the repo first, and the backup would then leave its bad pack out.
	w.eventually(func() error {
		pass, err := w.node.local(0).Scrub()
		return errors.Join(err, unless(pass.Whole != 0, "the first scrub has not ended"))
	})
	w.flip(ofPacks)
	w.net.Close() // No host can mend it.
	w.start()
	ctx, cancel := context.WithCancelCause(t.Context())
	file := &impatientFile{giveUp: func() { cancel(errors.New("enough")) }}
	require.Error(t, w.node.Backups().Write(ctx, file, nil))
	_, err := backup.Verify(file)
	require.ErrorContains(t, err, "backing up shard 0: the copy that was read is damaged")
}

func TestADamagedRepoThatCannotBeFetchedStopsNoBackup(t *testing.T) {
	network := sized(27, 4, 2000)
	network.Hosts = []sim.HostGroup{{Count: 1}}
	w := newWorld(t, network, quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	w.flip(ofPacks)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "0", For: forGood}))
	w.start(scrubbing)
	var file bytes.Buffer
	w.eventually(func() error {
		file.Reset()
		return w.node.Backups().Write(t.Context(), &file, nil)
	})
	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file}
	require.NoError(t, Restore(t.Context(), restored))
	w.start(func(c *Config) { c.Dir = restored.Dir })
	damaged := 0
	for _, repo := range w.repos() {
		if have, err := w.exported(repo.DID()); w.storedState(repo.DID()).Damaged {
			require.Error(t, err)
			damaged++
		} else {
			require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have, err)
		}
	}
	require.Positive(t, damaged)
}

// Nothing can mark a repo as damaged in a shard that has no majority.
func TestASalvageOutlastsDamageThatNothingHasMarked(t *testing.T) {
	disk := &nearlyFull{FS: vfs.Default}
	w := newWorld(t, sized(27, 4, 2000), quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	w.flip(ofPacks)
	disk.full.Store(true) // That too keeps the mark from being stored.
	w.start(func(c *Config) { c.FS = disk })
	var file bytes.Buffer
	w.eventually(func() error { _, err := w.node.cluster.FurthestReplicas(t.Context()); return err })
	err := w.node.Backups().Salvage(t.Context(), &file)
	disk.full.Store(false)
	require.NoError(t, err)
	info, err := backup.Verify(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	require.Positive(t, info.Loss.Repos, "it is silent about what it has lost")
	require.Len(t, info.Loss.First, info.Loss.Repos)

	restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: &file}
	require.NoError(t, Restore(t.Context(), restored))
	w.start(scrubbing, func(c *Config) { c.Dir = restored.Dir })
	for _, repo := range w.repos() {
		w.eventually(func() error {
			have, err := w.exported(repo.DID())
			if err == nil {
				require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have)
			}
			return err
		})
	}
}

// watchedFile calls begun at its first write.
type watchedFile struct {
	bytes.Buffer
	begun func()
}

func (f *watchedFile) Write(p []byte) (int, error) {
	if f.Len() == 0 {
		f.begun()
	}
	return f.Buffer.Write(p)
}

// purgeInLastShard returns two steps: an account there is deleted, and the only consumer acks that.
func (w *world) purgeInLastShard() (purge, ack func()) {
	w.converge()
	f, last := w.follower("only"), w.node.Shards()-1
	f.catchUp()
	i := slices.IndexFunc(w.repos(), func(r sim.Repo) bool { return w.node.cluster.ShardOf(r.DID()) == last })
	return func() {
			require.NoError(w.t, w.net.Inject(sim.Fault{Kind: "delete", Repo: fmt.Sprint(i)}))
			w.eventually(func() error { return unless(len(w.erasuresIn(last)) > 0, "it has not been purged") })
		}, func() {
			at := w.erasuresIn(last)[0].Purge
			w.eventually(func() error {
				f.catchUp()
				acked, err := backupLeaders{w.node}.Acked(w.t.Context(), last)
				return errors.Join(err, unless(acked >= at, "the ack has not arrived"))
			})
		}
}

func (w *world) erasuresIn(shard int) []store.Erasure {
	all, err := w.node.local(shard).Erasures(math.MaxUint64, 1)
	require.NoError(w.t, err)
	return all
}

// Each ack has a grace, so a backup that waited for later ones too would wait in every shard.
func TestABackupWaitsOnlyForThePurgesThatWereAckedBeforeIt(t *testing.T) {
	for _, before := range []string{"neither", "the purge", "both"} {
		t.Run(before, func(t *testing.T) {
			w := newWorld(t, small(28, 12), quiet, func(c *Config) {
				if c.Shards, c.LogLimits.Grace = 2, time.Hour; before == "both" {
					c.LogLimits.Grace = 3 * time.Second
				}
			})
			purge, ack := w.purgeInLastShard()
			file := &watchedFile{begun: func() {}}
			switch before {
			case "neither":
				file.begun = func() { purge(); ack() }
			case "the purge":
				purge()
				file.begun = ack
			case "both":
				purge()
				ack()
			}
			ctx, cancel := context.WithTimeout(t.Context(), testenv.Patience)
			defer cancel()
			require.NoError(t, w.node.Backups().Write(ctx, file, nil))
			require.Equal(t, before == "both", len(w.erasuresIn(1)) == 0)
		})
	}
}

// This leader has only just seen the ack, as one does that has taken the shard over.
func TestANewLeaderDoesNotBeginABackupsGraceAnew(t *testing.T) {
	w := newWorld(t, small(28, 12), quiet, func(c *Config) { c.Shards, c.LogLimits.Grace = 2, time.Hour })
	purge, ack := w.purgeInLastShard()
	purge()
	ack()
	await := func(patience, ago time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return backupLeaders{w.node}.AwaitErasure(ctx, 1, math.MaxUint64, time.Now().Add(-ago))
	}
	require.Error(t, await(200*time.Millisecond, time.Minute))
	require.NoError(t, await(testenv.Patience, time.Hour))
	require.Empty(t, w.erasuresIn(1))
}
