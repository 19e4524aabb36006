// Package priority ranks the requests that compete for one host.
package priority

// Class says how urgent a request to a host is. A lower class is more urgent.
type Class uint8

// The classes, most urgent first.
const (
	Repair   Class = iota // a loaded repo has fallen out of step
	Hot                   // a repo that is not loaded yet commits often
	Busy                  // a repo that is not loaded yet has committed
	Backfill              // every other repo that is not loaded yet
	Keyless               // a repo that waits for its key, so that no host is asked for it
	Question              // a routine check of a loaded account's status

	NumClasses = 6
)

// A repo that waits for a repair also stands in one of these while commits wait for it. They only
// order a host's repairs: every job and permit for them is of the class Repair.
const (
	Awaited     Class = NumClasses + iota // by a commit
	MuchAwaited                           // by several
)

func (c Class) String() string {
	if c >= NumClasses {
		return "unknown"
	}
	return [NumClasses]string{"repair", "hot", "busy", "backfill", "keyless", "question"}[c]
}

// patience is how many turns in a row a waiting class lets others take. With
// every class waiting, repairs get about two turns in three.
var patience = [NumClasses]uint8{Repair: 255, Hot: 7, Busy: 11, Backfill: 15, Question: 15}

// Picker gives turns to the most urgent class, except that no class starves.
// The zero value is ready to use.
type Picker struct{ passedOver [NumClasses]uint8 }

// Pick gives one turn to a class that is waiting. It reports false if none is.
func (p *Picker) Pick(waiting [NumClasses]bool) (picked Class, ok bool) {
	for c := range Class(NumClasses) {
		if waiting[c] && (!ok || p.passedOver[c] >= patience[c]) {
			picked, ok = c, true
		}
	}
	for c := range Class(NumClasses) {
		if waiting[c] && c != picked {
			p.passedOver[c]++
		} else if waiting[c] {
			p.passedOver[c] = 0
		}
	}
	return picked, ok
}
