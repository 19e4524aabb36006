package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/backup/archive"
	"github.com/larkfeed/atmirror/internal/bucket"
	"github.com/larkfeed/atmirror/internal/bucket/membucket"
	members "github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/engine"
	"github.com/larkfeed/atmirror/internal/memdisk"
	"github.com/larkfeed/atmirror/internal/memnet"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/syncx"
	"github.com/larkfeed/atmirror/sim"
)

const folder = "s3://backups/mirror"

// archived is some nodes, their world and a bucket.
type archived struct {
	t       *testing.T
	ctx     context.Context
	net     *memnet.Network
	world   *sim.Network
	bucket  *membucket.Bucket
	cfg     engine.Config
	nodes   []*engine.Node // those that run
	sockets map[*engine.Node]*memnet.Process
	size    int             // of the next cluster
	configs []engine.Config // by machine
}

// hoard keeps each repo's DID in plain text, and counts the records.
func hoard(_ context.Context, c *app.Change, b *app.Batch) error {
	for op := range c.Ops {
		b.Add([]byte("records"), int64(min(len(op.Record), 1)-min(len(op.Old), 1)))
		b.Append([]byte("hoard " + c.DID))
	}
	return nil
}

var backupStories = []func(*archived){scheduleAndErasure, deadStore, interruptedBackups, damageAndSalvage, lostOrders}

func TestBackupsInABucket(t *testing.T) { playSeeds(t, "TestBackupsChild", len(backupStories)) }

func TestBackupsChild(t *testing.T) { withBucket(t, backupStories[*from%uint64(len(backupStories))]) }

func withBucket(t *testing.T, story func(*archived)) {
	inBubble(t, func(ctx context.Context, t *testing.T) {
		a := &archived{t: t, ctx: ctx, size: 3, net: memnet.New(memnet.Config{Seed: *from}), bucket: new(membucket.Bucket), sockets: map[*engine.Node]*memnet.Process{}}
		servers := a.net.Process(worldMachine)
		defer servers.End()
		var err error
		a.world, err = sim.Start(ctx, sim.Config{Seed: *from, Listen: servers.Listen, Repos: sim.ReposConfig{Count: 16, MedianRecords: 20, MaxRecords: 20, Active: 16}})
		require.NoError(t, err)
		defer a.world.Close()
		a.cfg = engine.Config{
			Dir: "/data", Relays: a.world.RelayURLs(), PLC: a.world.DirectoryURL(), AllowNet: []netip.Prefix{netip.MustParsePrefix(a.world.AllowNet())},
			Shards: 4, CacheBytes: 1 << 20, IdentityCacheBytes: 1 << 20, Secret: "a secret for tests only",
			Apps: []app.Config{{Name: "hoard", Version: 1, App: app.Func(hoard)}}, Backups: backup.Schedule{Open: a.bucket.Open},
			Logger: slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelError})),
		}
		defer a.killAll()
		story(a)
	})
}

// found starts a cluster on new machines. If that is by a restore, it returns the revisions that the backup had.
func (a *archived) found(restoreFrom string) (revs map[string]atp.Rev) {
	var wg sync.WaitGroup
	first := len(a.configs)
	a.nodes = make([]*engine.Node, a.size)
	processes := make([]*memnet.Process, a.size)
	for i := range a.nodes {
		cfg := a.cfg
		processes[i] = a.net.Process(first + i)
		cfg.FS, cfg.Net, cfg.PeerListen = memdisk.New(), processes[i], peerAddress(first+i)
		for other := range a.size {
			cfg.Join = append(cfg.Join, peerAddress(first+other))
		}
		if cfg.RestoreFrom, cfg.DemandsExclusions = restoreFrom, cfg.Backups.To != ""; restoreFrom != "" && i == 2 {
			require.NoError(a.t, engine.Restore(a.ctx, cfg))
			revs = a.revsOn(cfg)
		}
		a.configs = append(a.configs, cfg)
		wg.Go(func() {
			var err error
			if a.nodes[i], err = engine.Start(a.ctx, cfg); err != nil {
				a.t.Error(err)
			}
		})
	}
	wg.Wait()
	for i, n := range a.nodes {
		a.sockets[n] = processes[i]
	}
	if restoreFrom != "" && a.cfg.Backups.To != "" {
		a.within(time.Minute, "the verdict on the folder", func() bool {
			inCharge := a.status().InCharge
			time.Sleep(time.Second)
			return inCharge && a.status().ListError != archive.ErrUndecided.Error()
		})
	}
	return revs
}

// revsOn also checks the records against their roots.
func (a *archived) revsOn(cfg engine.Config) map[string]atp.Rev {
	db, err := pebbledb.Open(pebbledb.Options{Dir: "/data/data", FS: cfg.FS, Cache: pebbledb.NewCache(cfg.CacheBytes), Logger: cfg.Logger})
	require.NoError(a.t, err)
	defer db.Close()
	revs := map[string]atp.Rev{}
	for shard := range cfg.Shards {
		v := store.View{Shard: store.Shard(shard), Reader: db}
		require.NoError(a.t, v.States("", func(did string, s *actor.State) bool {
			for _, err := range v.Checked(s) {
				assert.True(a.t, err == nil || !s.Loaded(), err)
			}
			revs[did] = s.Rev
			return true
		}))
	}
	return revs
}

func (a *archived) kill(n *engine.Node) {
	a.sockets[n].End()
	require.NoError(a.t, errors.Join(n.Cluster().Abort(), n.Close()))
	delete(a.sockets, n)
	a.nodes = slices.DeleteFunc(a.nodes, func(other *engine.Node) bool { return other == n })
}

func (a *archived) killAll() {
	for n := range a.sockets {
		a.kill(n)
	}
}

func (a *archived) within(patience time.Duration, what string, holds func() bool) {
	a.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(200 * time.Millisecond) {
		require.True(a.t, time.Now().Before(deadline), "%s took over %s", what, patience)
	}
}

// commit changes the repos from one on, and returns all revisions once the mirror has them.
func (a *archived) commit(first int, patience time.Duration) map[string]atp.Rev {
	a.t.Helper()
	revs := map[string]atp.Rev{}
	for i := range a.world.NumRepos() {
		if i >= first {
			require.NoError(a.t, a.world.Inject(sim.Fault{Kind: "commits", Repo: strconv.Itoa(i)}))
		}
	}
	time.Sleep(time.Second)
	for i := range a.world.NumRepos() {
		repo := a.world.Repo(i)
		revs[repo.DID()] = atp.Rev(repo.State().Rev)
		a.within(patience, "a commit", func() bool {
			info, _ := a.nodes[0].Repo(a.ctx, repo.DID())
			return i < first || info.Rev == revs[repo.DID()]
		})
	}
	return revs
}

func (a *archived) awaitBalance() (s members.Status) {
	a.t.Helper()
	a.within(15*time.Minute, "the balance", func() bool {
		time.Sleep(2 * time.Second)
		s, _ = a.nodes[0].Cluster().Status(a.ctx)
		return s.Balanced
	})
	return s
}

func (a *archived) status() backup.Status {
	for _, n := range a.nodes {
		if s := n.Backups().Status(); s.InCharge {
			return *s
		}
	}
	return backup.Status{}
}

// awaitScheduled returns the address of a backup that begins after the call.
func (a *archived) awaitScheduled() string {
	a.t.Helper()
	now := archive.IDAt(time.Now())
	a.within(3*a.cfg.Backups.Every, "a backup", func() bool { return a.status().Newest > now })
	return (&archive.Archive{Address: folder}).AddressOf(a.status().Newest)
}

func (a *archived) save() backup.Saved {
	a.t.Helper()
	saved, err := a.nodes[0].Backups().Save(a.ctx, folder, false)
	require.NoError(a.t, err)
	return saved
}

func (a *archived) keys(prefix string) []string {
	keys, err := bucket.Keys(a.ctx, a.bucket, prefix)
	require.NoError(a.t, err)
	return keys
}

func (a *archived) object(key string) (data []byte) {
	if body, err := a.bucket.Get(a.ctx, key, 0); err == nil { // A sweep may be running.
		data, _ = io.ReadAll(body)
	}
	return data
}

func (a *archived) holds(text string) bool {
	return slices.ContainsFunc(a.keys(""), func(key string) bool { return bytes.Contains(a.object(key), []byte(text)) })
}

func (a *archived) verify(address string) error {
	stored, err := backup.OpenStored(a.ctx, a.bucket.Open, address)
	if err != nil {
		return err
	}
	return stored.Verify(a.ctx)
}

// restoreAlone is for restores that are to fail.
func (a *archived) restoreAlone(demandsExclusions bool) error {
	cfg := a.cfg
	cfg.FS, cfg.RestoreFrom, cfg.DemandsExclusions = memdisk.New(), folder, demandsExclusions
	return engine.Restore(a.ctx, cfg)
}

func (a *archived) exclusions() query.Exclusions {
	page, err := a.nodes[0].Exclusions(a.ctx, "", 100)
	require.NoError(a.t, err)
	return page.Exclusions
}

func (a *archived) did(i int) []string { return []string{a.world.Repo(i).DID()} }

func scheduleAndErasure(a *archived) {
	t := a.t
	a.cfg.Backups.To, a.cfg.Backups.Every, a.cfg.Backups.Keep = folder, 10*time.Second, 50*time.Second
	a.found("")
	a.commit(0, time.Minute)
	a.awaitScheduled()
	want := a.commit(0, time.Minute)
	before := a.awaitScheduled()

	// The cluster dies as soon as it has taken the orders, and its successor before it has a backup of its own.
	list := query.Exclusions{Erased: a.did(0), Untracked: a.did(1), Blocked: a.did(2), BlockedHosts: []string{"https://spam.example"}}
	require.NoError(t, a.nodes[1].Exclude(a.ctx, list))
	a.killAll()
	a.bucket.Before(func(_ context.Context, verb, key string) error {
		return pick(verb == "Put" && strings.HasPrefix(key, "backups/"), errors.New("not now"), nil)
	})
	require.Equal(t, want, a.found(before))
	require.Equal(t, list, a.exclusions())
	time.Sleep(5 * time.Second)
	require.NoError(t, errors.Join(a.nodes[0].Unhide(a.ctx, list.Blocked), a.nodes[0].Hide(a.ctx, a.did(3))))
	list.Blocked = a.did(3)
	replaced := a.nodes[0]
	a.found(before)
	require.NoError(t, a.nodes[1].Backups().TakeOver(a.ctx, folder))
	require.Equal(t, list, a.exclusions())
	require.NoError(t, a.nodes[0].Hide(a.ctx, a.did(3)))
	require.ErrorContains(t, replaced.Hide(a.ctx, a.did(4)), "taken over")
	for n := range a.sockets {
		if !slices.Contains(a.nodes, n) {
			a.kill(n)
		}
	}
	a.bucket.Before(nil)

	a.awaitScheduled()
	gone := a.did(5)[0]
	require.NoError(t, a.nodes[0].Erase(a.ctx, a.did(5)))
	a.within(time.Minute, "the erasure", func() bool { report, _ := a.nodes[0].Erasures().Report(a.ctx, gone); return report.Nodes != nil })
	promised := a.nodes[0].Backups().RemainsOf(a.ctx, gone)
	require.True(t, a.holds("hoard "+gone) && !promised.Gone)
	a.within(time.Until(promised.Until)+2*time.Second, "leaving the backups", func() bool { return a.nodes[1].Backups().RemainsOf(a.ctx, gone).Gone })
	require.True(t, !a.holds("hoard "+gone) && a.holds("hoard "+a.did(6)[0]))
	a.killAll()
	kept := a.keys("backups/")
	require.True(t, len(kept) == 5 || len(kept) == 6, kept)
	for _, key := range kept {
		require.NoError(t, a.verify(folder+"/"+key))
	}

	// The mirror may have gone on with another folder.
	time.Sleep(2 * time.Hour)
	a.ctx = t.Context()
	require.ErrorContains(t, a.restoreAlone(true), "last confirmed")
}

func deadStore(a *archived) {
	t := a.t
	a.cfg.Backups.To, a.cfg.Backups.Every = folder, 10*time.Second
	a.found("")
	want := a.commit(0, time.Minute)
	before := a.awaitScheduled()
	// It dies in the middle of a backup.
	var dead atomic.Bool
	a.bucket.Before(func(ctx context.Context, verb, key string) error {
		if !dead.CompareAndSwap(false, verb == "Put" && strings.HasPrefix(key, "shards/")) || dead.Load() {
			syncx.Sleep(ctx, 8*time.Second)
			return errors.New("no answer")
		}
		return nil
	})
	a.within(time.Minute, "the next backup", dead.Load)
	require.ErrorIs(t, a.nodes[0].Erase(a.ctx, a.did(0)), backup.ErrNotListed)
	require.Equal(t, a.did(0), a.exclusions().Erased)
	a.within(5*time.Minute, "the alarm", func() bool {
		a.commit(12, 0)
		time.Sleep(3 * time.Second)
		s := a.status()
		return s.Error != "" && s.ListError != "" && s.AgeSeconds > 2*s.EverySeconds
	})
	a.bucket.Before(nil)
	a.within(time.Minute, "the recovery", func() bool {
		s := a.status()
		return s.InCharge && s.Error+s.ListError == "" && s.AgeSeconds < s.EverySeconds
	})
	a.bucket.Before(func(_ context.Context, _, key string) error { return pick(key == "shards/", errors.New("denied"), nil) })
	a.awaitScheduled()
	require.Equal(t, "denied", a.status().SweepError)
	a.killAll()
	require.Equal(t, want, a.found(before))
	require.Equal(t, a.did(0), a.exclusions().Erased)
}

func interruptedBackups(a *archived) {
	t := a.t
	a.found("")
	want := a.commit(0, time.Minute)
	var inCharge, other *engine.Node
	slow := 0
	a.awaitBalance()
	for _, n := range a.nodes {
		for shard := range a.cfg.Shards {
			if leads := n.Cluster().Replicas().Lead(uint16(shard)) != nil; leads && shard == 0 {
				inCharge = n
			} else if leads && n != inCharge {
				other, slow = n, shard
			}
		}
	}
	var begun atomic.Int64
	a.bucket.Before(func(ctx context.Context, verb, key string) error {
		if verb == "Put" && strings.Contains(key, "/small") {
			begun.Add(1)
		} else if verb == "Put" && strings.HasPrefix(key, fmt.Sprintf("shards/%04d/", slow)) {
			syncx.Sleep(ctx, 15*time.Second)
		}
		return nil
	})
	finished := make(chan error)
	save := func() { _, err := other.Backups().Save(a.ctx, folder, false); finished <- err }
	go save()
	time.Sleep(5 * time.Second)
	a.kill(inCharge)
	require.ErrorContains(t, a.verify(folder), "no finished backup")
	require.NoError(t, <-finished)
	require.EqualValues(t, a.cfg.Shards, begun.Load(), "no shard is uploaded twice")

	a.commit(0, time.Minute)
	go save()
	time.Sleep(5 * time.Second)
	a.killAll()
	require.Error(t, <-finished)
	a.bucket.Before(nil)
	require.ErrorContains(t, a.restoreAlone(true), "--no-exclusions", "without a schedule there is no list")
	require.Equal(t, want, a.found(folder))
	require.Equal(t, a.cfg.Shards, a.save().WholeShards)
	require.Len(t, a.keys("shards/"), 2*3*a.cfg.Shards, "the killed backup's parts are gone")

	a.killAll()
	a.found("")
	_, err := a.nodes[0].Backups().Save(a.ctx, folder, false)
	require.ErrorContains(t, err, "another mirror")
}

func damageAndSalvage(a *archived) {
	t := a.t
	a.found("")
	a.commit(0, time.Minute)
	a.save()
	flip := func(key string) {
		data := a.object(key)
		data[len(data)/2] ^= 1
		require.NoError(t, a.bucket.Put(a.ctx, key, bytes.NewReader(data)))
	}
	large := a.keys("shards/0000/")[1]
	flip(large)
	require.ErrorContains(t, a.verify(folder), "damaged")
	require.ErrorContains(t, a.restoreAlone(false), "damaged")
	flip(large)

	flip(a.keys("shards/0001/")[2]) // its small rows
	require.NoError(t, a.bucket.Delete(a.ctx, a.keys("shards/0002/")[1]))
	require.ErrorContains(t, a.restoreAlone(false), "shard 2: the backup is damaged")
	a.commit(0, time.Minute)
	require.Equal(t, 2, a.save().WholeShards)
	require.NoError(t, a.verify(folder))

	want := a.commit(0, time.Minute)
	time.Sleep(time.Second)
	a.kill(a.nodes[0])
	a.kill(a.nodes[0])
	var salvage bytes.Buffer
	require.NoError(t, a.nodes[0].Backups().Salvage(a.ctx, &salvage))
	for _, wanted := range []int{a.cfg.Shards, 0} { // The second time it adds nothing.
		_, taken, loss, err := backup.StoreSalvage(a.ctx, &archive.Archive{Bucket: a.bucket, Address: folder}, bytes.NewReader(salvage.Bytes()))
		require.NoError(t, err)
		require.True(t, len(taken) == wanted && loss.Warnings() == nil)
	}
	a.killAll()
	require.Equal(t, want, a.found(folder))
}

func lostOrders(a *archived) {
	t, second := a.t, new(membucket.Bucket)
	a.cfg.Backups.To, a.cfg.Backups.Every = folder, time.Hour
	a.cfg.Backups.Open = func(_ context.Context, address string) (bucket.Bucket, error) {
		return pick(address == folder, a.bucket, second), nil
	}
	a.found("")
	a.commit(0, time.Minute)
	a.save()
	var oldDisks []*memdisk.Disk
	for _, cfg := range a.configs {
		oldDisks = append(oldDisks, cfg.FS.(*memdisk.Disk).CrashClone(vfs.CrashCloneCfg{}))
	}
	list := query.Exclusions{Erased: a.did(0), Blocked: a.did(1), BlockedHosts: []string{"https://spam.example"}}
	require.NoError(t, errors.Join(a.nodes[0].Exclude(a.ctx, list), a.nodes[0].Hide(a.ctx, a.did(2)), a.nodes[0].Unhide(a.ctx, a.did(2))))
	for i, disk := range oldDisks {
		a.configs[i].FS = disk
	}
	a.restartAll()
	time.Sleep(20 * time.Second)
	require.Equal(t, list, a.exclusions())

	// The backup is restored twice, with another folder for the schedule.
	a.killAll()
	a.cfg.Backups.To = folder + "-2"
	a.found(folder)
	list.Untracked = a.did(3)
	require.NoError(t, a.nodes[0].Untrack(a.ctx, list.Untracked))
	a.killAll()
	a.found(folder)
	require.Equal(t, list, a.exclusions())
	require.NoError(t, a.nodes[0].Hide(a.ctx, a.did(4)))
}
