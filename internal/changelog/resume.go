package changelog

import (
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// A consumer that an operator has resumed may have been sent anything in the time that a restore took back. So once it has
// read the log as far as the resume, each repo has its turn again: it is sent whole, or its status if it is hidden.
// Meanwhile the changes of the repos that it had go on coming, since a snapshot brings no deletes.

// turnsAgain is the upTo of the notice at which that begins. Format 3 had notices with higher ones, which are passed over.
const turnsAgain = AllLoads + 1

func (r *reader) resumed() bool { return r.Consumer.Resumed != 0 }

// precedesResume reports whether a purge at a position may come without its ops. No backup has those that an erasure had set aside.
func (r *reader) precedesResume(purge uint64) bool { return purge != 0 && purge < r.Consumer.Resumed }

// replacesAll reports whether the consumer takes each repo in place of whatever it holds from before a restore.
func (r *reader) replacesAll() bool { return r.Next.MayHoldMore != 0 || r.resumed() && r.Replace }

// beginTurnsAgain deals with that notice.
func (r *reader) beginTurnsAgain(e *Entry) error {
	switch p := &r.Next; {
	case e.upTo != turnsAgain:
	case r.view.Reader == nil:
		return errNeedsStore
	case !r.resumed(): // It has started again since.
	case p.Stale != 0:
		p.Loads, p.Stale, p.StaleLoads = 0, allStale, 0
	default:
		p.Loads, p.StaleLoads = 0, max(p.StaleLoads, p.Loads)
	}
	return nil
}

// giveAgain is a repo's turn for a resumed consumer that takes no replacements. had says that the repo has had a turn in this log.
func (r *reader) giveAgain(p *past, load uint32, at uint64, had bool) error {
	mark, err := r.lastMark(load, at-1)
	if err != nil {
		return err
	}
	sent := had && (p.loaded || p.lost) && (mark.MaybeSent || !mark.Withheld && !r.neverShown(p.place))
	if sent && !p.readable && r.Page.Path == "" {
		r.mark(store.Mark{Load: load, At: at, Withheld: true, MaybeSent: true})
	}
	if err := r.givePast(p, load, at, false); err != nil || p.head.Active {
		return err
	} else if !sent || !p.loaded {
		return r.sendHiding(p.head, at)
	}
	p.head.Kind, p.head.Since = app.Status, p.head.Rev
	return r.send(p.head, at, decodeOps(nil), fromRow)
}
