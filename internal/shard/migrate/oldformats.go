package migrate

import (
	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// oldTheftRate is how many lookups a second the whole cluster makes for findOldThefts.
const oldTheftRate = 50

// findOldThefts is for format 3 and earlier, which saw no operation nullified or removed.
func (mg *Migrator) findOldThefts() error {
	_, err := mg.StepEach(oldTheftRate, (*actor.Repo).MayHoldATheft, (*actor.Repo).NeedKey)
	return err
}

// RetryFrozen is for a lead that began before version 7. Earlier releases took a large record, an odd CID or a commit's
// optional field for a lasting fault, and waited for hours.
func (mg *Migrator) RetryFrozen() error {
	const page = 1000
	for _, tally := range []store.Tally{store.Behind, store.Failing} {
		for after := ""; mg.GiveWay() == nil; {
			dids, err := mg.View.Troubled(tally, after, page)
			if err == nil {
				err = mg.Each(mg.Ctx, dids, func(_ int, r *actor.Repo) { r.RetrySoon(mg.World()) })
			}
			if err != nil {
				return err
			} else if len(dids) < page {
				break
			}
			after = dids[page-1]
		}
	}
	return nil
}
