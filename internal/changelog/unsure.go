package changelog

import (
	"fmt"

	"github.com/larkfeed/atmirror/internal/store"
)

// The resync of a damaged copy may lack deletes. Other readers are stopped at its entry, and consumers can have the repo replaced.
// Tap's channel cannot, and can refuse a client only as it connects. So it is stopped at once, until an operator has chosen.

// checkSure refuses a numbered reader that such a resync may leave with a deleted record.
func checkSure(log store.ChangeLog, c store.Consumer, numbered bool) error {
	if !numbered || log.Unsure <= max(c.Began, c.Excused) {
		return nil
	}
	return fmt.Errorf("%w: a damaged repo was resynced, so some of its deletes may be missing; `atmirror consumers resume %s` goes on without them", ErrLapsed, c.Name)
}
