package changelog

import (
	"time"

	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// A reader without a consumer wants what happens, and not what was there before. A first load is
// the former if the account is young: all that it has was written while the log was being kept.
// Its commits would then have been in the log, had they come before its download. So is the
// load of an account that returns after a purge, at which the reader was told to forget it.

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

// takeNews deals with an entry for a reader without a consumer.
func (r *reader) takeNews(e *Entry) error {
	if e.returned && r.Page.Path == "" {
		if r.view.Reader == nil {
			return errNeedsStore
		}
		status := e.part
		status.Kind = app.Status
		if err := r.send(status, e.At, decodeOps(nil), fromRow); err != nil {
			return err
		}
	}
	switch {
	case e.form != formLoad && e.form != formRepaired:
		return r.sendEntry(e)
	case e.young || e.returned:
		return r.sendLoad(e)
	}
	return nil
}

// sendLoad sends the records of a first load.
func (r *reader) sendLoad(e *Entry) error {
	if r.view.Reader == nil {
		return errNeedsStore
	}
	p, err := r.pastOf(store.Load{Number: e.before.Load, DID: e.part.DID}, e.At)
	switch r.work += repoWork; {
	case err != nil:
		return err
	case p.readable:
		return r.send(e.part, e.At, r.records(p), fromCopy)
	case r.Page.Path != "":
		return ErrInterrupted
	}
	return nil
}
