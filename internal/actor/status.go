package actor

// The operator's statuses, besides Untracked.
const (
	Erased  = "erased"  // removed, with its identity, and from the disks at once
	Blocked = "blocked" // hidden
)

// PublicStatus gives a status as other people's protocols know it.
func PublicStatus(status string) string {
	switch status {
	case Erased:
		return Deleted
	case Blocked:
		return Takendown
	}
	return status
}
