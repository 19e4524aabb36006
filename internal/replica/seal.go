package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/replica/raftlog"
)

// A run keeps a seal in its machine's memory, where it outlasts the process and no copy of the disk has it. The seal
// counts what the disk has stored, before any of that is acknowledged. A start whose disk matches it has forgotten nothing,
// so it is that run again, as if it had been paused: it keeps the rank, and its replicas go on where they were.
//
// A copy that has run elsewhere has a higher rank, and shuts this run out as it would the paused one (incarnation.go).
// That leaves a machine that was taken back with its memory, against which the peers vouch (vouch.go).

// maxPast bounds the runs that have ended in a row before anyone vouched for them.
const maxPast = 16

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
	sealCounts

	file    *sealFile // nil if there is none
	writes  bool      // the cluster's version has seals
	ended   bool      // a copy has displaced this run, so it gets no new file
	problem error
}

// openSeal returns what the node's last seal held. It is called with the seal's lock, or before anything runs.
func (h *Host) openSeal() (counts sealCounts, record []byte) {
	if s := &h.seal; h.cfg.SealDir != "" && s.file == nil && !s.ended {
		s.file, counts, record, s.problem = openSealFile(h.cfg.SealFS, h.cfg.SealDir, h.id)
	}
	return counts, record
}

// continueRun returns the run to start as, and false unless the seal matches the disk, which has these pins.
func (h *Host) continueRun(of map[uint64]Incarnation) (run Incarnation, sealed bool) {
	var old sealRecord
	counts, record := h.openSeal()
	if cbor.Unmarshal(record, &old) != nil {
		return run, false
	}
	old.Past = append(old.Past, old.Run.Boot)
	if own := of[h.id]; !slices.Contains(old.Past, own.Boot) || own.Rank > old.Run.Rank || old.Run.Boot > math.MaxUint64-1<<33 ||
		raftlog.Syncs(h.cfg.FS, h.cfg.Dir) < counts.syncs || h.countPins(of) < counts.pins {
		h.cfg.Logger.Warn("this disk is not as the last run on this machine left it, so its replicas hear every voter before they take part")
		return run, false
	}
	if len(old.Past) > maxPast {
		old.Past = slices.Delete(old.Past, 1, 2)
	}
	old.Run.Boot += 2 + 2*uint64(rand.Uint32())
	s := &h.seal
	s.sealRecord, s.sealCounts, s.writes = old, counts, true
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

// kept is called with the seal's lock, as are saveSeal and removeSeal.
func (s *seal) kept() bool { return s.writes && s.file != nil && s.file.file != nil }

func (h *Host) saveSeal() {
	if s := &h.seal; s.kept() {
		s.problem = s.file.write(s.sealCounts, encode(s.sealRecord))
	}
}

// tendSeal makes a new file if the last has failed or gone, as when a logout empties /dev/shm. Memory has all that
// it must say, and no write passes while the lock is held, so it is the seal that an unbroken run would have.
func (h *Host) tendSeal() {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writes || s.file != nil && s.file.inPlace() {
		return
	} else if s.file != nil {
		s.file.close()
		s.file = nil
	}
	h.openSeal()
	h.saveSeal()
}

func (h *Host) removeSeal() {
	h.seal.ended = true
	if f := h.seal.file; f != nil && f.file != nil {
		f.remove()
	}
}

// countInSeal notes something that the disk has stored, before anyone is told of it.
func (h *Host) countInSeal(count *uint64, now uint64) {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if *count = now; s.kept() {
		s.problem = s.file.write(s.sealCounts, nil)
	}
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
		s.file.close()
		s.file = nil
	}
}

// whyUnsealed says why the node's next start will have to hear every voter, or is nil. So it is while the cluster's version has no seals.
func (h *Host) whyUnsealed() error {
	s := &h.seal
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writes {
		return nil
	}
	return s.problem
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
