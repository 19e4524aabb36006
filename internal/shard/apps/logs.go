package apps

import (
	"context"

	"github.com/larkfeed/atmirror/internal/shard/entry"
	"github.com/larkfeed/atmirror/internal/store"
)

// appLogBytes is how much of an app's log stays readable in one shard.
const appLogBytes = 16 << 20

// Output is what one version appended for a change: a run of the given length, then items.
type Output struct {
	To          *Version
	Run, Length uint64
	Items       store.Items

	ifUsed bool // it is left out of an empty log
}

// Purged returns what tells the readers of a version's log, if it has one, to forget a repo.
func Purged(a *Version, repo uint32, did string) Output {
	out := Output{To: a, Items: store.Items{Repo: repo}, ifUsed: true}
	out.Items.NamePurged(did)
	return out
}

// Append gives the items their place in the log.
func (out *Output) Append(e *entry.Entry) {
	a := out.To
	if out.ifUsed && a.head == a.row.Start {
		return
	}
	if out.Run != 0 {
		a.closeSegment(e.Writes)
		a.head += out.Length
		e.PutRun(a.id, a.head, out.Run, out.Length)
	}
	if len(a.segment) == 0 {
		e.OnClose(a.closeSegment)
	}
	a.segment = append(a.segment, out.Items.Bytes...)
	a.head += uint64(len(out.Items.Bytes))
	e.Expect(len(out.Items.Bytes))
}

func (a *Version) closeSegment(w *store.Writes) {
	if len(a.segment) > 0 {
		w.PutSegment(a.id, a.head, a.segment)
		if a.segment = a.segment[:0]; cap(a.segment) > 64<<10 {
			a.segment = nil
		}
	}
}

// Tend does what is due for each app: adding, deleting, building again, or trimming its log.
func (r *Registry) Tend() (err error) {
	if err := r.followRaise(); err != nil {
		return err
	}
	r.tending.Lock()
	defer r.tending.Unlock()
	for _, a := range r.list() {
		var row store.App
		var head uint64
		r.log.Locked(func(*store.Header) { row, head = a.row, a.head })
		switch {
		case row.Dropping:
			err = r.finishDrop(a)
		case row.Lapsed && r.isPrevious(a):
			err = r.Drop(r.ctx, a.name, a.version, a.id)
		case row.Lapsed:
			err = r.rebuild(a)
		case row.Inexact > 0 && !row.Lapsed:
			err = r.mendFormat2(a)
		case head > row.Start+2*appLogBytes:
			// Trimming in large steps keeps range tombstones few.
			err = r.trim(r.ctx, a, head-appLogBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Registry) trim(ctx context.Context, a *Version, upTo uint64) error {
	row := r.rowOf(a)
	w := r.view.Shard.NewWrites()
	start, err := w.TrimLog(r.view, row, upTo)
	if err != nil || start == row.Start {
		return err
	}
	return r.log.Commit(ctx, func(e *entry.Entry) {
		e.Add(w)
		r.update(e, a, func(row *store.App) { row.Start = max(row.Start, start) })
	})
}

// EraseLogs overwrites the items that the apps logged for purged repos.
func (r *Registry) EraseLogs() error {
	r.tending.Lock()
	defer r.tending.Unlock()
	repos, err := r.view.Retired()
	if len(repos) == 0 || err != nil {
		return err
	}
	w := r.view.Shard.NewWrites()
	next := func() (*store.Writes, error) {
		if w.Len() < entry.PartBytes {
			return w, nil
		}
		full := w
		w = r.view.Shard.NewWrites()
		return w, r.log.CommitWrites(full)
	}
	for _, a := range r.list() {
		if err := r.view.EraseItems(r.rowOf(a), repos, next); err != nil {
			return err
		}
	}
	for repo := range repos {
		if _, err := next(); err != nil {
			return err
		}
		w.Erased(repo)
	}
	return r.log.CommitWrites(w)
}
