package tap

import (
	"time"

	"github.com/larkfeed/atmirror/internal/handles"
)

// newChecker returns the channel's own, so that a backfill's checks and those of reads cannot crowd each other out.
// The channel has no word for an unchecked handle, so its lookups wait where those of reads are refused.
func newChecker(cfg handles.Config) *handles.Checker {
	cfg.TrustFor, cfg.Rate = 24*time.Hour, 0
	return handles.NewChecker(cfg)
}
