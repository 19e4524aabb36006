package actor

import "github.com/larkfeed/atmirror/internal/atp"

// InLog is a repo's place in its shard's change log. Package changelog keeps it.
type InLog struct {
	// Load numbers the repo's present copy among the shard's first loads. It outlasts a purge.
	Load uint32
	// Last is the position of the repo's newest entry.
	Last uint64
	// Hidden is the position since which its entries have said that it is not active, or 0.
	Hidden uint64
	// Reason is the status that the log last gave it, or empty if it is shown. After a purge it lasts until the next load.
	Reason string
	// Forgotten is set from when the account is deleted or removed before its first load, until that load.
	Forgotten bool
	// Had and HadNot are Apps and Skipped as format 1 left them. They say which consumers of that format have the repo.
	Had    uint32
	HadNot AppSet
	// Streamed is the earliest date in the revisions and keys of the commits that came while it had no copy, or 0.
	// With Ahead, it is the date from which the log has its records as news, or 0 if it has none.
	Streamed atp.Rev
	// Ahead is the revision of a first load until the next commit applies, since the stream may yet bring commits that the load had.
	Ahead atp.Rev
	// Untold is set from when one of those has moved Streamed back, until the log says so. Retold is set from then on.
	Untold, Retold bool
	// HasStatus is set if the log was given the present status while the repo was parked, ahead of the apps.
	HasStatus bool
}
