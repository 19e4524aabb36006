package judge

import (
	"slices"

	"github.com/larkfeed/atmirror/sim"
)

// mayBeInBackup reports whether all the revisions that a consumer holds were made in time for an epoch's backup.
func (j *judge) mayBeInBackup(e *epoch, held []sim.Rev) bool {
	for r, rev := range held {
		if i, ok := j.find(int32(r), rev); !ok || j.state(int32(r), i).At >= e.saved {
			return false
		}
	}
	return true
}

// inherit gives a restored epoch what had been seen before the last backup began, since the backup must hold that.
func (j *judge) inherit(e, before *epoch, backups []Mark) {
	for _, backup := range slices.Backward(backups) {
		if !before.holds(backup.At) {
			continue
		}
		for r, seen := range e.seen {
			for i := range before.floor(int32(r), backup.At) + 1 {
				seen[i] = e.from
			}
			if seen[0] == e.from {
				j.Checked["repos in a backup"]++
			}
		}
		return
	}
}
