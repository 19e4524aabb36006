package layers

import (
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
)

// Check reads all of one file of the index that has not been written or checked for so long, and reports whether there was
// one. It calls rest after each megabyte or so, and ends if that fails. Damage drops the index. It accepts a nil index.
func (x *Index) Check(every time.Duration, rest func() error) (found bool, err error) {
	f := x.holdUnchecked(every)
	if f == nil {
		return false, nil
	}
	defer releaseAll([]*file{f})
	var stopped error
	goOn := func() bool {
		if stopped = rest(); stopped == nil && !slices.Contains(filesOf(x.look().Runs), f) {
			stopped = errUnchanged // An erasure may be waiting for it to go.
		}
		return stopped == nil
	}
	if f.Check(goOn) != nil && stopped == nil {
		if damage := f.Check(goOn); damage != nil { // A disk may fail a read only now and then.
			x.drop(f, damage)
			return true, nil
		}
	}
	if err = stopped; err == nil {
		err = x.edit(func(m *manifest, _ *store.Writes) error {
			for i, r := range m.Runs {
				if at := slices.IndexFunc(r.Parts, func(p part) bool { return p.file == f }); at >= 0 {
					m.Runs[i] = r.from(nil)
					m.Runs[i].Parts[at].Checked = actor.At(time.Now())
				}
			}
			return nil
		})
	}
	if errors.Is(err, errUnchanged) {
		err = nil
	}
	return true, err
}

// holdUnchecked takes a time in the future for a wrong clock's.
func (x *Index) holdUnchecked(every time.Duration) *file {
	if x == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	now := actor.At(time.Now())
	var oldest part
	for _, r := range x.current.Runs {
		for _, p := range r.Parts {
			if (p.Checked.Add(every) <= now || p.Checked > now) && (oldest.file == nil || p.Checked < oldest.Checked) {
				oldest = p
			}
		}
	}
	if oldest.file != nil {
		oldest.file.users.Add(1)
	}
	return oldest.file
}
