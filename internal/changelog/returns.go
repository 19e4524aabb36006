package changelog

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Returns finds the loads that followed a purge, which format 2 did not record.
type Returns struct{ latest roaring.Bitmap }

// Note must first see the state of each of the shard's accounts.
func (r *Returns) Note(s *actor.State) { r.latest.Add(s.InLog.Load) }

// Unrecorded returns the rows that are to be written again.
func (r *Returns) Unrecorded(v store.View, log store.ChangeLog) (rows []store.Load, _ error) {
	const page = 4096
	logged, err := loggedReturns(v, log)
	if err != nil {
		return nil, err
	}
	earlier := map[string]bool{} // the accounts of the loads so far that have had another since
	for after := uint32(0); ; {
		loads, err := v.Loads(log, after, log.Loads, page)
		for _, load := range loads {
			if after = load.Number; (earlier[load.DID] || logged.Contains(load.Number)) && !load.Returned {
				load.Returned = true
				rows = append(rows, load)
			}
			if !r.latest.Contains(load.Number) {
				earlier[load.DID] = true
			}
		}
		if len(loads) < page || err != nil {
			return rows, err
		}
	}
}

// loggedReturns finds the loads that their entries call returns. Nothing else shows that of an account which format 1 purged.
func loggedReturns(v store.View, log store.ChangeLog) (*roaring.Bitmap, error) {
	loads := roaring.New()
	if log.Format1Loads == 0 {
		return loads, nil
	}
	return loads, v.Changes(log.Start, func(position uint64, row []byte) (bool, error) {
		e, err := DecodeEntry(position, row)
		if e.returned {
			loads.Add(e.before.Load)
		}
		return true, err
	})
}

// RenewSlots goes with such rows. They can add items to what Tap has been sent and has not acked, so all of that gets new ids.
func (cs *Consumers) RenewSlots(u Update) {
	for _, c := range cs.byName {
		if c.givesOutSlots() {
			cs.shift(u, c, unackedSlots)
			u.PutConsumer(c.Consumer)
		}
	}
}
