package changelog

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// Position is a consumer's place in one shard. The zero Position stands for its last ack.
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

	// Own is its place in the log that it had in format 1, until it has read that to the end.
	Own uint64
	// Slot is the next item's. Cursors leave it out, so only a reader that acks positions itself can use it.
	Slot uint64
}

// IsZero reports whether p stands for the last ack.
func (p Position) IsZero() bool { return p.Log == 0 && p.Own == 0 }

// After reports whether p is further on than q.
func (p Position) After(q Position) bool {
	return cmp.Or(cmp.Compare(p.Log, q.Log), cmp.Compare(p.Own, q.Own), cmp.Compare(p.Loads, q.Loads)) > 0
}

// recovering returns the position from which a consumer at p is sent the repos that may differ.
func (p Position) recovering(log store.ChangeLog) Position {
	next := Position{Log: log.Head, Stale: cmp.Or(p.Stale, p.Log), StaleLoads: max(p.StaleLoads, p.Loads), Doubt: p.Doubt, Slot: p.Slot}
	if p.Own != 0 {
		next.Stale = allStale
	}
	return next
}

// allStale is the Stale of a consumer that has missed changes from before the log began.
const allStale = 1

// afterRestore returns where a consumer goes on that was at p when the mirror went back
// to a backup. Past its ack in the backup, nothing is known of what it was sent.
func (p Position) afterRestore(log store.ChangeLog, backup store.BackupEnd, now time.Time) Position {
	next := p.recovering(log)
	next.Stale, next.StaleLoads = max(min(next.Stale, backup.Acked), allStale), min(next.StaleLoads, backup.Loads)
	next.Doubt = max(p.Log, PositionAt(now))
	return next
}

// Append encodes p with Log as its distance from base, which is no lower.
func (p Position) Append(dst []byte, base uint64) []byte {
	fields := [...]uint64{0, uint64(p.Loads), p.Stale, uint64(p.StaleLoads), p.Doubt, uint64(p.Cluster), p.Own, p.Slot}
	if p.Log != 0 {
		fields[0] = base - p.Log + 1
	}
	present := len(dst)
	dst = append(dst, 0)
	for i, n := range fields {
		if n != 0 {
			dst = binary.AppendUvarint(dst, n)
			dst[present] |= 1 << i
		}
	}
	return dst
}

// DecodePosition reads what Append wrote, and returns the bytes after it.
func DecodePosition(b []byte, base uint64) (p Position, rest []byte, err error) {
	d := decoder{rest: b}
	var fields [8]uint64
	present := d.take(1)[0]
	for i := range fields {
		if present&(1<<i) != 0 {
			fields[i] = d.uvarint()
		}
	}
	if fields[0] != 0 {
		p.Log = base - fields[0] + 1
	}
	p.Loads, p.Stale, p.StaleLoads, p.Doubt = uint32(fields[1]), fields[2], uint32(fields[3]), fields[4]
	p.Cluster, p.Own, p.Slot = uint32(fields[5]), fields[6], fields[7]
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
	w.PutAck(consumer, a.Position.Append(appendUvarints(buf[:0], a.At, a.Position.Log), a.Position.Log))
}

// Acks returns each consumer's ack by its ID.
func Acks(v store.View) (map[uint32]Ack, error) {
	acks := map[uint32]Ack{}
	err := v.Acks(func(consumer uint32, row []byte) error {
		d := decoder{rest: row}
		at, base := d.uvarint(), d.uvarint()
		p, _, err := DecodePosition(d.rest, base)
		acks[consumer] = Ack{p, at}
		return err
	})
	return acks, err
}
