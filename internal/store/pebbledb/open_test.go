package pebbledb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// image is a closed store's files, by name.
type image map[string][]byte

const imageValues = 40

func imageKey(i int) kv.Key { return kv.AppendPrefix(nil, 0, kv.TagPack).U64(uint64(i)) }

// writtenImage has several tables and blob files, and a manifest with several records.
func writtenImage(t *testing.T) image {
	o := image{}.mount(t)
	db, err := Open(o)
	require.NoError(t, err)
	noise := rand.NewChaCha8([32]byte{})
	for i := range imageValues {
		value := make([]byte, 4000)
		_, _ = noise.Read(value)
		require.NoError(t, db.Set(imageKey(i), value, pebble.NoSync))
		if i%10 == 9 {
			require.NoError(t, db.Flush())
		}
	}
	require.NoError(t, db.Close())
	return imageOf(t, o)
}

func imageOf(t *testing.T, o Options) image {
	names, err := o.FS.List(o.Dir)
	require.NoError(t, err)
	d := image{}
	for _, name := range names {
		d[name], err = readFile(o.FS, o.Dir+"/"+name)
		require.NoError(t, err)
	}
	return d
}

func (d image) mount(t *testing.T) Options {
	o := Options{Dir: "data", FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, o.FS.MkdirAll(o.Dir, 0o700))
	for name, content := range d {
		f, err := o.FS.Create(o.Dir+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = f.Write(slices.Clone(content))
		require.NoError(t, err)
		require.NoError(t, f.Close())
	}
	return o
}

// last returns the newest file with part in its name.
func (d image) last(part string) (last string) {
	for name := range d {
		if strings.Contains(name, part) && strings.HasPrefix(name, "marker") == strings.HasPrefix(part, "marker") {
			last = max(last, name)
		}
	}
	return last
}

// with returns a copy in which a file has other content, or is missing if that is nil.
func (d image) with(name string, content []byte) image {
	changed := maps.Clone(d)
	if changed[name] = content; content == nil {
		delete(changed, name)
	}
	return changed
}

func (d image) flipped(name string, at int) image {
	content := slices.Clone(d[name])
	content[at] ^= 0x10
	return d.with(name, content)
}

func (d image) requireRefused(t *testing.T, why ...any) error {
	o := d.mount(t)
	db, err := Open(o)
	if err == nil {
		db.Close()
	}
	require.Error(t, err, why...)
	require.Equal(t, d, imageOf(t, o), why...)
	return err
}

// scanAll reads every value, as a scrub does.
func scanAll(db *pebble.DB) error {
	it, err := db.NewIter(nil)
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = err == nil && it.Next() {
		_, err = it.ValueAndErr()
	}
	return errors.Join(err, it.Close())
}

// readAll returns how many values can be read, and demands that damage keeps the others.
func readAll(t *testing.T, db *pebble.DB) (sound int) {
	for i := range imageValues {
		found, err := kv.Get(db, imageKey(i), func([]byte) error { return nil })
		if require.True(t, err == nil || IsBadFile(err), "%v", err); found && err == nil {
			sound++
		}
	}
	return sound
}

func TestAStoreWithoutAMarkerIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	for _, marker := range []string{"marker.manifest", "marker.format-version"} {
		require.ErrorContains(t, d.with(d.last(marker), nil).requireRefused(t), marker)
	}
}

func TestAStoreWithADamagedManifestIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	name := d.last("MANIFEST-")
	require.True(t, IsBadFile(d.with(name, nil).requireRefused(t)))
	lastRecord := 0
	for next := 0; next < len(d[name]); next += 7 + int(binary.LittleEndian.Uint16(d[name][next+4:])) {
		lastRecord = next
	}
	for at := range d[name] {
		require.True(t, IsBadFile(d.flipped(name, at).requireRefused(t, "flipped at %d", at)))
		require.True(t, IsBadFile(d.with(name, d[name][:at]).requireRefused(t, "cut at %d", at)))
		if at < lastRecord {
			require.True(t, IsBadFile(d.flipped(name, at).with("synced", nil).requireRefused(t, "format 2, flipped at %d", at)))
		}
	}
}

func TestAStoreThatHasLostATableOrItsEndIsRefusedAndKept(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	name := d.last(".sst")
	for _, left := range [][]byte{nil, {}, d[name][:len(d[name])/2]} {
		err := d.with(name, left).requireRefused(t, "%d bytes left", len(left))
		require.True(t, IsBadFile(err), "%v", err)
	}
}

func TestATornEndOfTheManifestIsNoDamage(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	name := d.last("MANIFEST-")
	for _, end := range [][]byte{d[name][:3], d[name][:20], make([]byte, 100), slices.Concat(d[name][:20], make([]byte, 100))} {
		torn := d.with(name, slices.Concat(d[name], end))
		for _, torn := range []image{torn, torn.with("synced", nil), torn.with("synced", []byte("something else.."))} {
			db, err := Open(torn.mount(t))
			require.NoError(t, err)
			require.Equal(t, imageValues, readAll(t, db))
			require.NoError(t, db.Close())
		}
	}
}

func TestABlobFileThatIsMissingAtTheStartIsReported(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	o, reported := d.with(d.last(".blob"), nil).mount(t), new(atomic.Bool)
	o.OnCorruption = func(pebble.DataCorruptionInfo) { reported.Store(true) }
	db, err := Open(o)
	require.NoError(t, err)
	require.True(t, reported.Load())
	require.Equal(t, imageValues-10, readAll(t, db))

	// Once nothing refers to it, it is forgotten.
	require.NoError(t, db.DeleteRange(imageKey(30), imageKey(imageValues), pebble.NoSync))
	require.NoError(t, db.Compact(t.Context(), imageKey(0), imageKey(imageValues), false))
	require.NoError(t, db.Close())
	reported.Store(false)
	db, err = Open(o)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	require.False(t, reported.Load())
}

func TestABlobFileIsRewrittenUnlessItIsDamaged(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d, kept := writtenImage(t), 22
			name := d.last(".blob")
			if damaged {
				d, kept = d.flipped(name, len(d[name])/2-2000), kept-1
			}
			o, reports := d.mount(t), new(atomic.Int32)
			o.OnCorruption = func(pebble.DataCorruptionInfo) { reports.Add(1) }
			db, err := Open(o)
			require.NoError(t, err)
			defer db.Close()
			for i := 20; i < imageValues; i++ {
				if i != 30 && i != 34 {
					require.NoError(t, db.Delete(imageKey(i), pebble.NoSync))
				}
			}
			require.NoError(t, db.Compact(t.Context(), imageKey(0), imageKey(imageValues), false))
			time.Sleep(time.Minute + time.Second)
			require.NoError(t, db.Set(kv.AppendPrefix(nil, 1, kv.TagPack), nil, pebble.NoSync)) // A flush has Pebble look for work.
			require.NoError(t, db.Flush())
			time.Sleep(time.Minute / 2)

			_, stays := imageOf(t, o)[name]
			require.Equal(t, damaged, stays)
			require.Equal(t, damaged, reports.Load() > 0)
			require.Less(t, reports.Load(), int32(3), "it keeps trying")
			require.Equal(t, kept, readAll(t, db))
		})
	}
}

func TestABadSectorIsDamage(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{".sst", ".blob"} {
		d := writtenImage(t)
		o, failing, reported := d.mount(t), new(atomic.Bool), new(atomic.Bool)
		o.OnCorruption = func(pebble.DataCorruptionInfo) { reported.Store(true) }
		o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, d.last(suffix)) {
				return &os.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		}))
		db, err := Open(o)
		require.NoError(t, err)
		failing.Store(true)
		require.Equal(t, imageValues-10, readAll(t, db), suffix)
		require.True(t, reported.Load())
		require.NoError(t, db.Close())
	}
}

func TestACompactionThatKeepsFailingIsLoggedSeldom(t *testing.T) {
	t.Parallel()
	o := image{}.mount(t)
	db, err := Open(o)
	require.NoError(t, err)
	const rows = 5000
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	for i := range rows {
		_, _ = noise.Read(value)
		require.NoError(t, db.Set(imageKey(i), value, pebble.NoSync))
	}
	require.NoError(t, errors.Join(db.Flush(), db.Close()))
	d := imageOf(t, o)
	o = d.flipped(d.last(".sst"), len(d[d.last(".sst")])/2).mount(t)
	var log bytes.Buffer
	o.Logger = slog.New(slog.NewTextHandler(&log, nil))
	db, err = Open(o)
	require.NoError(t, err)
	require.NoError(t, db.Delete(imageKey(rows/2), pebble.NoSync))
	for range 20 {
		require.Error(t, db.Compact(t.Context(), imageKey(0), imageKey(rows), false))
	}
	require.NoError(t, db.Close())
	require.Less(t, strings.Count(log.String(), "level=ERROR"), 10)
}
