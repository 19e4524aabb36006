package engine

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/verify"
	"github.com/larkfeed/atmirror/internal/verify/verifytest"
	"github.com/larkfeed/atmirror/internal/version"
	"github.com/larkfeed/atmirror/sim"
)

func quiet(c *Config) { c.Logger = slog.New(slog.DiscardHandler) }

func scrubbing(c *Config) { c.ScrubEvery = 100 * time.Millisecond }

func sized(seed uint64, repos, records int) sim.Config {
	return sim.Config{Seed: seed, Repos: sim.ReposConfig{Count: repos, MedianRecords: records, MaxRecords: records, Active: min(repos, 4), ActiveRecords: records}}
}

// trio grows the world to three nodes, each with every shard.
func (w *world) trio(configure ...func(*Config)) []*world { return w.grow(3, configure...) }

func (w *world) grow(size int, configure ...func(*Config)) []*world {
	var addrs []string
	for port := testenv.FreePorts(w.t, size); len(addrs) < size; port++ {
		addrs = append(addrs, fmt.Sprint("127.0.0.1:", port))
	}
	nodes := []*world{w}
	for len(nodes) < size {
		nodes = append(nodes, &world{t: w.t, net: w.net, cfg: w.cfg})
	}
	for i, node := range nodes {
		node.start(func(c *Config) {
			if c.PeerListen, c.Join, c.Secret = addrs[i], addrs[:1], "a secret for a few nodes"; i > 0 {
				c.Dir = w.t.TempDir()
			}
			for _, fn := range configure {
				fn(c)
			}
		})
	}
	for _, node := range nodes[1:] {
		w.t.Cleanup(func() { require.NoError(w.t, node.node.Close()) })
	}
	w.awaitBalance()
	return nodes
}

func (w *world) awaitBalance() {
	w.eventually(func() error {
		status, err := w.node.Cluster().Status(w.t.Context())
		if err == nil && !status.Balanced {
			err = fmt.Errorf("not balanced: %v", status.Problems)
		}
		return err
	})
}

// onDisk shows fn this node's own replica of a repo's shard, once that is up to date.
func (w *world) onDisk(did string, fn func(store.View) error) {
	w.t.Helper()
	w.eventually(func() error { return w.node.scrub.Confirmed(w.t.Context(), w.node.cluster.ShardOf(did), fn) })
}

func (w *world) entries(did string) (entries []atp.Entry) {
	w.onDisk(did, func(v store.View) error {
		s, err := v.State(did)
		entries = nil
		for e, err := range v.Records(s.Copy, "", "", false) {
			require.NoError(w.t, err)
			entries = append(entries, e)
		}
		return err
	})
	return entries
}

// falsify writes a row behind the log's back. Without a record, it hides the path.
func (w *world) falsify(did, path string, record atp.Record) {
	op := atp.Op{Action: atp.Update, Path: path, CID: atp.SumCID(atp.CodecCBOR, record), Record: record}
	if record == nil {
		op.Action = atp.Delete
	}
	w.onDisk(did, func(v store.View) error {
		s, err := v.State(did)
		held, _ := v.Record(s.Copy, path, nil)
		op.FirstSeen = held.FirstSeen
		writes := v.Shard.NewWrites()
		writes.PutOp(s.Copy, op)
		batch := w.node.db.NewBatch()
		return errors.Join(err, batch.SetRepr(writes.Repr()), batch.Commit(pebble.NoSync))
	})
}

var falsehood = verifytest.Encode(map[string]any{"text": "never written"})

// flip stops the node and changes a byte in the middle of its largest data file of a kind.
func (w *world) flip(suffix string) { w.flipAt(suffix, 4) }

// flipAt is flip so many eighths into the file, whose name it returns.
func (w *world) flipAt(suffix string, eighths int) (name string) {
	w.t.Helper()
	// A merge after the compaction could leave a file that the node has no use for, and so never reads.
	require.NoError(w.t, w.node.stopWork())
	w.node.close = sync.OnceValue(w.node.db.Close)
	require.NoError(w.t, w.node.db.Compact(w.t.Context(), []byte{0}, []byte{0xff, 0xff, 0xff}, false))
	files, err := filepath.Glob(filepath.Join(w.cfg.Dir, "data", "*"+suffix))
	if require.NoError(w.t, err); suffix == ".blob" {
		files = w.oldPackFiles()
	} else if suffix == ofLayers {
		files = w.layerTables()
	} else if suffix == ofPacks {
		return w.flipPack(eighths)
	}
	require.NoError(w.t, w.node.Close())
	var largest []byte
	for _, file := range files {
		data, err := os.ReadFile(file)
		if errors.Is(err, os.ErrNotExist) {
			continue // It was obsolete.
		} else if require.NoError(w.t, err); len(data) > len(largest) {
			largest, name = data, file
		}
	}
	largest[len(largest)*eighths/8] ^= 0x10
	require.NoError(w.t, os.WriteFile(name, largest, 0o600))
	return name
}

// flipPack counts only the bytes that rows name. A file may also have garbage, which nothing reads.
func (w *world) flipPack(eighths int) (name string) {
	refs, sizes, largest := map[bulk.File][]bulk.Ref{}, map[bulk.File]int{}, bulk.File(0)
	it, err := w.node.db.NewIter(nil)
	require.NoError(w.t, err)
	for ok := it.First(); ok; ok = it.Next() {
		stream, _ := bulk.StreamOf(it.Key())
		if r, is := bulk.RefOf(it.Key(), it.Value()); is && stream.Kind == bulk.Packs {
			refs[r.File] = append(refs[r.File], r)
			if sizes[r.File] += int(r.Len); sizes[r.File] > sizes[largest] {
				largest, name = r.File, filepath.Join(w.cfg.Dir, "data", fmt.Sprintf("%06d-%d%s", r.File, stream.Shard, ofPacks))
			}
		}
	}
	require.NoError(w.t, errors.Join(it.Close(), w.node.Close()))
	inOrder := slices.SortedFunc(slices.Values(refs[largest]), func(a, b bulk.Ref) int { return cmp.Compare(a.Offset, b.Offset) })
	left := sizes[largest] * eighths / 8
	for ; left >= int(inOrder[0].Len); inOrder = inOrder[1:] {
		left -= int(inOrder[0].Len)
	}
	flipInPlace(w.t, name, func(int) int { return int(inOrder[0].Offset) + left })
	return name
}

// ofLayers stands for a suffix, and picks the tables of stages and merged layers.
const ofLayers, ofPacks, ofPages = "layers", ".packs", ".stages"

func (w *world) layerTables() (files []string) {
	levels, err := w.node.db.SSTables(pebble.WithKeyRangeFilter([]byte{0x40}, []byte{0xc0}))
	require.NoError(w.t, err)
	for _, table := range slices.Concat(levels...) {
		files = append(files, filepath.Join(w.cfg.Dir, "data", table.BackingSSTNum.String()+".sst"))
	}
	return files
}

// oldPackFiles are the blob files with the packs of version 7. Those of stages have keys after those of all shards.
func (w *world) oldPackFiles() (files []string) {
	levels, err := w.node.db.SSTables(pebble.WithKeyRangeFilter([]byte{0}, []byte{1}))
	require.NoError(w.t, err)
	for _, table := range slices.Concat(levels...) {
		for _, id := range table.GetBlobReferenceFiles() {
			files = append(files, filepath.Join(w.cfg.Dir, "data", fmt.Sprintf("%06d.blob", uint64(id))))
		}
	}
	return files
}

// exported returns the records of the node's export of a repo, if that verifies.
func (w *world) exported(did string) (map[string]string, error) {
	body, err := w.node.Export(w.t.Context(), did)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	x := verify.NewExport(verify.Spool{Dir: w.cfg.Dir})
	defer x.Close()
	root, err := x.Add(body)
	if err != nil {
		return nil, err
	}
	c, err := x.Commit(root)
	require.NoError(w.t, err)
	have := map[string]string{}
	require.NoError(w.t, x.Walk(c.Data, func(e atp.Entry) error {
		have[e.Path] = e.CID.String()
		return nil
	}), "an export that ended well does not verify")
	return have, nil
}

// sound waits until this node's own disk has every repo as its host does.
func (w *world) sound() {
	w.t.Helper()
	w.converge()
	for _, repo := range w.repos() {
		w.onDisk(repo.DID(), func(v store.View) error {
			s, err := v.State(repo.DID())
			if err == nil && s.Loaded() {
				err = v.Check(repo.DID(), &s, w.t.Context().Err)
			}
			if s.Damaged {
				return errors.New("still damaged: " + s.Problem)
			}
			return err
		})
	}
	w.converge()
	w.audit()
}

func (w *world) awaitRepo(did string, check func(query.RepoInfo) bool) (info query.RepoInfo) {
	w.t.Helper()
	w.eventually(func() (err error) {
		if info, err = w.node.Repo(w.t.Context(), did); err == nil && !check(info) {
			err = fmt.Errorf("the repo is %+v", info)
		}
		return err
	})
	return info
}

// awaitPass waits until all repos have been verified since now.
func (w *world) awaitPass() {
	w.t.Helper()
	now := time.Now()
	w.eventually(func() error {
		p, err := w.node.Progress(w.t.Context())
		if err == nil && !p.VerifiedAt.After(now) {
			err = fmt.Errorf("last verified at %v", p.VerifiedAt)
		}
		return err
	})
}

func TestScrubDatesEveryRepoAndHostAndResumes(t *testing.T) {
	w := newWorld(t, small(20, 30))
	w.converge()
	loaded := time.Now()
	w.start(scrubbing)
	w.awaitPass()
	w.start(func(c *Config) { c.ScrubEvery = 0 })
	for _, repo := range w.repos() {
		info, err := w.node.Repo(t.Context(), repo.DID())
		require.NoError(t, err)
		require.True(t, info.VerifiedAt.After(loaded))
		p, err := w.node.Progress(t.Context(), info.Host)
		require.NoError(t, err)
		require.True(t, p.Hosts[info.Host].VerifiedAt.After(loaded))
	}

	// A pass that was cut short goes on from where it was, although none is due.
	for s := range w.node.Shards() {
		w.eventually(func() error {
			p, err := w.node.local(s).Scrub()
			if p.Running {
				return errors.New("a pass is running")
			}
			return err
		})
	}
	p, err := w.node.local(0).Scrub()
	require.NoError(t, err)
	require.NoError(t, w.node.Close())
	db, err := pebbledb.Open(pebbledb.Options{Dir: filepath.Join(w.cfg.Dir, "data"), Logger: w.cfg.Logger, Cache: pebbledb.NewCache(1 << 20)})
	require.NoError(t, err)
	p.Running, p.Began, p.After = true, p.Began+1, "did:plc:h"
	require.NoError(t, errors.Join(store.Shard(0).SaveScrub(db, p), db.Flush(), db.Close()))
	w.start()
	w.eventually(func() error {
		now, err := w.node.local(0).Scrub()
		if now.Whole != p.Began {
			return fmt.Errorf("the scrub is at %+v", now)
		}
		return err
	})
	var rest int64
	for _, repo := range w.repos() {
		if _, records := repo.Base(); w.node.cluster.ShardOf(repo.DID()) == 0 && repo.DID() > p.After {
			rest += int64(records)
		}
	}
	require.Positive(t, rest)
	require.Equal(t, rest, w.node.Stats().Scrub.Records)
}

func TestRowsAreFoldedWhileCommitsGoOn(t *testing.T) {
	network := sized(21, 2, 2000)
	network.Repos.Active, network.Traffic = 1, traffic(600, 4*time.Second) // past the rows at which a busy repo is folded
	w := newWorld(t, network)
	w.converge()
	require.NoError(t, w.net.Play(t.Context()))
	w.eventually(func() error {
		if w.node.Stats().Scrub.Folds == 0 {
			return errors.New("no busy repo was folded")
		}
		return nil
	})
	w.sound()
	require.Zero(t, w.node.Stats().Parks)

	w.start(scrubbing)
	for _, repo := range w.repos() {
		w.onDisk(repo.DID(), func(v store.View) error {
			s, err := v.State(repo.DID())
			if s.Rows >= 16 {
				return fmt.Errorf("%d rows are left", s.Rows)
			}
			return err
		})
	}
	w.sound()
}

// The commits that arrive during the repair are undone on the export, and then
// reach the apps one by one.
func TestALoneNodeRepairsWrongRowsFromTheHost(t *testing.T) {
	network := sized(22, 4, 500)
	network.Hosts = []sim.HostGroup{{Count: 1}}
	w := newWorld(t, network, quiet)
	require.NoError(t, w.node.AddConsumer(t.Context(), "all", nil))
	w.converge()
	repo := w.net.Repo(0)
	did := repo.DID()
	w.falsify(did, "app.bsky.feed.post/never", falsehood)
	w.falsify(did, w.entries(did)[0].Path, nil)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "host-down", Host: "0", For: sim.Duration(2 * time.Second)}))
	w.start(scrubbing)
	w.awaitRepo(did, func(info query.RepoInfo) bool {
		return info.State == query.StateDamaged || w.node.Stats().Scrub.Marked > 0
	})
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "commits", Repo: "0", Count: 150, For: sim.Duration(300 * time.Millisecond)}))
	w.eventually(func() error {
		got, err := w.node.Records(t.Context(), []query.RecordRef{{DID: did, Path: "app.bsky.feed.post/never"}})
		if err != nil {
			require.ErrorIs(t, err, store.ErrCorrupt)
			return err
		}
		require.Nil(t, got[0].Record)
		return nil
	})
	w.eventually(func() error {
		if n := len(repo.History(0)); n < 150 {
			return fmt.Errorf("%d commits so far", n)
		}
		return nil
	})
	w.sound()
	require.Equal(t, "snapshot"+strings.Repeat(" commit", 150), strings.Join(w.changesOf("all", did), " "))
	require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), w.consume("all")[did])
	require.EqualValues(t, 1, w.node.Stats().Scrub.Marked)
}

func TestALoneNodeRepairsAFlippedByte(t *testing.T) {
	for suffix, v := range map[string]int{ofPacks: version.Newest, ".blob": version.Seventh} {
		t.Run(suffix, func(t *testing.T) {
			repairsAFlippedByte(t, newWorld(t, sized(23, 8, 1500), quiet, atVersion(v)), suffix)
		})
	}
}

func repairsAFlippedByte(t *testing.T, w *world, suffix string) {
	w.converge()
	w.flip(suffix)
	w.start(atVersion(version.Newest))
	for _, repo := range w.repos() {
		w.eventually(func() error {
			have, err := w.exported(repo.DID())
			if err == nil {
				require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have)
			}
			return err
		})
	}
	w.sound()
	require.Positive(t, w.node.Stats().Scrub.Marked)
	require.Equal(t, w.node.Stats().Scrub.Marked, w.net.Stats().Exports-8, "only what was damaged is fetched")
}

// An app's rows cannot be fetched again.
// Wherever the damage is, it reports it and answers rightly, or else says why it does not start.
func TestALoneNodeSaysWhatItCannotRepair(t *testing.T) {
	t.Parallel()
	// The largest table has the shards' small rows, which lie so close together here that any may be needed.
	for suffix, mustStart := range map[string]int32{ofLayers: 6, ofPages: 7, ".sst": 0} {
		t.Run(suffix, func(t *testing.T) { damageEachEighth(t, suffix, mustStart) })
	}
}

// inDerivedBlock reports whether a place is in a table's filter or its index of blob files, which a compaction makes anew.
func inDerivedBlock(t *testing.T, file string, eighths int) bool {
	data, err := os.ReadFile(file)
	require.NoError(t, err)
	at := uint64(len(data) * eighths / 8)
	data[at] ^= 0x10 // as it was
	table, err := sstable.NewMemReader(data, sstable.ReaderOptions{Merger: &pebble.Merger{Name: "atmirror.sum"}})
	require.NoError(t, err)
	defer table.Close()
	layout, err := table.Layout()
	require.NoError(t, err)
	return slices.ContainsFunc(append(layout.Filter, sstable.NamedBlockHandle{Handle: layout.BlobReferenceIndex}), func(b sstable.NamedBlockHandle) bool {
		return b.Length > 0 && b.Offset <= at && at < b.Offset+b.Length+block.TrailerLen
	})
}

func damageEachEighth(t *testing.T, suffix string, mustStart int32) {
	var started, mergedAway atomic.Int32
	t.Cleanup(func() { require.GreaterOrEqual(t, started.Load(), mustStart, "few rows are needed to start") })
	t.Cleanup(func() { require.LessOrEqual(t, mergedAway.Load(), int32(2), "little of a stage is its index") })
	for eighths := 1; eighths < 8; eighths++ {
		t.Run(fmt.Sprint(eighths, " eighths"), func(t *testing.T) {
			w := newWorld(t, sized(29, 8, 1000), quiet)
			w.node.merger.SpareRate.Store(-1) // The stages are to stay.
			w.converge()
			file := w.flipAt(suffix, eighths)
			derived := suffix != ofPages && inDerivedBlock(t, file, eighths)
			info, err := os.Stat(file)
			require.NoError(t, err)
			scrubbing(&w.cfg)
			node, err := Start(t.Context(), w.cfg)
			if err != nil {
				require.ErrorContains(t, err, "is damaged: if other nodes have the data")
				return
			}
			w.node = node
			started.Add(1)
			if derived {
				w.eventually(func() error {
					_, err := os.Stat(file)
					return unless(errors.Is(err, os.ErrNotExist), "the table has not been written anew")
				})
				w.sound()
				return
			}
			if suffix == ofPages && w.mergesAway(file, uint32(info.Size()*int64(eighths)/8)) {
				mergedAway.Add(1)
				w.sound()
				return
			}
			w.reportsDamageAndAnswersRightly()
		})
	}
}

// mergesAway waits until damage is reported, or else reports true once no row names a byte of a file.
// A merge does not read a stage's index of pages, and may end the stage before anything else has.
func (w *world) mergesAway(file string, at uint32) (gone bool) {
	w.eventually(func() error {
		it, err := w.node.db.NewIter(nil)
		require.NoError(w.t, err)
		gone = true
		for ok := it.First(); ok && gone; ok = it.Next() {
			r, is := bulk.RefOf(it.Key(), it.Value())
			gone = !is || !strings.HasPrefix(filepath.Base(file), fmt.Sprintf("%06d-", r.File)) || at < r.Offset || at >= r.Offset+r.Len
		}
		require.NoError(w.t, it.Close())
		return unless(gone || len(w.node.Stats().Scrub.Damage) > 0, "no damage is reported")
	})
	return gone
}

// The middle of a table of one shard is among the app's rows, which a node does not need to start.
func TestALoneNodeStartsWithDamageAmongAnAppsRows(t *testing.T) {
	w := newWorld(t, sized(29, 8, 1000), quiet, func(c *Config) { c.Shards = 1 })
	w.converge()
	w.flip(ofLayers)
	w.start(scrubbing)
	w.reportsDamageAndAnswersRightly()
}

func (w *world) reportsDamageAndAnswersRightly() {
	t := w.t
	w.eventually(func() error {
		if len(w.node.Stats().Scrub.Damage) == 0 {
			return errors.New("no damage is reported")
		}
		return nil
	})
	answered := 0
	for _, repo := range w.repos() {
		want := truth(t, repo, atp.Rev(repo.State().Rev))
		var keys []query.Key
		for path := range want {
			keys = append(keys, query.Key{DID: repo.DID(), Key: []byte(path)})
		}
		values, err := w.node.Reader("ledger").Get(t.Context(), keys)
		if err != nil {
			require.ErrorIs(t, err, store.ErrCorrupt)
			continue
		}
		for i, k := range keys {
			require.Equal(t, want[string(k.Key)], atp.CID(values[i]).String())
		}
		answered++
	}
	require.Positive(t, answered, "the rest of the mirror goes on")
}

// A difference from a wrong copy would be wrong too, so a gap that meets damage
// stops the repo until the operator accepts the loss.
func TestDamageBehindAGapWaitsForTheOperator(t *testing.T) {
	w := newWorld(t, sized(24, 2, 100), quiet)
	w.converge()
	repo := w.net.Repo(0)
	before := w.awaitRepo(repo.DID(), func(query.RepoInfo) bool { return true })
	w.falsify(repo.DID(), w.entries(repo.DID())[0].Path, nil)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "sync-reset", Repo: "0"}))
	info := w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool { return strings.Contains(info.Why, "are missing") })
	require.Equal(t, query.StateDamaged, info.State)
	require.Equal(t, before.Rev, info.Rev)
	w.audit()

	// It keeps no new app or consumer waiting.
	require.NoError(t, w.node.AddConsumer(t.Context(), "late", nil))
	require.NotContains(t, w.consume("late"), repo.DID())

	require.NoError(t, w.node.Resync(t.Context(), repo.DID()))
	w.converge()
	have, err := w.exported(repo.DID())
	require.NoError(t, err)
	require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have)
	w.eventually(func() error {
		if n := len(w.consume("late")[repo.DID()]); n != len(have) {
			return fmt.Errorf("the late consumer has %d records", n)
		}
		return nil
	})
}

func TestADeletedAccountIsPurgedEvenIfDamaged(t *testing.T) {
	w := newWorld(t, sized(25, 2, 100), quiet)
	w.converge()
	did := w.net.Repo(0).DID()
	w.falsify(did, w.entries(did)[0].Path, nil)
	require.NoError(t, w.net.Inject(sim.Fault{Kind: "delete", Repo: "0"}))
	info := w.awaitRepo(did, func(info query.RepoInfo) bool { return !info.Loaded })
	require.Contains(t, info.Why, "damaged when it was purged")
}

func rebuilds(nodes []*world) (n int64) {
	for _, w := range nodes {
		n += w.node.Stats().Scrub.Rebuilds
	}
	return n
}

func TestAReplicaWithWrongRowsIsRebuiltFromItsPeers(t *testing.T) {
	network := sized(26, 12, 200)
	network.Traffic = traffic(50, 2*time.Second)
	nodes := newWorld(t, network, quiet, scrubbing).trio()
	w := nodes[0]
	w.converge()
	exports := w.net.Stats().Exports
	// One on a leader and one on a follower, in different shards.
	victim, hit := nodes[1], map[bool]bool{}
	for _, repo := range w.repos() {
		if _, leads := victim.node.leaders.Load(w.node.cluster.ShardOf(repo.DID())); !hit[leads] {
			hit[leads] = true
			victim.falsify(repo.DID(), "app.bsky.feed.post/never", falsehood)
		}
	}
	require.Len(t, hit, 2)
	require.NoError(t, w.net.Play(t.Context()))
	for _, node := range nodes {
		node.sound()
	}
	require.Positive(t, victim.node.Stats().Scrub.Rebuilds)
	require.Equal(t, victim.node.Stats().Scrub.Rebuilds, rebuilds(nodes))
	require.Equal(t, exports, w.net.Stats().Exports, "the hosts are not asked")
}

func TestAFlippedByteIsNeverServedByOneOfThree(t *testing.T) {
	for _, c := range []struct {
		suffix  string
		version int
	}{{ofPacks, version.Newest}, {".sst", version.Newest}, {".sst", version.Sixth}, {ofLayers, version.Newest}} {
		suffix := c.suffix
		runHeavy(t, fmt.Sprint(suffix, " at version ", c.version), func(t *testing.T) {
			nodes := newWorld(t, sized(27, 8, 1000), quiet, atVersion(c.version)).trio()
			victim := nodes[2]
			victim.sound()
			exports := victim.net.Stats().Exports
			victim.flip(suffix)
			var emptied atomic.Bool
			victim.start(scrubbing, func(c *Config) {
				c.Logger = slog.New(slog.NewTextHandler(onLine{"has emptied its directory", func() { emptied.Store(true) }}, nil))
			})
			// The largest table may have the shards' small rows, which lie so close together here that a start needs any block.
			require.True(t, suffix == ".sst" && c.version >= version.Eighth || !emptied.Load(), "one shard's damage has cost the whole disk")
			victim.audit() // No read fails.
			for _, repo := range victim.repos() {
				have, err := victim.exported(repo.DID())
				if err != nil { // A stream that has begun cannot be routed again.
					have, err = victim.exported(repo.DID())
				}
				require.NoError(t, err)
				require.Equal(t, truth(t, repo, atp.Rev(repo.State().Rev)), have)
			}
			victim.eventually(func() error {
				if stats := victim.node.Stats().Scrub; stats.Rebuilds == 0 && !emptied.Load() || len(stats.Damage) > 0 {
					return fmt.Errorf("not rebuilt: %+v", stats)
				}
				return nil
			})
			victim.awaitPass()
			victim.sound()
			require.Equal(t, exports, victim.net.Stats().Exports, "the hosts are not asked")
		})
	}
}

// A bug of ours, or an illegal tree, makes the same wrong copy everywhere.
func TestDamageThatAllReplicasShareRebuildsNone(t *testing.T) {
	nodes := newWorld(t, sized(28, 4, 200), quiet).trio()
	w := nodes[0]
	w.converge()
	repo := w.net.Repo(1)
	for _, node := range nodes {
		node.falsify(repo.DID(), "app.bsky.feed.post/never", falsehood)
	}
	_, err := w.exported(repo.DID())
	if err != nil {
		require.ErrorContains(t, err, "damaged")
	}
	for _, node := range nodes {
		node.sound()
	}
	require.Zero(t, rebuilds(nodes))
	require.EqualValues(t, 5, w.net.Stats().Exports)
}

func oneShard(c *Config) { c.Shards = 1 }

func (w *world) awaitNoDamage() {
	w.t.Helper()
	w.eventually(func() error {
		if damage := w.node.Stats().Scrub.Damage; len(damage) > 0 {
			return errors.New(damage[0])
		}
		return nil
	})
}

// Neither copy can be the source of the other's rebuild, and the shard needs both to commit.
func TestTwoCopiesWithAFlippedByteEachAreRepairedFromTheHosts(t *testing.T) {
	nodes := newWorld(t, sized(31, 8, 1000), quiet, oneShard).grow(2)
	for _, node := range nodes {
		node.sound()
	}
	nodes[0].flipAt(ofPacks, 2)
	nodes[1].flipAt(ofPacks, 6)
	for _, node := range nodes {
		node.start(scrubbing)
	}
	for _, node := range nodes {
		node.sound()
		node.awaitNoDamage()
	}
	nodes[0].awaitBalance()
}

// Only the replicas have the records' first-seen times.
func TestTwoCopiesWithDamageInDifferentReposMendEachOther(t *testing.T) {
	nodes := newWorld(t, sized(31, 8, 1000), quiet, oneShard).grow(2)
	for _, node := range nodes {
		node.sound()
	}
	exports := nodes[0].net.Stats().Exports
	for i, node := range nodes {
		require.NoError(t, node.node.stopWork())
		node.node.close = sync.OnceValue(node.node.db.Close)
		require.NoError(t, node.node.db.Flush())
		var packs []bulk.Ref // in the order of their repos
		it, err := node.node.db.NewIter(nil)
		require.NoError(t, err)
		for ok := it.First(); ok; ok = it.Next() {
			stream, _ := bulk.StreamOf(it.Key())
			if r, is := bulk.RefOf(it.Key(), it.Value()); is && stream.Kind == bulk.Packs {
				packs = append(packs, r)
			}
		}
		require.NoError(t, errors.Join(it.Close(), node.node.Close()))
		pack := packs[i*(len(packs)-1)]
		flipInPlace(t, filepath.Join(node.cfg.Dir, "data", fmt.Sprintf("%06d-0%s", pack.File, ofPacks)), func(int) int { return int(pack.Offset) })
	}
	for _, node := range nodes {
		node.start(scrubbing)
	}
	for _, node := range nodes {
		node.sound()
		node.awaitNoDamage()
	}
	require.Equal(t, exports, nodes[0].net.Stats().Exports, "the hosts are not asked")
}

// forbidding is a log that fails the test at a text.
type forbidding struct {
	t    *testing.T
	text string
}

func (f forbidding) Write(line []byte) (int, error) {
	assert.NotContains(f.t, string(line), f.text)
	return len(line), nil
}

// No scrub is due and no client reads, so only the snapshot meets the damage. A lone node
// repairs the repo from its host. One with a peer hands the lead over, and the failed snapshot must not hold up its rebuild.
func TestDamageThatASnapshotMeetsIsHealed(t *testing.T) {
	for name, size := range map[string]int{"alone": 1, "with a sound peer": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, sized(32, 8, 1000), quiet, oneShard, func(c *Config) { c.LogBytes = 1 << 20 })
			nodes := w.grow(size)
			for _, node := range nodes {
				node.sound()
				node.eventually(func() error {
					if size := node.node.cluster.Replicas().Health().LogBytes; size > 1<<18 {
						return fmt.Errorf("the log still has %d bytes", size)
					}
					return nil
				})
				node.awaitChecksums()
			}
			w.flip(ofPacks)
			w.start(func(c *Config) {
				c.Logger = slog.New(slog.NewTextHandler(forbidding{t, "could not be cut out"}, nil))
			})
			w.eventually(func() error {
				id := uint64(w.node.cluster.Node())
				_ = nodes[size-1].node.cluster.Replicas().Transfer(t.Context(), 0, id) // It may not lead.
				return unless(w.node.cluster.Replicas().Leader(0) == id || w.node.Stats().Scrub.Rebuilds > 0, "the damaged node does not lead")
			})
			added := &world{t: t, net: w.net, cfg: w.cfg}
			added.start(func(c *Config) { c.Dir, c.PeerListen = t.TempDir(), freeAddress(t) })
			t.Cleanup(func() { require.NoError(t, added.node.Close()) })
			w.awaitBalance()
			for _, node := range append(nodes, added) {
				node.sound()
			}
		})
	}
}
