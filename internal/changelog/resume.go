package changelog

import (
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// A consumer that an operator has resumed may have been sent anything in the time that a restore took back. So it is told of each hidden
// account, whether or not this log has sent it that one. And it may have deleted an account which has returned since. The
// mirror then sees only a hiding that ends, since the host denies the deletion, so such a repo is sent again whole.

// lostTimeRepeats is how long after a resume a hiding may be a relay's repeat of the lost time.
const lostTimeRepeats = 72 * time.Hour

// inRepo begins the Path of a page that ends in the repo which follows a change. No record's path begins so.
const inRepo = "/"

func (r *reader) resumed() bool { return r.Consumer.Resumed != 0 }

// mayHaveForgotten reports whether an entry ends a hiding that the consumer may know as a deletion.
func (r *reader) mayHaveForgotten(e *Entry) bool {
	hidden := e.before.Hidden
	return r.resumed() && e.part.Active && hidden != 0 && hidden < r.Consumer.Resumed+uint64(lostTimeRepeats.Microseconds())
}

// sendWithRepo sends a change, for its status and deletes, and then the repo as that has left it.
func (r *reader) sendWithRepo(e *Entry, load store.Load) error {
	path, begun := strings.CutPrefix(r.Page.Path, inRepo)
	if r.Page.Path = path; !begun {
		if err := r.sendChange(e); err != nil || r.Page.Path != "" {
			return err
		}
	}
	p, err := r.pastOf(load, e.At)
	switch {
	case err != nil:
		return err
	case !p.readable && begun:
		return ErrInterrupted
	case !p.readable:
		return nil
	case r.Replace:
		p.head.Kind = Replace
	}
	r.work += repoWork
	if err = r.send(p.head, e.At, r.records(p), fromCopy); r.Page.Path != "" {
		r.Page.Path = inRepo + r.Page.Path
	}
	return err
}
