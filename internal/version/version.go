// Package version numbers the encodings that nodes put on their disks and send to each other.
//
// A program can work at a [Range] of versions, and a cluster has one that is active. Every node writes only
// that one, so programs of neighbouring releases can be mixed, and a node can go back to the older.
// Package cluster raises the active version. docs/internals/encodings.md says how to change an encoding.
package version

import "fmt"

// The versions.
const (
	// First follows formats 1 to 3, which had no cluster version.
	First = 4
	// PacksInColumns keep records in fewer bytes.
	PacksInColumns = 5
	// Sixth adds the rows and calls that keep orders, recoveries and takedowns safe.
	Sixth = 6
	// Seventh adds seals, stored handle checks, marks and refused records.
	Seventh = 7
	// Eighth adds bulk files, packed posting lists, first-seen times, and reads that count, rank and go in batches.
	Eighth = 8
)

// Oldest and Newest bound this program's range. Oldest must not pass the last release's Newest.
// Data of an earlier version is raised to Oldest by a restore, or by a start after all nodes were stopped.
const Oldest, Newest = Sixth, Eighth

// Range is the versions at which a node can work.
type Range struct {
	Oldest int `json:"oldest"`
	Newest int `json:"newest"`
}

// Program returns this program's range.
func Program() Range { return Range{Oldest, Newest} }

// Meets reports whether two ranges have a version in common.
func (r Range) Meets(other Range) bool { return r.Oldest <= other.Newest && other.Oldest <= r.Newest }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint(r.Oldest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Newest)
}
