package changelog

import (
	"cmp"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store"
)

// Position is a consumer's place in one shard. One without a Log or an Own stands for an ack.
type Position struct {
	_ struct{} `cbor:",toarray"`
	// It has the repos with load numbers up to Loads, as they were after the entry at Log.
	Log   uint64
	Loads uint32

	// Stale is set while it recovers, which begins again from load 0. It then also
	// has the repos up to StaleLoads, as they were at the position Stale.
	Stale      uint64
	StaleLoads uint32
	// Doubt is set after a restore. Until that time it may have been sent what the mirror has lost.
	Doubt uint64
	// Cluster is set in a position that another cluster gave out, and identifies that one.
	Cluster uint32
	// Passed sums up the entries that a restored mirror would not make again. Recheck is
	// set while it recovers from a restore that has lost some of them.
	Passed  Passed
	Recheck Recheck

	// Own is its place in the log that it had in format 1, until it has read that to the end.
	Own uint64
	// Slot is the next item's. Cursors leave it out, so only a reader that acks positions itself can use it.
	Slot uint64

	// Asked says which ack it stands for: the one at that time, when a connection without a cursor
	// began that had yet to hear from the shard. Without it, that is the last one.
	Asked uint64
}

// IsZero reports whether p stands for an ack.
func (p Position) IsZero() bool { return p.Log == 0 && p.Own == 0 }

// After reports whether p is further on than q.
func (p Position) After(q Position) bool {
	return cmp.Or(cmp.Compare(p.Log, q.Log), cmp.Compare(p.Own, q.Own), cmp.Compare(p.Loads, q.Loads)) > 0
}

// Append encodes p with Log as its distance from base, which is no lower. The positions in Passed are rounded up.
func (p Position) Append(dst []byte, base uint64) []byte {
	before := func(position, unit uint64) uint64 {
		if position == 0 {
			return 0
		}
		return (base-min(position, base))/unit + 1
	}
	fields := [positionFields]uint64{
		before(p.Log, 1), uint64(p.Loads), before(p.Passed.Told, passedUnit), before(p.Passed.Ordered, passedUnit), uint64(p.Passed.Repos),
		p.Doubt, p.Slot, p.Stale, uint64(p.StaleLoads), uint64(p.Recheck), uint64(p.Cluster), p.Own, p.Asked,
	}
	var present uint64
	for i, n := range fields {
		present |= min(n, 1) << i
	}
	dst = binary.AppendUvarint(dst, present)
	for _, n := range fields {
		if n != 0 {
			dst = binary.AppendUvarint(dst, n)
		}
	}
	return dst
}

const (
	positionFields = 13
	// passedUnit, a second, keeps cursors short.
	passedUnit = 1_000_000
)

// DecodePosition reads what Append wrote, and returns the bytes after it.
func DecodePosition(b []byte, base uint64) (p Position, rest []byte, err error) {
	d := decoder{rest: b}
	var f [positionFields]uint64
	for i, present := 0, d.uvarint(); present != 0 && i < len(f); i, present = i+1, present>>1 {
		if present&1 != 0 {
			f[i] = d.uvarint()
		}
	}
	position := func(before, unit uint64) uint64 {
		if before == 0 {
			return 0
		}
		return base - (before-1)*unit
	}
	return Position{
		Log: position(f[0], 1), Loads: uint32(f[1]), Passed: Passed{Told: position(f[2], passedUnit), Ordered: position(f[3], passedUnit), Repos: RepoGroups(f[4])},
		Doubt: f[5], Slot: f[6], Stale: f[7], StaleLoads: uint32(f[8]), Recheck: Recheck(f[9]), Cluster: uint32(f[10]), Own: f[11], Asked: f[12],
	}, d.rest, d.err
}

// Ack is a consumer's last acknowledgement in one shard.
type Ack struct {
	Position Position
	At       uint64 // when it was saved, in Unix microseconds, or 0 if it has never acked
}

// Put writes the ack.
func (a Ack) Put(w *store.Writes, consumer uint32) {
	var buf [64]byte
	w.PutAck(consumer, a.append(buf[:0]))
}

func (a Ack) append(dst []byte) []byte {
	return a.Position.Append(appendUvarints(dst, a.At, a.Position.Log), a.Position.Log)
}

func decodeAck(row []byte) (Ack, error) {
	d := decoder{rest: row}
	at, base := d.uvarint(), d.uvarint()
	p, _, err := DecodePosition(d.rest, base)
	return Ack{p, at}, err
}

// Acks returns each consumer's ack by its ID.
func Acks(v store.View) (map[uint32]Ack, error) {
	acks := map[uint32]Ack{}
	err := v.Acks(func(consumer uint32, row []byte) (err error) {
		acks[consumer], err = decodeAck(row)
		return err
	})
	return acks, err
}
