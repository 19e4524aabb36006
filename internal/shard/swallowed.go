package shard

import (
	"slices"
	"strings"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/verify"
)

// deletesWait reports whether a commit has deletes to tell, of an account that is hidden before its first load.
func (r *repo) deletesWait(ev *verify.Event) bool {
	return r.Rev == 0 && !r.Active() && len(r.SwallowedDeletes(r.commitWorld(), ev)) > 0
}

// tellDeletes logs those of a commit that the first load covers, for readers who know the repo from elsewhere.
func (r *repo) tellDeletes(ev *verify.Event) error {
	l := r.l
	if r.Rev != 0 && r.InLog.Ahead == 0 {
		return nil
	}
	filters, wanted := l.changes.Filters()
	deletes := slices.DeleteFunc(r.SwallowedDeletes(r.commitWorld(), ev), func(op atp.Op) bool { return !filters[wanted].Match(op.Collection()) })
	if len(deletes) == 0 {
		return nil
	} else if told, err := r.deletesAreTold(ev.Rev); told || err != nil {
		return err
	}
	if deletes = slices.DeleteFunc(deletes, r.mayHold); len(deletes) == 0 {
		return nil
	}
	slices.SortFunc(deletes, func(a, b atp.Op) int { return strings.Compare(a.Path, b.Path) })
	after := r.afterSave()
	t, err := l.log.Submit(func(e *entry.Entry) {
		changelog.TellDeletes(e.Changes(), r.DID, &r.State, ev.Rev, deletes)
		l.stored.add(r.DID)
		e.SetState(&r.saved, &r.Repo)
		e.After(after)
	})
	if err == nil {
		l.expected.saved(&r.Repo)
		r.last, r.told = t, toldDeletes{r.InLog.Last, ev.Rev}
	}
	return err
}

// toldDeletes is the last entry that tellDeletes has written.
type toldDeletes struct {
	at  uint64
	rev atp.Rev
}

// deletesAreTold waits for the log only if the repo's last entry is another.
func (r *repo) deletesAreTold(rev atp.Rev) (bool, error) {
	if r.told.at != 0 && r.told.at == r.InLog.Last {
		return r.told.rev >= rev, nil
	} else if err := r.settle(); err != nil {
		return false, err
	}
	return changelog.DeletesAreTold(r.l.view, r.InLog, rev)
}

// mayHold reports whether the record has been made again, or that cannot be read.
func (r *repo) mayHold(op atp.Op) bool {
	if r.Loaded() {
		for range r.l.view.Records(r.Copy, op.Path, op.Path+"\x00", false) { //nolint:errcheck // An error leaves it in doubt.
			return true
		}
	}
	return false
}
