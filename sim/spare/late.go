package spare

import (
	"sync/atomic"
	"time"
)

// A count of cores is not enough when the machine gives less than it seems to have. So once a commit is
// tooLate, bulk work stands still until none has been for calm. It goes on after longestWay regardless.
const tooLate, calm, longestWay = 10 * time.Millisecond, 5 * time.Millisecond, 200 * time.Millisecond

var (
	givesWay atomic.Bool
	lastLate atomic.Int64 // in Unix nanoseconds
)

// NoteLate is told how long after its time each commit was made.
func NoteLate(late time.Duration) {
	if late > tooLate && givesWay.Load() {
		lastLate.Store(time.Now().UnixNano())
	}
}

func giveWay() {
	for began := time.Now(); givesWay.Load() && time.Since(began) < longestWay; {
		wait := time.Until(time.Unix(0, lastLate.Load()).Add(calm))
		if wait <= 0 {
			return
		}
		time.Sleep(wait)
	}
}
