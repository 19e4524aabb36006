package judge

import "slices"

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
