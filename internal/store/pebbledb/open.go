// Package pebbledb opens a node's Pebble database and looks after its files. It knows where a shard's keys lie, but not what its rows mean.
//
// Wrappers of the file system turn damage into errors where Pebble would panic or delete files, and keep compactions from filling
// the disk. A [Cache] follows the data's size and checks the files, a [Brake] calls compactions off, and an [Eraser] takes deleted rows off the disk.
package pebbledb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/store/internal/kv"
)

// mostTableBytes bounds a table's filter, which a read that misses the cache must load whole.
const mostTableBytes = 64 << 20

// bulkHandles is the bulk files' part of the store's open files.
var bulkHandles = min(files.Store/4, 1<<14)

// Options describes a node's data store.
type Options struct {
	Dir    string
	FS     vfs.FS // the real one if nil
	Cache  *Cache // a default one if nil
	Logger *slog.Logger
	// OnCorruption is told of a file that fails its checksum. The read fails too.
	OnCorruption func(pebble.DataCorruptionInfo)
	// OnBadCompaction is told each time that such a file stops a compaction.
	OnBadCompaction func(error)
	Eraser          *Eraser          // optional
	Brake           *Brake           // optional
	Sched           *sched.Scheduler // optional
	// Reserve, if set, gives the free space under which a disk is nearly full. Compactions then fail rather than fill it.
	Reserve func(vfs.DiskUsage) uint64
	// BulkFileBytes, if set, makes the bulk files small, for tests.
	BulkFileBytes int64
}

// Open opens the data store. It has no write-ahead log: the Raft log is one.
func Open(o Options) (*pebble.DB, error) {
	eraser := cmp.Or(o.Eraser, new(Eraser))
	eraser.fs, eraser.dir, eraser.sched = cmp.Or(o.FS, vfs.Default), o.Dir, o.Sched
	if o.Cache == nil {
		o.Cache = NewCache(0)
	}
	defer o.Cache.blocks.Unref()
	var logged sync.Map // of paths
	damaged := func(info pebble.DataCorruptionInfo) {
		if _, again := logged.LoadOrStore(info.Path, true); !again {
			o.Logger.Error("a data file is damaged", "file", info.Path, "err", info.Details)
		}
		if o.OnCorruption != nil {
			o.OnCorruption(info)
		}
	}
	blobs := &blobCheckingFS{FS: manifestNotingFS{manifestCopyingFS{markerSyncingFS{turnsFS{eraser.fs, o.Sched, sched.Merge, true}}}}, report: damaged, openBlobs: new(sync.Map)}
	o.Cache.files, o.Cache.dir = blobs, o.Dir
	withBulk := &bulkFS{FS: blobs}
	rewrites := &rewriteGuardingFS{FS: withBulk}
	brake := cmp.Or(o.Brake, new(Brake))
	brake.on.Store(true)
	defer brake.on.Store(false)
	room := &room{fs: eraser.fs, dir: o.Dir, reserve: o.Reserve, outputs: map[string]output{}}
	eraser.room, brake.room = room, room
	opts := &pebble.Options{
		FS:                          &brakingFS{bufferedFS{rewrites}, brake, room, o.Sched}, // A pointer, as Ingest compares it.
		BytesPerSync:                writeBackBytes,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Merger:                      SumMerger,
		Logger:                      pebbleLogger{o.Logger},
		Cache:                       o.Cache.blocks,
		MemTableSize:                uint64(o.Cache.memTableBytes),
		MemTableStopWritesThreshold: 6,
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       1000, // Backfill yields long before; live writes never stop.
		LBaseMaxBytes:               512 << 20 / o.Cache.divide,
		MaxManifestFileSize:         1, // It is written anew once its edits outnumber the tables, so that it forgets old tables' keys.
		MaxOpenFiles:                files.Store - bulkHandles,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(2, runtime.GOMAXPROCS(0)*3/8) },
		EventListener: &pebble.EventListener{
			DataCorruption: damaged, BackgroundError: o.backgroundErrors(), BlobFileRewriteBegin: rewrites.begin,
			TableCreated:       func(info pebble.TableCreateInfo) { room.created(info.JobID, info.Reason, info.Path) },
			BlobFileCreated:    func(info pebble.BlobFileCreateInfo) { room.created(info.JobID, info.Reason, info.Path) },
			CompactionEnd:      func(info pebble.CompactionInfo) { room.ended(info.JobID) },
			BlobFileRewriteEnd: func(info pebble.BlobFileRewriteInfo) { room.ended(info.JobID); rewrites.end(info) },
		},
	}
	for i := range opts.Levels {
		opts.TargetFileSizes[i] = min(int64(8<<20)<<i, mostTableBytes)
		opts.Levels[i].FilterPolicy = bloom.FilterPolicy(10)
		opts.Levels[i].BlockSize = 8 << 10
	}
	opts.Levels[len(opts.Levels)-1].FilterPolicy = pebble.NoFilterPolicy // No read consults the last level's.
	opts.Experimental.L0CompactionConcurrency = 5
	opts.Experimental.SpanPolicyFunc = eraser.spanPolicy
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	opts.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		depth := math.MaxInt32 // A repo's packs lie together anyway, so copying them for locality gains nothing.
		if eraser.rewriting.Load() {
			depth = 0
		}
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: depth,
			RewriteMinimumAge: time.Minute, TargetGarbageRatio: rewrites.garbageRatio(eraser.mostGarbage()),
		}
	}
	db, err := openChecked(o.Dir, opts, blobs)
	if err == nil {
		err = withBulk.open(db, bulk.Options{
			FS: eraser.fs, Dir: o.Dir, MostOpen: bulkHandles, FileBytes: o.BulkFileBytes, WriteBack: writeBackInTurns(o.Sched), OnDamage: damaged,
			Room: func() (uint64, bool) { return room.available(), room.tight() },
		})
	}
	if errors.Is(err, syscall.EAGAIN) { // its lock is held
		return nil, fmt.Errorf("another node is using the data store in %s", o.Dir)
	} else if err != nil {
		return nil, fmt.Errorf("open the data store: %w", err)
	}
	removeStrayCopies(eraser.fs, o.Dir)
	for _, name := range blobs.lost {
		damaged(pebble.DataCorruptionInfo{Path: blobs.PathJoin(o.Dir, name), Details: fs.ErrNotExist})
	}
	return db, nil
}

// spanPolicy ends tables with each span, and with each merged layer. A table that reached across one of those
// would take it along in its compactions.
func spanPolicy(first []byte) (_ pebble.SpanPolicy, end []byte) {
	const layerPrefix = 3 + 8
	for _, next := range []uint16{kv.StageSpan, kv.MergedSpan, kv.SpansEnd} {
		if end = binary.BigEndian.AppendUint16(nil, next); bytes.Compare(first, end) >= 0 {
			continue
		} else if next != kv.SpansEnd {
			return pebble.SpanPolicy{}, end
		}
		within := layerPrefix
		if len(first) <= layerPrefix { // Only a deletion of the whole span starts here. It must not get a table for each possible layer.
			within = min(len(first), 2)
		}
		return pebble.SpanPolicy{ValueStoragePolicy: pebble.ValueStorageLowReadLatency}, kv.Key(first[:within]).End()
	}
	return pebble.SpanPolicy{}, nil
}

// DiskBytes is the size of the store's files.
func DiskBytes(db *pebble.DB) uint64 { return diskBytes(Metrics(db)) + bulk.Of(db).DiskBytes() }

func diskBytes(m *pebble.Metrics) uint64 {
	// Pebble 2.1 starts its count of local blob files from zero at every Open.
	return m.DiskSpaceUsage() - m.BlobFiles.Local.LiveSize + m.BlobFiles.LiveSize
}

// backgroundErrors logs one in ten seconds, since Pebble tries a failed compaction again at once.
func (o Options) backgroundErrors() func(error) {
	seldom := &rate.Sometimes{Interval: 10 * time.Second}
	return func(err error) {
		seldom.Do(func() { o.Logger.Error("data store: background work has failed", "err", err) })
		if o.OnBadCompaction != nil && IsBadFile(err) {
			o.OnBadCompaction(err)
		}
	}
}

type pebbleLogger struct{ log *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) {
	l.log.Error("data store: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}
