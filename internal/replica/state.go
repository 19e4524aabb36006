package replica

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/larkfeed/atmirror/internal/files"
	"github.com/larkfeed/atmirror/internal/replica/raftlog"
	"github.com/larkfeed/atmirror/internal/store/bulk"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// This package's own keys in the data store are a group's prefix, 0, and one of these.
const (
	keyState     = 's' // applied
	keyProgress  = 'p' // fetchProgress
	keyUnused    = 'u' // never set; deleting it marks a moment
	keyReclaimed = 'r' // set once a dropped group's keys have been compacted away
	keyNode      = 'n' // the node's id; in MetaGroup only
	keyExtent    = 'x' // true once the log has an extent; in MetaGroup only
)

func ownKey(group uint16, name byte) []byte { return []byte{byte(group >> 8), byte(group), 0, name} }

// spanStep is the distance between the prefixes of a shard's spans, and above every shard's number.
const spanStep = 0x4000

// dataSpans bound the keys that a group's entries may write, in order. A shard has three, told apart
// by the two highest bits, so that rows which change at different rates can lie in different files.
func dataSpans(group uint16) (spans []pebble.KeyRange) {
	if group == MetaGroup {
		return []pebble.KeyRange{{Start: []byte{0xFF, 0xFF, 1}, End: bytes.Repeat([]byte{0xFF}, 32)}}
	}
	for _, prefix := range [...]uint16{group, group + spanStep, group + 2*spanStep} {
		spans = append(spans, pebble.KeyRange{Start: []byte{byte(prefix >> 8), byte(prefix), 1}, End: binary.BigEndian.AppendUint16(nil, prefix+1)})
	}
	return spans
}

// checkBatch refuses a batch that is malformed or that reaches outside its group.
func checkBatch(group uint16, repr []byte) (err error) {
	defer func() {
		if recover() != nil { // Pebble's reader panics on a batch that ends right after a key.
			err = pebble.ErrInvalidBatch
		}
	}()
	header, ok := batchrepr.ReadHeader(repr)
	if !ok {
		return pebble.ErrInvalidBatch
	}
	spans := dataSpans(group)
	var count uint32
	for r := batchrepr.Read(repr); len(r) > 0; count++ {
		kind, key, value, _, err := r.Next()
		if err != nil {
			return err
		}
		holds := func(s pebble.KeyRange) bool {
			return bytes.Compare(key, s.Start) >= 0 && bytes.Compare(key, s.End) < 0 &&
				(kind != pebble.InternalKeyKindRangeDelete || bytes.Compare(value, s.End) <= 0)
		}
		if !slices.ContainsFunc(spans, holds) {
			return fmt.Errorf("key %x is outside group %d", key, group)
		}
	}
	if count != header.Count {
		return pebble.ErrInvalidBatch
	}
	return nil
}

// members is a group's configuration. Its slices are never changed in place.
type members struct {
	_        struct{} `cbor:",toarray"`
	Since    uint64   // the index of the entry that set it
	Voters   []uint64
	Learners []uint64
	// During a joint change: the old voters, and those of them that will be learners.
	Outgoing, NextLearners []uint64
}

func membersOf(cs *pb.ConfState, since uint64) members {
	return members{Since: since, Voters: cs.Voters, Learners: cs.Learners, Outgoing: cs.VotersOutgoing, NextLearners: cs.LearnersNext}
}

func (m members) confState() *pb.ConfState {
	return &pb.ConfState{Voters: m.Voters, Learners: m.Learners, VotersOutgoing: m.Outgoing, LearnersNext: m.NextLearners, AutoLeave: new(m.joint())}
}

func (m members) joint() bool { return len(m.Outgoing) > 0 }

// allVoters lists the old and the new voters.
func (m members) allVoters() []uint64 { return union(m.Voters, m.Outgoing) }

// partners lists the voters with each of which a node makes up the old voters, or the new.
func (m members) partners(node uint64) (others []uint64) {
	for _, voters := range [...][]uint64{m.Voters, m.Outgoing} {
		if i := slices.Index(voters, node); i >= 0 && len(voters) == 2 {
			others = append(others, voters[1-i])
		}
	}
	return others
}

// quorum reports whether the nodes for which in holds can commit.
func (m members) quorum(in func(node uint64) bool) bool {
	for _, voters := range [...][]uint64{m.Voters, m.Outgoing} {
		n := 0
		for _, node := range voters {
			if in(node) {
				n++
			}
		}
		if len(voters) > 0 && n <= len(voters)/2 {
			return false
		}
	}
	return true
}

func union(sets ...[]uint64) []uint64 {
	all := slices.Concat(sets...)
	slices.Sort(all)
	return slices.Compact(all)
}

// condition says what a group's keys in the data store are worth.
type condition uint8

const (
	whole     condition = iota // they are the state at the applied index
	hollow                     // they are being replaced by a snapshot
	importing                  // they are part of an Import
	dropped                    // there are none, and the replica is gone
)

// applied describes a group's data, and is written in the same batch as every change to it.
type applied struct {
	_           struct{} `cbor:",toarray"`
	Condition   condition
	Term, Index uint64
	Stamp       stamp // of the last proposal that was applied
	Members     members
}

func (a applied) position() raftlog.Position { return raftlog.Position{Term: a.Term, Index: a.Index} }

// encode is for this package's own types, which always have an encoding.
func encode(v any) []byte {
	b, err := cbor.Marshal(v)
	must(err)
	return b
}

// readKey decodes one of this package's keys into v, and leaves v alone if there is none.
func readKey(r pebble.Reader, key []byte, v any) error {
	b, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	// Pebble gives a value that it cannot read as empty, and says so only at Close.
	undecodable := cbor.Unmarshal(b, v)
	if err := cmp.Or(closer.Close(), undecodable); err != nil {
		return fmt.Errorf("key %x of the data store: %w", key, err)
	}
	return nil
}

func readApplied(r pebble.Reader, group uint16) (a applied, err error) {
	err = readKey(r, ownKey(group, keyState), &a)
	return a, err
}

// rereadApplied outlasts a passing error.
func rereadApplied(r pebble.Reader, group uint16) (a applied, err error) {
	err = files.Reread(func() (err error) {
		a, err = readApplied(r, group)
		return err
	})
	return a, err
}

func (h *Host) stateOf(group uint16) *atomic.Pointer[applied] {
	return syncx.LoadOrNew[atomic.Pointer[applied]](&h.states, group)
}

// loadApplied reads a group's row only once, so that no later damage to it can end the process. Nothing may be storing it.
func (h *Host) loadApplied(group uint16) (applied, error) {
	known := h.stateOf(group)
	if known.Load() == nil {
		a, err := rereadApplied(h.cfg.DB, group)
		if err != nil {
			return a, err
		}
		known.CompareAndSwap(nil, &a)
	}
	return *known.Load(), nil
}

// store commits b, with the state that it leads to, and closes it.
func (h *Host) store(b *pebble.Batch, group uint16, a applied) {
	must(b.Set(ownKey(group, keyState), encode(a), nil))
	repr := b.Repr() // Commit takes a large one away.
	done := h.writing(group, repr)
	must(h.files.Commit(group, b))
	h.stateOf(group).Store(&a)
	done()
	h.wrote(group, repr)
	must(b.Close())
}

// wipe deletes a group's data, and stores the state that remains.
func (h *Host) wipe(group uint16, remains applied) {
	wipes := h.wipesOf(group)
	wipes.mu.Lock()
	defer wipes.mu.Unlock()
	wipes.count++
	b := h.cfg.DB.NewBatch()
	var all pebble.Batch
	for _, s := range dataSpans(group) {
		must(all.DeleteRange(s.Start, s.End, nil))
		it, err := h.cfg.DB.NewIter(&pebble.IterOptions{LowerBound: s.Start, UpperBound: s.End})
		must(err)
		// A needless tombstone would keep a snapshot's tables from the lowest level.
		if found := it.First(); it.Close() != nil || found {
			must(b.DeleteRange(s.Start, s.End, nil))
		}
	}
	must(errors.Join(b.Delete(ownKey(group, keyProgress), nil), b.Delete(ownKey(group, keyReclaimed), nil)))
	h.store(b, group, remains)
	h.wrote(group, all.Repr())
	h.files.Recount(group)
}

func (h *Host) wrote(group uint16, repr []byte) {
	if h.cfg.OnWrite != nil && group != MetaGroup {
		h.cfg.OnWrite(group, repr)
	}
}

// addRepr copies a batch's writes into b. Pebble would keep and alter the original, which the log shares.
func addRepr(b *pebble.Batch, repr []byte) {
	var source pebble.Batch
	must(source.SetRepr(repr))
	must(b.Apply(&source, nil))
}

// addLean is addRepr for a batch whose large values may belong in the data store's files. They are pinned there, for b's commit.
func (h *Host) addLean(b *pebble.Batch, group uint16, repr []byte, pins *bulk.Pins) {
	lean, err := h.files.Put(group, repr, pins)
	must(err)
	addRepr(b, lean)
}

// must stops the process on an error after which the replica could only diverge.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("replica: %w", err))
	}
}
