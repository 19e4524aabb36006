package sim

import (
	"math"
	"time"

	"github.com/larkfeed/atmirror/sim/spare"
)

// lateUnit is the unit of event.late, which so holds up to 6.5 s.
const lateUnit = 100 * time.Microsecond

// noteLate records how long after its time the account's last commit was handed to the relay. The account is locked.
func (n *Network) noteLate(a *account, late time.Duration) {
	spare.NoteLate(late)
	a.events[len(a.events)-1].late = uint16(min(max(late, 0)/lateUnit, math.MaxUint16))
	for most := n.stats.maxLate.Load(); int64(late) > most; most = n.stats.maxLate.Load() {
		n.stats.maxLate.CompareAndSwap(most, int64(late))
	}
}

// SentLate returns how long after its time the traffic's commit that made rev was handed to the relay.
// It is zero if a remote relay made the frame.
func (r Repo) SentLate(rev Rev) time.Duration {
	h := r.history()
	if i, ok := h.find(rev); ok {
		return time.Duration(h.events[i].late) * lateUnit
	}
	return 0
}
