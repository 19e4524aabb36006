//go:build unix

package raftlog

import (
	"encoding/binary"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
)

// The write path of a log kept in a second Pebble, against the segments, on the same work: rounds of
// one sync each, with 13 entries of 1 KB and, in every fifth round, one of 512 KB; trimmed 1,000 rounds behind.

type sink interface {
	round(groups []uint16, entries []*pb.Entry)
	trim(upTo *[64]uint64)
}

type segmentSink struct{ *Log }

func (s segmentSink) round(groups []uint16, entries []*pb.Entry) {
	writes := make([]write, len(groups))
	for i, g := range groups {
		writes[i] = write{group: s.Group(g), hard: HardState{1, 1, 1}, entries: entries[i : i+1]}
	}
	s.commit(writes)
	for i, g := range groups {
		s.Group(g).Release(entries[i].GetIndex())
	}
}

func (s segmentSink) trim(upTo *[64]uint64) {
	for g, index := range upTo {
		s.Group(uint16(g)).Retain(Retention{Flushed: index, Replicated: index})
	}
	s.Log.trim(16 << 30)
}

type pebbleSink struct{ *pebble.DB }

func logKey(group uint16, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, group), index)
}

func (s pebbleSink) round(groups []uint16, entries []*pb.Entry) {
	b := s.NewBatch()
	for i, g := range groups {
		must(b.Set(logKey(g, entries[i].GetIndex()), entries[i].Data, nil))
		must(b.Set(logKey(g, 1<<63), make([]byte, 24), nil))
	}
	must(b.Commit(pebble.Sync))
	must(b.Close())
}

func (s pebbleSink) trim(upTo *[64]uint64) {
	for g, index := range upTo {
		must(s.DeleteRange(logKey(uint16(g), 0), logKey(uint16(g), index+1), pebble.NoSync))
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func BenchmarkRival(b *testing.B) {
	noise := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	run := func(b *testing.B, s sink) {
		var before, after syscall.Rusage
		var next, old [64]uint64
		var bytes int64
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		began, worst := time.Now(), time.Duration(0)
		for round := range 10000 {
			var groups []uint16
			var entries []*pb.Entry
			for i := range 13 {
				g, size := rand.IntN(64), 1<<10
				if i == 0 && round%5 == 0 {
					size = 512 << 10
				}
				next[g]++
				groups = append(groups, uint16(g))
				entries = append(entries, &pb.Entry{Term: new(uint64(1)), Index: new(next[g]), Data: noise[rand.IntN(3<<20):][:size]})
			}
			bytes += dataBytes(entries)
			at := time.Now()
			s.round(groups, entries)
			if round%1000 == 999 {
				s.trim(&old)
				old = next
			}
			worst = max(worst, time.Since(at))
		}
		must(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
		b.ReportMetric(float64(cpu)/float64(bytes), "cpu-ns/B")
		b.ReportMetric(float64(bytes)/1e6/time.Since(began).Seconds(), "MB/s")
		b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(bytes), "disk-B/B")
		b.ReportMetric(worst.Seconds()*1000, "worst-ms")
	}
	b.Run("segments", func(b *testing.B) {
		l, err := Open(Options{FS: vfs.Default, Dir: b.TempDir(), SegmentBytes: 32 << 20})
		must(err)
		defer l.Close()
		run(b, segmentSink{l})
	})
	for name, separate := range map[string]bool{"pebble": false, "pebble-blobs": true} {
		b.Run(name, func(b *testing.B) {
			opts := &pebble.Options{
				FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 4, Logger: quiet{pebble.DefaultLogger},
				L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20, CompactionConcurrencyRange: func() (int, int) { return 2, 4 },
			}
			opts.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
				return pebble.ValueSeparationPolicy{Enabled: separate, MinimumSize: 1024, MaxBlobReferenceDepth: 100, TargetGarbageRatio: 1}
			}
			opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
			db, err := pebble.Open(b.TempDir(), opts)
			must(err)
			defer db.Close()
			run(b, pebbleSink{db})
		})
	}
}
