package migrate

import (
	"github.com/larkfeed/atmirror/internal/actor"
)

// oldTheftRate is how many lookups a second the whole cluster makes for findOldThefts.
const oldTheftRate = 50

// findOldThefts is for format 3 and earlier, which saw no operation nullified or removed.
func (mg *Migrator) findOldThefts() error {
	_, err := mg.StepEach(oldTheftRate, (*actor.Repo).MayHoldATheft, (*actor.Repo).NeedKey)
	return err
}
