package changelog

import (
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// A reader without a consumer wants what happens, and not what was there before. A first load is
// the former if the account is young: all that it has was written while the log was being kept.
// Its commits would then have been in the log, had they come before its download.

// youngFor bounds the records that are read to find out that an account is old.
const youngFor = 7 * 24 * time.Hour

// oldest returns the earliest date in a first load's revision and record keys, or 0 if that is long ago.
func oldest(c *app.Change) uint64 {
	first := c.Rev
	for op := range c.Ops {
		_, rkey := atp.SplitPath(op.Path)
		if date, ok := atp.RevFromText(rkey); ok {
			first = min(first, date)
		}
		if c.Rev.Time().Sub(first.Time()) > youngFor {
			return 0
		}
	}
	return PositionAt(first.Time())
}

// sendYoung sends a young account's first load.
func (r *reader) sendYoung(e *Entry) error {
	if r.view.Reader == nil {
		return errNeedsStore
	}
	p, err := r.pastOf(store.Load{Number: e.before.Load, DID: e.part.DID}, e.At)
	switch r.work += repoWork; {
	case err != nil:
		return err
	case p.readable || p.untold:
		return r.send(e.part, e.At, r.records(p), fromCopy)
	case r.Page.Path != "":
		return ErrInterrupted
	}
	return nil
}
