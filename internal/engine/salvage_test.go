package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/backup"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/replica"
)

// salvageDespite flips a bit in the block that a seek of each key reads, and makes a salvage.
// The node's disk is full, so that its shards take no write, like those without a majority.
// Chance decides whether the first shard's last block runs on into the second shard's acks or stages, so spilt tells.
func (w *world) salvageDespite(keys ...string) (file []byte, loss backup.Loss, spilt bool) {
	disk := &nearlyFull{FS: vfs.Default}
	defer disk.full.Store(false)
	startFull := func() {
		require.NoError(w.t, w.node.Close())
		disk.full.Store(true)
		w.start(func(c *Config) { c.FS = disk })
		w.eventually(func() error {
			busy := func(s replica.Status) bool { return !s.Leading || s.Applied < s.Last.Index }
			_, err := w.node.cluster.FurthestReplicas(w.t.Context())
			return errors.Join(err, unless(!slices.ContainsFunc(w.node.cluster.Replicas().Statuses(), busy), "a log is not yet applied"))
		})
	}
	startFull() // This applies the end of each log, which could otherwise replace a damaged header.
	require.NoError(w.t, w.node.stopWork())
	w.node.close = sync.OnceValue(w.node.db.Close)
	disk.full.Store(false)
	w.eventually(func() error { return w.node.db.Compact(w.t.Context(), []byte{0}, []byte{0xff, 0xff, 0xff}, false) })
	startFull()
	levels, err := w.node.db.SSTables()
	require.NoError(w.t, err)
	tables := levels[len(levels)-1]
	for _, key := range keys {
		second := key[:1] + "\x01A"
		at := slices.IndexFunc(tables, func(t pebble.SSTableInfo) bool { return string(t.Largest.UserKey) >= key })
		unreadable := spoilBlock(w.t, filepath.Join(w.cfg.Dir, "data", tables[at].BackingSSTNum.String()+".sst"), key)
		spilt = spilt || string(tables[at].Smallest.UserKey) < second && second <= string(tables[at].Largest.UserKey) && unreadable(second)
	}
	w.node.cache.Empty()
	var out bytes.Buffer
	require.NoError(w.t, w.node.Backups().Salvage(w.t.Context(), &out))
	info, err := backup.Verify(bytes.NewReader(out.Bytes()))
	require.NoError(w.t, err)
	return out.Bytes(), info.Loss, spilt
}

func (w *world) middleKey(from, to string) string {
	it, err := w.node.db.NewIter(&pebble.IterOptions{LowerBound: []byte(from), UpperBound: []byte(to)})
	require.NoError(w.t, err)
	var keys []string
	for ok := it.First(); ok; ok = it.Next() {
		keys = append(keys, string(it.Key()))
	}
	require.NoError(w.t, it.Close())
	return keys[len(keys)/2]
}

func spoilBlock(t *testing.T, path, key string) (unreadable func(key string) bool) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	open := func(data []byte) *sstable.Reader {
		table, err := sstable.NewMemReader(data, sstable.ReaderOptions{Merger: &pebble.Merger{Name: "atmirror.sum"}})
		require.NoError(t, err)
		t.Cleanup(func() { table.Close() })
		return table
	}
	fails := func(data []byte, key string) bool {
		it, err := open(data).NewIter(sstable.NoTransforms, nil, nil, sstable.DebugHandlesBlobContext)
		require.NoError(t, err)
		defer it.Close()
		return it.SeekGE([]byte(key), 0) == nil && it.Error() != nil
	}
	layout, err := open(data).Layout()
	require.NoError(t, err)
	for _, block := range layout.Data {
		spoilt := bytes.Clone(data)
		if spoilt[block.Offset] ^= 1; fails(spoilt, key) {
			flipInPlace(t, path, func(int) int { return int(block.Offset) })
			return func(key string) bool { return fails(spoilt, key) }
		}
	}
	t.Fatalf("no block has %q", key)
	return nil
}

// countsAddUp compares the app's counters, and the headers' count of records, with the repos that are loaded.
func (w *world) countsAddUp() error {
	header, err := w.node.local(0).Header()
	require.NoError(w.t, err)
	want, records := map[string]int64{}, int64(0)
	for _, repo := range w.repos() {
		if state := w.storedState(repo.DID()); state.Loaded() {
			for path := range truth(w.t, repo, state.Rev) {
				if collection, _ := atp.SplitPath(path); !state.Damaged || state.HasSeen(header.LastApp) { // A hidden repo is not repaired.
					want[collection]++
				}
				records++
			}
		}
	}
	counters, _, err := w.node.Reader("ledger").Counters(w.t.Context(), query.Range{})
	have := map[string]int64{}
	for _, c := range counters {
		have[string(c.Key)] = c.Value
	}
	progress, progressErr := w.node.Progress(w.t.Context())
	return errors.Join(err, progressErr, unless(maps.Equal(have, want) && progress.Records == records, "counted %v and %d, want %v", have, progress.Records, want))
}

func TestASalvageOutlastsDamageOutsideRecords(t *testing.T) {
	const repos, firstStages, latestRecords = 600, "\x40\x00", "\x00\x00l"
	for name, c := range map[string]struct {
		keys []string // in the first shard
		lost func(backup.Loss) bool
	}{
		"states": {[]string{"\x00\x00sdid:plc:j", "\x00\x00sdid:plc:zk"}, func(l backup.Loss) bool {
			return l.Holes == 2 && l.Forgotten > 0 && l.Forgotten < repos/3 && len(l.Apps) == 1 && len(l.Logs) == 1 && !l.Exclusions
		}},
		"states and exclusions": {[]string{"\x00\x00O", "\x00\x00sdid:plc:m"}, func(l backup.Loss) bool { return l.Exclusions }},
		"states and names":      {[]string{"\x00\x00n\x00\x00\x00\x40", "\x00\x00sdid:plc:m"}, func(l backup.Loss) bool { return l.Holes == 1 }},
		"header":                {[]string{"\x00\x00e"}, func(l backup.Loss) bool { return l.Forgotten > repos/3 }},
		"latest records":        {[]string{latestRecords}, func(l backup.Loss) bool { return l.Repos > 0 }},
		"apps' rows":            {[]string{firstStages}, func(l backup.Loss) bool { return len(l.Warnings()) == 1 && len(l.Apps) == 1 }},
		"change log":            {nil, func(l backup.Loss) bool { return len(l.Warnings()) == 1 && len(l.Logs) == 1 }},
	} {
		runHeavy(t, name, func(t *testing.T) {
			network := sized(27, repos, 10)
			network.Repos.Active, network.Repos.BigRecords, network.Traffic = 100, 3000, traffic(2000, time.Second/4)
			w := newWorld(t, network, func(c *Config) { c.Shards = 2 }, quiet)
			w.converge()
			loaded := time.Now()
			require.NoError(t, w.net.Play(t.Context()))
			w.converge()
			w.follower("reader").catchUp()
			var list query.Exclusions
			for i, repo := range w.repos()[repos/2:] {
				names := []*[]string{&list.Erased, &list.Untracked, &list.Blocked}[i%3]
				*names = append(*names, repo.DID())
			}
			require.NoError(t, w.node.Exclude(t.Context(), list))
			if c.keys == nil { // The log's first block has the replica's own rows too.
				c.keys = []string{string(binary.BigEndian.AppendUint64([]byte("\x00\x00C"), changelog.PositionAt(loaded)))}
			} else if c.keys[0] == latestRecords { // Their first block has the header too.
				c.keys = []string{w.middleKey(latestRecords, "\x00\x00m")}
			}
			file, loss, spilt := w.salvageDespite(c.keys...)
			if spilt {
				both := &loss.Logs
				if c.keys[0] == firstStages {
					both = &loss.Apps
				}
				require.Equal(t, []int{0, 1}, *both)
				*both = (*both)[:1]
			}
			require.True(t, c.lost(loss), "%+v", loss)

			restored := Config{Dir: t.TempDir(), CacheBytes: w.cfg.CacheBytes, Logger: w.cfg.Logger, Restore: bytes.NewReader(file)}
			if loss.Exclusions {
				require.ErrorIs(t, Restore(t.Context(), restored), backup.ErrNeedsExclusions)
				restored.Restore, restored.Exclusions = bytes.NewReader(file), list
			}
			require.NoError(t, Restore(t.Context(), restored))
			w.start(scrubbing, func(c *Config) { c.Dir = restored.Dir })
			w.converge(w.repos()[:repos/2]...)
			for _, repo := range w.repos()[:repos/2] {
				w.eventually(func() error {
					have, err := w.exported(repo.DID())
					if err == nil {
						require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have)
					}
					return err
				})
			}
			for status, dids := range map[string][]string{"erased": list.Erased, "untracked": list.Untracked, "blocked": list.Blocked} {
				for _, did := range dids {
					w.eventually(func() error {
						state := w.storedState(did)
						require.Equal(t, status, state.Status, did)
						return unless(status == "blocked" || !state.Loaded(), "%s has not been purged", did)
					})
				}
			}
			w.eventually(w.countsAddUp)
			require.NoError(t, w.node.ResumeConsumer(t.Context(), "reader"))
			consumers, err := w.node.local(1).Consumers()
			require.NoError(t, err)
			_, err = w.node.OpenConsumer(t.Context(), 0, changelog.Opening{Name: "reader", Spec: consumers[0].Spec})
			if len(loss.Logs) == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, changelog.ErrLapsed)
			}
			require.NoError(t, w.node.DropConsumer(t.Context(), "reader"))
			anew := w.follower("reader")
			require.NoError(t, anew.readUntil(func() bool { return anew.has(w.repos()[:repos/2]...) }))
		})
	}
}
