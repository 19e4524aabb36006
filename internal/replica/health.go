package replica

import (
	"bytes"
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/pebbledb"
)

// When a node asks backfill to yield.
const (
	strainedSublevels = 24
	strainedMemtables = 2 // that are full, and wait for the flush of another
	strainedBacklog   = 32 << 20
	// Free space, or a tenth of the disk if that is less. At a quarter of it the node takes no more
	// writes, which leaves room to flush and compact. Half of that may go to ending a stall (flow.go).
	strainedFreeBytes = 4 << 30
)

const (
	// A write that waits for the log so long makes the node pass reads on, for stalledTicks.
	stalledAfter = 500 * time.Millisecond
	stalledTicks = 10
	flushTicks   = 150 // the longest that applied entries stay unflushed, and so the most to replay
	// flushBodies bounds the bodies of those entries, which a start after a crash must check. They fill no memtable.
	flushBodies = 512 << 20
)

// gauges is what a Host measures of itself.
type gauges struct {
	applyBacklog atomic.Int64 // bytes
	bodies       atomic.Int64 // bytes that have been applied since flushedAt
	leads        atomic.Int64
	health       atomic.Pointer[Health]
	space        atomic.Pointer[Space]
	logRoom      atomic.Int64 // how large the log may grow on this disk
	stalledUntil int64        // a tick; belongs to checkHealth
	flushedAt    int64        // the tick at which tidy last saw, or asked for, a flush
}

// Health describes this node's disk and stores.
func (h *Host) Health() (health Health) {
	if last := h.gauges.health.Load(); last != nil {
		health = *last
	}
	health.LogBytes, health.Leads = h.log.Bytes(), h.gauges.leads.Load()
	health.SnapshotBytesIn, health.SnapshotBytesOut = h.snapshots.bytesIn.Load(), h.snapshots.bytesOut.Load()
	health.Snapshots = h.snapshots.installed.Load()
	if err := h.whyUnsealed(); err != nil {
		health.Unsealed = err.Error()
	}
	return health
}

// Space is what a node's replicas take of its disk, and what more they can take before it is nearly full, in bytes.
type Space struct{ Used, Spare int64 }

// Space is as of a moment ago.
func (h *Host) Space() Space { return *cmp.Or(h.gauges.space.Load(), &Space{}) }

// Stalled reports whether this node's log is so slow that its replicas are behind their groups.
func (h *Host) Stalled() bool { return h.flags.Load()&flagStalled != 0 }

// strained adds the backlogs, which can grow a lot within a tick, to what checkHealth last found.
func (h *Host) strained() bool {
	return h.flags.Load()&flagStrained != 0 || h.log.Backlog()+h.pulling.Load() > strainedBacklog || h.gauges.applyBacklog.Load() > strainedBacklog
}

// Reserve is the free space under which a disk is nearly full.
func Reserve(disk vfs.DiskUsage) uint64 { return min(disk.TotalBytes/10, strainedFreeBytes) }

func (h *Host) checkHealth() {
	var health Health
	room, spare, brim := int64(math.MaxInt64), int64(math.MaxInt64), false
	if usage, err := h.cfg.FS.GetDiskUsage(h.cfg.Dir); err == nil {
		reserve := Reserve(usage)
		full := reserve / 4
		if h.flags.Load()&flagFull != 0 {
			full = reserve / 2 // What one flush frees is no recovery.
		} else if h.cfg.Borrowed != nil {
			// Nor is a passing dip a full disk. Compactions and merges take at most half of what was free.
			full -= min(h.cfg.Borrowed(), full/2)
		}
		health.FreeBytes, health.DiskFull, health.DiskLow = usage.AvailBytes, usage.AvailBytes < full, usage.AvailBytes < reserve
		spare, brim = int64(usage.AvailBytes)-int64(reserve), usage.AvailBytes < reserve/8
		// Log kept for others gives way before anything else has to.
		room = h.log.Bytes() + int64(usage.AvailBytes) - 2*int64(reserve)
	}
	health.DiskFull = health.DiskFull || refusesWrites(h.cfg.FS)
	h.gauges.logRoom.Store(room)
	if h.log.Stalled() > stalledAfter {
		h.gauges.stalledUntil = h.now() + stalledTicks
	}
	stalled := h.now() < h.gauges.stalledUntil
	metrics := pebbledb.Metrics(h.cfg.DB)
	unflushed := pebbledb.FlushBacklog(metrics)
	h.cfg.Sched.FlushesLag(unflushed > 0)
	used := metrics.Total().TablesSize + int64(metrics.BlobFiles.LiveSize) + int64(h.files.DiskBytes())
	if h.cfg.Derived != nil {
		used += h.cfg.Derived()
	}
	h.gauges.space.Store(&Space{Used: used, Spare: spare})
	switch {
	case health.DiskFull:
		health.Strain = "the disk is full"
	case health.DiskLow:
		health.Strain = "the disk is nearly full"
	case stalled:
		health.Strain = "a write to the log has stalled"
	case h.log.Backlog()+h.pulling.Load() > strainedBacklog:
		health.Strain = "writing the log is behind"
	case h.gauges.applyBacklog.Load() > strainedBacklog:
		health.Strain = "applying entries is behind"
	case unflushed >= strainedMemtables:
		health.Strain = "flushing is behind"
	case compactionIsBehind(metrics):
		health.Strain = "compaction is behind"
	case h.log.Bytes() > room/2 && len(h.snapshots.pins()) > 0:
		health.Strain = "the log that a snapshot needs has half of the free disk"
	case h.cfg.Strain != nil:
		health.Strain = h.cfg.Strain()
	}
	if before := h.gauges.health.Swap(&health); before == nil && health.DiskFull || before != nil && before.DiskFull != health.DiskFull {
		if health.DiskFull {
			h.cfg.Logger.Error("the disk is full: this node takes no more writes until space is freed", "dir", h.cfg.Dir, "freeBytes", health.FreeBytes)
		} else {
			h.cfg.Logger.Info("the disk has space again", "freeBytes", health.FreeBytes)
		}
	}
	h.setFlags(flagStrained, health.Strain != "")
	h.setFlags(flagFull, health.DiskFull)
	h.setFlags(flagBrim, brim)
	h.setFlags(flagStalled, stalled)
}

// compactionIsBehind holds only while waiting will help. Shards that arrive one after another leave
// files that each overlap the next. Those are many sublevels but no depth, so Pebble lets them be.
func compactionIsBehind(m *pebble.Metrics) bool {
	return m.Levels[0].Sublevels >= strainedSublevels && (m.Compact.NumInProgress > 0 || m.Levels[0].FillFactor >= 1)
}

// tidy tells the log what it may forget, and keeps the data store's disk from falling far behind.
func (h *Host) tidy() {
	h.tellNeeds()
	h.checkCopies()
	h.snapshots.expire(h.now())
	appliedTo := map[*group]uint64{} // read first, so that the iterator below is not older
	for _, g := range h.allGroups() {
		appliedTo[g] = g.appliedTo.Load()
	}
	// This iterator skips the memtables, so it sees what a crash would leave.
	durable, err := h.cfg.DB.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	must(err)
	defer durable.Close()
	pins := h.snapshots.pins()
	behind, advanced := false, false
	for g, appliedTo := range appliedTo {
		if g.flushed < appliedTo {
			index := min(appliedTo, flushedIndex(durable, g.id))
			advanced, g.flushed = advanced || index > g.flushed, max(index, g.flushed)
		}
		behind = behind || g.flushed < appliedTo
		g.log.Retain(raftlog.Retention{Flushed: min(g.flushed, appliedTo), Replicated: g.replicated.Load(), Pinned: pins[g.id]})
	}
	room := h.gauges.logRoom.Load()
	limit := min(room, h.cfg.LogBytes)
	h.log.Trim(raftlog.Limits{Kept: limit, Pinned: room})
	if len(pins) > 0 {
		limit = room // No flush would shorten the log.
	}
	if advanced || !behind {
		h.gauges.flushedAt = h.now()
		h.gauges.bodies.Store(0)
	} else if waited := h.now() - h.gauges.flushedAt; waited >= flushTicks || (h.log.Bytes() > limit || h.gauges.bodies.Load() > flushBodies) && waited >= idleTicks {
		h.gauges.flushedAt = h.now()
		_, err := h.cfg.DB.AsyncFlush()
		must(err)
	}
}

// flushedIndex returns the entry up to which a crash could not make a group need its log.
func flushedIndex(durable *pebble.Iterator, group uint16) uint64 {
	var state applied
	key := ownKey(group, keyState)
	if !durable.SeekGE(key) || !bytes.Equal(durable.Key(), key) || cbor.Unmarshal(durable.Value(), &state) != nil {
		return 0
	}
	if state.Condition == hollow {
		return math.MaxUint64
	}
	return state.Index
}
