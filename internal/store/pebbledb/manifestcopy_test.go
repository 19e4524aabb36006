package pebbledb

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/memdisk"
)

func (d image) salvage(t *testing.T) (*pebble.DB, error) {
	o := d.mount(t)
	return OpenToSalvage(o.FS, o.Dir, o.Logger)
}

func TestASalvageReadsTheCopyOfADamagedManifest(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	name, second := d.last(manifestPrefix), d.last(copyPrefix)
	size := len(d[name])
	for harm, d := range map[string]image{
		"lost": d.with(name, nil), "zeroed": d.with(name, make([]byte, size)), "cut": d.with(name, d[name][:size/2]),
		"first byte": d.flipped(name, 0), "last byte": d.flipped(name, size-1), "only the copy": d.flipped(second, 0),
	} {
		db, err := d.salvage(t)
		require.NoError(t, err, harm)
		require.Equal(t, imageValues, readAll(t, db), harm)
		require.NoError(t, db.Close())
	}
}

func TestACopyOfTheManifestThatMayLackARecordIsRefused(t *testing.T) {
	t.Parallel()
	d := writtenImage(t)
	d, second := d.flipped(d.last(manifestPrefix), 0), d.last(copyPrefix)
	all := []image{d.with(second, nil), d.with(extentFile, nil)}
	for at := range d[second] {
		all = append(all, d.with(second, d[second][:at]), d.flipped(second, at))
	}
	for i, d := range all {
		_, err := d.salvage(t)
		require.True(t, IsBadFile(err), "case %d: %v", i, err)
	}
}

func TestACopyThatHasOutlivedItsManifestIsDeleted(t *testing.T) {
	t.Parallel()
	const stray = copyPrefix + "000000"
	o := writtenImage(t).with(stray, []byte("an erased key")).mount(t)
	db, err := Open(o)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	d := imageOf(t, o)
	require.NotContains(t, d, stray)
	name := d.last(manifestPrefix)
	require.Equal(t, d[name], d[strings.Replace(name, manifestPrefix, copyPrefix, 1)])
}

func TestTheCopyOfTheManifestOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	o, disk := image{}.mount(t), memdisk.New()
	o.FS, o.Dir = disk, "/data"
	db, err := Open(o)
	require.NoError(t, err)
	require.NoError(t, db.Set(imageKey(0), nil, pebble.NoSync))
	require.NoError(t, db.Flush())
	o.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, db.Close())
	d := imageOf(t, o)
	db, err = d.flipped(d.last(manifestPrefix), 0).salvage(t)
	require.NoError(t, err)
	_, value, err := db.Get(imageKey(0))
	require.NoError(t, err)
	require.NoError(t, value.Close())
	require.NoError(t, db.Close())
}
