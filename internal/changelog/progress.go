package changelog

import (
	"cmp"
	"slices"

	"github.com/larkfeed/atmirror/internal/store"
)

// Progress is how far a consumer has acknowledged one shard.
type Progress struct {
	_    struct{} `cbor:",toarray"`
	Name string
	Spec []byte
	// Backlog is the size of the log after its ack, and Oldest the position of the first entry there.
	Backlog, Oldest uint64
	// LoadsLeft counts the load numbers after its ack.
	LoadsLeft uint32
	AckedAt   uint64

	Lapsed, Restored bool
}

// AllProgress describes the shard's consumers. v must be a snapshot.
func AllProgress(v store.View) ([]Progress, error) {
	h, err := v.Header()
	if err != nil {
		return nil, err
	}
	rows, err := v.Consumers()
	if err != nil {
		return nil, err
	}
	acks, err := Acks(v)
	if err != nil {
		return nil, err
	}
	log := h.Changes
	place := func(c store.Consumer) uint64 { return cmp.Or(acks[c.ID].Position.Log, c.Began) }
	// Many consumers stand between the same two entries, and so share a look at the log.
	slices.SortFunc(rows, func(a, b store.Consumer) int { return cmp.Compare(place(a), place(b)) })
	var next, size uint64
	all := make([]Progress, 0, len(rows))
	for _, c := range rows {
		if place(c) >= next {
			next = log.Head + 1
			err := v.Changes(place(c), func(position uint64, _ []byte) (bool, error) { next = position; return false, nil })
			if err == nil {
				size, err = sizeAt(v, log, place(c))
			}
			if err != nil {
				return nil, err
			}
		}
		ack := acks[c.ID]
		p := Progress{
			Name: c.Name, Spec: c.Spec, Backlog: log.Bytes - size, LoadsLeft: log.Loads - min(log.Loads, ack.Position.Loads),
			AckedAt: ack.At, Lapsed: ack.Position.lapsed(log, c) || checkSure(log, c, c.Numbered) != nil, Restored: c.Loss == store.CertainLoss || c.Refused,
		}
		if own := ack.Position.Own; own != 0 && own < c.Own.Head {
			p.Backlog, p.Oldest = p.Backlog+c.Own.Head-own, c.Began
		} else if p.Backlog > 0 {
			p.Oldest = next
		}
		all = append(all, p)
	}
	return all, nil
}
