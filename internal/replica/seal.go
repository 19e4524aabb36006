package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A run keeps a seal in its machine's memory, where it outlasts the process and no copy of the disk has it. The seal
// counts what the disk has stored, before any of that is acknowledged. A start whose disk matches it has forgotten nothing,
// so it is that run again, as if it had been paused: it keeps the rank, and its replicas go on where they were.
//
// A copy that has run elsewhere has a higher rank, and shuts this run out as it would the paused one (incarnation.go).
// That leaves a machine that was taken back with its memory, against which the peers vouch (vouch.go).
//
// The file has the counts of syncs and of pins (8 bytes each), a checksum and a length (4 each), and a sealRecord.
const (
	sealSyncsAt  = 0
	sealPinsAt   = 8
	sealRecordAt = 16
	sealHeader   = 24
	// maxPast bounds the runs that have ended in a row before anyone vouched for them.
	maxPast = 16
)

type sealRecord struct {
	Run Incarnation
	// Past has the boots of the runs that this one claims to continue, until that is decided. Only the first took part.
	Past []uint64
	// Named has the peers that were last in reach, and know of the run that took part.
	Named  []uint64
	Met    map[uint64]meeting
	Groups map[uint16]hearsay
}

// hearsay is how a replica's hearing ended.
type hearsay struct {
	Term  uint64
	Floor raftlog.Position
	Sure  bool // it has forgotten nothing, even if its log is short of the floor
	Stale bool // it was under an earlier rank, so the replica must hear again
}

// seal has its record in memory even where no file can be kept.
type seal struct {
	mu sync.Mutex
	sealRecord
	vouching
	syncs, pins uint64

	file    vfs.File // nil if there is none
	lock    io.Closer
	writes  bool // the cluster's version has seals
	problem error
}

func (h *Host) sealPath() string {
	return h.cfg.SealFS.PathJoin(h.cfg.SealDir, fmt.Sprintf("%016x.seal", h.id))
}

// openSeal takes over the node's seal, and returns what that held. No later start can use it.
func (h *Host) openSeal() (held []byte) {
	s, cfg := &h.seal, &h.cfg
	if cfg.SealDir == "" || s.lock != nil {
		return nil
	}
	if cfg.SealFS == nil {
		dir, err := privateMemory(cfg.SealDir)
		if s.problem = err; err != nil {
			return nil
		}
		cfg.SealFS, cfg.SealDir = vfs.Default, dir
	}
	lock, err := cfg.SealFS.Lock(h.sealPath() + ".lock")
	if s.problem = err; err != nil {
		s.problem = fmt.Errorf("%s cannot be locked, as when a copy of this node runs on its machine: %w", h.sealPath(), err)
		return nil
	}
	s.lock = lock
	if f, err := cfg.SealFS.Open(h.sealPath()); err == nil {
		held, _ = io.ReadAll(f) // A part of it fails the checksum.
		f.Close()
	}
	s.file, s.problem = cfg.SealFS.Create(h.sealPath(), vfs.WriteCategoryUnspecified)
	if s.problem != nil {
		s.file = nil
		return nil
	}
	return held
}

// continueRun returns the run to start as, and false unless the seal matches the disk, which has these pins.
func (h *Host) continueRun(of map[uint64]Incarnation) (run Incarnation, sealed bool) {
	b := h.openSeal()
	if len(b) < sealHeader {
		return run, false
	}
	var old sealRecord
	text := b[sealHeader:][:min(len(b)-sealHeader, int(binary.BigEndian.Uint32(b[sealRecordAt+4:])))]
	if binary.BigEndian.Uint32(b[sealRecordAt:]) != crc32.Checksum(text, castagnoli) || cbor.Unmarshal(text, &old) != nil {
		return run, false
	}
	syncs, pins := binary.BigEndian.Uint64(b[sealSyncsAt:]), binary.BigEndian.Uint64(b[sealPinsAt:])
	old.Past = append(old.Past, old.Run.Boot)
	if own := of[h.id]; !slices.Contains(old.Past, own.Boot) || own.Rank > old.Run.Rank || old.Run.Boot > math.MaxUint64-1<<33 ||
		raftlog.Syncs(h.cfg.FS, h.cfg.Dir) < syncs || h.countPins(of) < pins {
		h.cfg.Logger.Warn("this disk is not as the last run on this machine left it, so its replicas hear every voter before they take part")
		return run, false
	}
	if len(old.Past) > maxPast {
		old.Past = slices.Delete(old.Past, 1, 2)
	}
	old.Run.Boot += 2 + 2*uint64(rand.Uint32())
	s := &h.seal
	s.sealRecord, s.syncs, s.pins, s.writes = old, syncs, pins, true
	if len(s.Named) == 0 {
		s.Run.Rank++
		s.dropClaim()
	}
	return s.Run, true
}

// countPins rises with each new rank of a peer.
func (h *Host) countPins(of map[uint64]Incarnation) (sum uint64) {
	for node, run := range of {
		if node != h.id {
			sum += run.Rank
		}
	}
	return sum
}

// editSeal changes the record, and returns once the file has it.
func (h *Host) editSeal(edit func(*seal)) {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	edit(s)
	h.saveSeal()
}

// saveSeal is called with the seal's lock.
func (h *Host) saveSeal() {
	s := &h.seal
	if s.file == nil || !s.writes {
		return
	}
	text := encode(s.sealRecord)
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.syncs), s.pins)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, crc32.Checksum(text, castagnoli)), uint32(len(text)))
	h.writeSeal(append(b, text...), 0)
}

// writeSeal leaves no seal rather than one that is behind.
func (h *Host) writeSeal(b []byte, at int64) {
	s := &h.seal
	if s.file == nil || !s.writes {
		return
	}
	if _, s.problem = s.file.WriteAt(b, at); s.problem != nil {
		h.removeSeal()
	}
}

// removeSeal is called with the seal's lock.
func (h *Host) removeSeal() {
	if s := &h.seal; s.file != nil {
		s.file.Close()
		s.file = nil
		must(h.cfg.SealFS.RemoveAll(h.sealPath()))
	}
}

// countInSeal notes something that the disk has stored, before anyone is told of it.
func (h *Host) countInSeal(count *uint64, at int64, now uint64) {
	h.seal.mu.Lock()
	defer h.seal.mu.Unlock()
	*count = now
	h.writeSeal(binary.BigEndian.AppendUint64(nil, now), at)
}

// breakSeal is for a disk that turns out to have forgotten something. The run goes on under a new rank.
func (h *Host) breakSeal(run Incarnation) {
	h.editSeal(func(s *seal) {
		s.Run = run
		s.dropClaim()
		clear(s.Groups)
	})
}

func (h *Host) closeSeal() {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil {
		s.file.Close()
	}
	if s.lock != nil {
		s.lock.Close()
	}
	s.file, s.lock = nil, nil
}

// whyUnsealed says why the node's next start will have to hear every voter, or is nil. So it is while the cluster's version has no seals.
func (h *Host) whyUnsealed() error {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writes {
		return nil
	} else if s.file == nil {
		return s.problem
	} else if _, err := h.cfg.SealFS.Stat(h.sealPath()); err != nil {
		return errors.New(h.sealPath() + " has been deleted")
	}
	return nil
}

// SealNames lists the peers of which most must vouch for the node's next start.
func (h *Host) SealNames() []uint64 {
	h.seal.mu.Lock()
	defer h.seal.mu.Unlock()
	return slices.Clone(h.seal.Named)
}

// hearsayOf returns how a replica's last hearing ended, and whether that is known.
func (h *Host) hearsayOf(group uint16) (hearsay, bool) {
	h.seal.mu.Lock()
	defer h.seal.mu.Unlock()
	heard, known := h.seal.Groups[group]
	return heard, known
}

func (h *Host) noteHearsay(group uint16, heard hearsay) {
	if was, known := h.hearsayOf(group); known && was == heard {
		return
	}
	h.editSeal(func(s *seal) {
		if s.Groups == nil {
			s.Groups = map[uint16]hearsay{}
		}
		s.Groups[group] = heard
	})
}

func (h *Host) forgetHearsay(group uint16) {
	if _, known := h.hearsayOf(group); known {
		h.editSeal(func(s *seal) { delete(s.Groups, group) })
	}
}
