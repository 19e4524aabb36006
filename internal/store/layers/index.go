package layers

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/crashpoint"
	"github.com/larkfeed/atmirror/internal/datadir"
	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
	"github.com/larkfeed/atmirror/internal/store/internal/pagefile"
	"github.com/larkfeed/atmirror/internal/syncx"
)

var (
	// The index's new files are on the disk, and its manifest does not name them: the next start must delete them.
	beforeManifest = crashpoint.New("index-before-manifest")
	// The new manifest is in a memtable: whether or not that is flushed, each row must count once.
	afterManifest = crashpoint.New("index-after-manifest")
)

// ErrIndexDropped fails a read that met damage in the index. The next one does without it.
var ErrIndexDropped = errors.New("the node's index was damaged, and is being made again")

// manifestKey is among the node's own rows, which it can do without.
var manifestKey = []byte{0xff, 0xfe, 'i'}

// indexFormat numbers the layout of the index's files. An index of any other is made again.
const indexFormat = 3

// Index has the counters and index entries of the first layers of each of a node's shards, in a few sorted runs.
// It is derived from those layers, so it can be dropped at any time. See journal/node-index.md.
//
// Its files lie outside the store, but its manifest is a row there, which is written in one batch with the shards'
// covers. So whatever a snapshot shows or a power cut leaves, the two agree. Files are synced before a manifest names
// them, and deleted only after the store has flushed one that does not.
type Index struct {
	db       *pebble.DB
	fs       vfs.FS
	dir      string
	cache    *pagefile.Cache
	onDamage func(error)

	editing syncx.LongMutex
	changed syncx.Signal
	pressed atomic.Int32 // how many wait in Cleanse
	settled atomic.Int32 // and in Settle
	failed  atomic.Int64 // merges, so far
	asked   atomic.Bool  // by a reader, since the last tick

	mu               sync.Mutex
	current, pending *edition // pending is being committed
	retired          []*file  // until the next flush, and their last reader's end
	onDisk           map[uint64]bool
}

// manifest lists the index's runs, oldest first.
type manifest struct {
	Format int
	// Opened differs each time that the index is, and Edits numbers the manifests since.
	Opened, Edits uint64
	// Taken counts the times that layers were taken in.
	Taken  uint64
	Shards []indexed
	Runs   []*run
}

// indexed is a shard in the manifest. It is zero for one that the index lacks.
type indexed struct {
	_     struct{} `cbor:",toarray"`
	Stamp uint64
	// Since is the first taking that counts. Rows in older runs are from an earlier replica.
	Since uint64
}

// edition is one manifest, with its files kept open. It never changes.
type edition struct {
	manifest
	row   []byte
	users atomic.Int32
}

// covered returns how many of a shard's layers the edition has. It accepts nil.
func (e *edition) covered(s store.Shard, c cover) int {
	if e == nil || int(s) >= len(e.Shards) || e.Shards[s].Stamp != c.stamp {
		return 0
	}
	return int(c.layers)
}

func filesOf(runs []*run) (all []*file) {
	for _, r := range runs {
		for _, p := range r.Parts {
			all = append(all, p.file)
		}
	}
	return all
}

func newEdition(m manifest) *edition {
	e := &edition{manifest: m}
	e.users.Store(1)
	for _, f := range filesOf(m.Runs) {
		f.users.Add(1)
	}
	return e
}

// release accepts nil.
func (e *edition) release() {
	if e != nil && e.users.Add(-1) == 0 {
		releaseAll(filesOf(e.Runs))
	}
}

// OpenIndex opens the index of a store that has just been opened, in a directory of its own. It keeps about so many
// bytes of its files' trees in memory. onDamage is told each time that it has been dropped.
func OpenIndex(db *pebble.DB, fs vfs.FS, dir string, cacheBytes int64, onDamage func(error)) (*Index, error) {
	x := &Index{db: db, fs: fs, dir: dir, cache: pagefile.NewCache(cacheBytes), onDamage: onDamage, changed: syncx.NewSignal(), onDisk: map[uint64]bool{}}
	m, opened, err := x.readManifest()
	defer releaseAll(opened)
	if files.Short(err) {
		return nil, err
	} else if err != nil {
		onDamage(err)
		m = manifest{}
	}
	m.Opened, m.Edits = newID(), 0
	x.current = newEdition(m)
	if err != nil {
		err = db.Delete(manifestKey, pebble.NoSync)
	}
	named := map[string]bool{}
	for _, f := range filesOf(m.Runs) {
		named[fileName(f.id)] = true
	}
	names, _ := fs.List(dir) // It is made with the first file.
	for _, name := range names {
		if datadir.Index.Owns(name) && !named[name] {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	if err != nil {
		x.Close()
		return nil, fmt.Errorf("open the index: %w", err)
	}
	return x, nil
}

func (x *Index) readManifest() (m manifest, opened []*file, err error) {
	if _, err := kv.Get(x.db, manifestKey, func(row []byte) error { return cbor.Unmarshal(row, &m) }); err != nil || m.Format != indexFormat {
		return manifest{}, nil, err
	}
	for _, r := range m.Runs {
		r.reads = new(atomic.Int64)
		for i := range r.Parts {
			p := &r.Parts[i]
			if p.file, err = x.openFile(p.ID, p.Bytes); err != nil {
				return m, opened, err
			}
			opened = append(opened, p.file)
		}
	}
	return m, opened, nil
}

// Close must follow the end of the Merger. Readers that still have moments may go on.
func (x *Index) Close() {
	x.editing.Lock()
	defer x.editing.Unlock()
	x.mu.Lock()
	current, retired := x.current, x.retired
	x.current, x.retired = nil, nil
	x.mu.Unlock()
	current.release()
	releaseAll(retired)
}

// snapshot returns one of the store, and the edition that goes with it. It accepts a nil index, and waits for no write.
func (x *Index) snapshot(db *pebble.DB) (*pebble.Snapshot, *edition) {
	if x == nil {
		return db.NewSnapshot(), nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	snapshot, e := db.NewSnapshot(), x.current
	if x.pending != nil {
		if row, _ := kv.CopyOf(snapshot, manifestKey); bytes.Equal(row, x.pending.row) { // What cannot be read is not new.
			e = x.pending
		}
	}
	if e != nil {
		e.users.Add(1)
	}
	return snapshot, e
}

// look returns the present manifest, whose files may be closed at any time. It accepts a nil index.
func (x *Index) look() *edition {
	if x == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.current
}

var errUnchanged = errors.New("nothing is to be changed")

// edit commits the manifest as change leaves it, together with change's other writes. The runs must be replaced, not changed.
func (x *Index) edit(change func(*manifest, *store.Writes) error) error {
	x.editing.Lock()
	defer x.editing.Unlock()
	old, w := x.look(), store.Shard(0).NewWrites()
	if old == nil {
		return errUnchanged
	}
	m := manifest{indexFormat, old.Opened, old.Edits + 1, old.Taken, slices.Clone(old.Shards), slices.Clone(old.Runs)}
	if err := change(&m, w); err != nil {
		return err
	}
	e := newEdition(m)
	var err error
	e.row, err = cbor.Marshal(m)
	must(err)
	w.Set(manifestKey, e.row)
	x.mu.Lock()
	x.pending = e
	x.mu.Unlock()
	beforeManifest.Hit()
	must(w.CommitLocally(x.db))
	afterManifest.Hit()

	kept := filesOf(m.Runs)
	for _, f := range kept {
		f.needed.Store(true)
	}
	x.mu.Lock()
	x.current, x.pending = e, nil
	for _, f := range filesOf(old.Runs) {
		if !slices.Contains(kept, f) {
			f.users.Add(1)
			f.retiredBy, x.retired = m.Edits, append(x.retired, f)
		}
	}
	x.mu.Unlock()
	old.release()
	x.changed.Raise()
	return nil
}

// drop empties the index, unless the damaged file has left it already. Reads go to the shards' layers until it is made again.
func (x *Index) drop(damaged *file, why error) {
	if x.edit(func(m *manifest, _ *store.Writes) error {
		if !slices.Contains(filesOf(m.Runs), damaged) {
			return errUnchanged
		}
		m.Shards, m.Runs = nil, nil
		return nil
	}) == nil {
		x.onDamage(why)
	}
}

// retiredBytes is the size of the files that have been replaced, and of those among them that wait for a flush.
func (x *Index) retiredBytes() (all, unflushed int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, f := range x.retired {
		if all += f.bytes; f.needed.Load() {
			unflushed += f.bytes
		}
	}
	return all, unflushed
}

// reap flushes the store, and then has the files deleted that no manifest there names.
func (x *Index) reap(ctx context.Context) error {
	edits := x.look().Edits
	flushed, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		x.reapUpTo(edits)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// reapFlushed is reap for what the store has flushed by itself.
func (x *Index) reapFlushed() {
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: manifestKey, UpperBound: kv.After(manifestKey), OnlyReadGuaranteedDurable: true})
	must(err)
	defer it.Close()
	var flushed manifest
	if it.First() && cbor.Unmarshal(it.Value(), &flushed) == nil && flushed.Opened == x.look().Opened {
		x.reapUpTo(flushed.Edits)
	}
}

// reapUpTo leaves a file that is still read to a later call. Deleting it can take tenths of a second, which must not fall to a reader.
func (x *Index) reapUpTo(edits uint64) {
	var due []*file
	x.mu.Lock()
	x.retired = slices.DeleteFunc(x.retired, func(f *file) bool {
		if f.retiredBy <= edits {
			f.needed.Store(false)
		}
		if f.needed.Load() || f.users.Load() > 1 {
			return false
		}
		due = append(due, f)
		return true
	})
	x.mu.Unlock()
	releaseAll(due)
}

// Cleanse returns once the index's files hold nothing that was purged from the layers that it has taken, and nothing
// of a dropped app or a replica that has gone. It reports false if its runs cannot be merged. It accepts a nil index.
func (x *Index) Cleanse(ctx context.Context) (done bool, err error) {
	if x == nil {
		return true, nil
	}
	x.pressed.Add(1)
	defer x.pressed.Add(-1)
	failed, taken := x.failed.Load(), x.look().Taken
	for {
		c := x.census()
		c.release()
		if !slices.ContainsFunc(c.Runs, func(r *run) bool { return r.Purge != 0 && r.Purge <= taken || c.deadShare(r) > 0 }) {
			break
		} else if x.failed.Load() != failed {
			return false, nil
		} else if x.changed.Raise(); !syncx.Sleep(ctx, planEvery/10) {
			return false, ctx.Err()
		}
	}
	// Any other file was replaced, or is being written and may yet be thrown away.
	x.mu.Lock()
	others := maps.Clone(x.onDisk)
	x.mu.Unlock()
	for {
		x.mu.Lock()
		maps.DeleteFunc(others, func(id uint64, _ bool) bool { return !x.onDisk[id] })
		for _, f := range filesOf(x.current.Runs) {
			delete(others, f.id)
		}
		x.mu.Unlock()
		if len(others) == 0 {
			return true, nil
		} else if !syncx.Sleep(ctx, planEvery/10) {
			return false, ctx.Err()
		}
	}
}

// Settle returns once the index is one run or none, as reads would bring about in time. It is for models and tests.
func (x *Index) Settle(ctx context.Context) error {
	x.settled.Add(1)
	defer x.settled.Add(-1)
	for x.changed.Raise(); len(x.look().Runs) > 1 && syncx.Sleep(ctx, planEvery/10); {
	}
	return ctx.Err()
}
