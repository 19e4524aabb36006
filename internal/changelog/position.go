package changelog

import (
	"cmp"
	"encoding/binary"

	"github.com/larkfeed/atmirror/internal/store"
)

// Position is a consumer's place in one shard. One without a Log or an Own stands for an ack, unless it is [Empty].
type Position struct {
	_ struct{} `cbor:",toarray"`
	// It has the repos with load numbers up to Loads, as they were after the entry at Log.
	Log   uint64
	Loads uint32

	// Stale is set while it recovers, which begins again from load 0. It then also
	// has the repos up to StaleLoads, as they were at the position Stale. StaleLoads alone is
	// set while those have their turns again after a resume, and it has them as they are.
	Stale      uint64
	StaleLoads uint32
	// Branch names its marks. Each recovery begins a new one, since other cursors of the consumer go on holding what
	// they held. StaleBranch is the one that it had at Stale.
	Branch, StaleBranch uint32
	// MayHoldMore is set after a restore. It may then hold something of a repo that the mirror has yet to load.
	MayHoldMore uint64
	// Timeline is the log's when the position was given out.
	Timeline uint32
	// Seen, while it is above Log, is how far the log must reach to have the consumer's marks and row as the position needs them.
	Seen uint64
	// Named is the log's when it was last sent anything. Format 2 did not record that.
	Named uint64
	// Lineage is the log's. It tells a cluster that shares a past with this one from a stranger.
	Lineage uint32

	// Own is its place in the log that it had in format 1, until it has read that to the end.
	Own uint64
	// Slot is the next item's. Cursors leave it out, so only a reader that acks positions itself can use it.
	// In the log of format 1 it is 0 until a restore, and each byte has a slot, as it had then.
	Slot uint64

	// Asked says which ack it stands for: the one at that time, when a connection without a cursor
	// began that had yet to hear from the shard. Without it, that is the last one.
	Asked uint64
}

// IsZero reports whether p stands for an ack.
func (p Position) IsZero() bool { return p.Log == 0 && p.Own == 0 }

// NextSlot returns a slot between those of the items before and after p.
func (p Position) NextSlot() uint64 { return cmp.Or(p.Slot, p.Own) }

// After reports whether p is further on than q.
func (p Position) After(q Position) bool {
	return cmp.Or(cmp.Compare(p.Log, q.Log), cmp.Compare(p.Own, q.Own), cmp.Compare(p.Loads, q.Loads)) > 0
}

// Append encodes p with Log as its distance from base, which is no lower. The fields that are left out were those of format 2.
func (p Position) Append(dst []byte, base uint64) []byte {
	fields := [positionFields]uint64{
		0: distance(base, p.Log), 1: uint64(p.Loads), 5: p.MayHoldMore, 6: p.Slot, 7: p.Stale, 8: uint64(p.StaleLoads), 10: uint64(p.Timeline), 11: p.Own, 12: p.Asked,
		15: uint64(p.Lineage), 16: uint64(p.Branch), 17: uint64(p.StaleBranch), 18: max(p.Seen, p.Log) - p.Log,
	}
	if p.Named <= base {
		fields[13] = distance(base, p.Named)
	} else {
		fields[14] = p.Named - base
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

const positionFields = 19

// distance turns a position into one more than its distance from base, and back. It keeps 0.
func distance(base, n uint64) uint64 {
	if n == 0 {
		return 0
	}
	return base + 1 - n
}

// DecodePosition reads what Append wrote, and returns the bytes after it.
func DecodePosition(b []byte, base uint64) (p Position, rest []byte, err error) {
	d := decoder{rest: b}
	var f [positionFields]uint64
	for i, present := 0, d.uvarint(); present != 0 && i < len(f); i, present = i+1, present>>1 {
		if present&1 != 0 {
			f[i] = d.uvarint()
		}
	}
	p = Position{
		Log: distance(base, f[0]), Loads: uint32(f[1]), MayHoldMore: f[5], Slot: f[6], Stale: f[7], StaleLoads: uint32(f[8]),
		Timeline: uint32(f[10]), Own: f[11], Asked: f[12], Named: distance(base, f[13]), Lineage: uint32(f[15]),
		Branch: uint32(f[16]), StaleBranch: uint32(f[17]),
	}
	if f[14] != 0 {
		p.Named = base + f[14]
	}
	if f[18] != 0 {
		p.Seen = p.Log + f[18]
	}
	return p, d.rest, d.err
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
