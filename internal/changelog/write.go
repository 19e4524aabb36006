package changelog

import (
	"cmp"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// PositionAt returns the position that an entry written at t has, at the least.
func PositionAt(t time.Time) uint64 { return uint64(max(t.UnixMicro(), 0)) }

// TimeOf returns about when the entry at a position was written.
func TimeOf(position uint64) time.Time { return time.UnixMicro(int64(position)) }

// Tick gives out the log's next position.
func Tick(log *store.ChangeLog, now time.Time) uint64 {
	log.Head = max(log.Head+1, PositionAt(now))
	return log.Head
}

// Ahead takes what is too large for the entry that publishes a change.
type Ahead interface {
	// NewRun returns an ID that no reader knows.
	NewRun() uint64
	// WriteAhead has fn write rows under that ID.
	WriteAhead(fn func(*store.Writes)) error
}

// Draft is a change that is ready to take its place in the log.
type Draft struct {
	entry Entry
	item  []byte // the head, with the ops unless they are in a run
	bytes uint64 // in the run
}

// NewDraft encodes a change. Of a first load it reads no ops.
func NewDraft(c *app.Change, ahead Ahead) (*Draft, error) {
	d := &Draft{entry: Entry{part: headOf(c)}}
	d.item = d.entry.part.appendHead(make([]byte, 0, 512))
	if c.Kind == app.Snapshot && c.Since == 0 {
		d.entry.form = formLoad
		return d, nil
	}
	head := len(d.item)
	var raw rawOp
	var last []byte
	flush := func() error {
		if d.entry.run == 0 {
			d.entry.run = ahead.NewRun()
		}
		err := ahead.WriteAhead(func(w *store.Writes) { w.PutChangeOps(d.entry.run, last, d.item[head:]) })
		d.bytes += uint64(len(d.item) - head)
		d.item, last = d.item[:head], last[:0]
		return err
	}
	for op := range c.Ops {
		raw.set(&op)
		d.item = raw.append(d.item, last, Full)
		if last = append(last[:0], raw.path...); len(d.item)-head >= partBytes {
			if err := flush(); err != nil {
				return nil, err
			}
		}
	}
	if d.entry.run != 0 && len(d.item) > head {
		return d, flush()
	}
	return d, nil
}

// Unsure marks a change whose ops come from what could be read of a damaged copy.
func (d *Draft) Unsure() { d.entry.form = formUnsure }

// SameHandle sets [Part.SameHandle] in a change of identity.
func (d *Draft) SameHandle() {
	d.entry.part.SameHandle = true
	d.item = d.entry.part.appendHead(d.item[:0])
}

func (raw *rawOp) set(op *atp.Op) {
	raw.action, raw.path, raw.firstSeen = op.Action, append(raw.path[:0], op.Path...), op.FirstSeen
	raw.now, raw.old = sideOf(&op.CID, op.Odd, op.Record), sideOf(&op.Prev, op.OddPrev, op.Old)
}

// Repaired returns the entry that says that a damaged copy can be read again, and whether some records have lost their FirstSeen.
func Repaired(c *app.Change, lostTimes bool) *Draft {
	part := headOf(c)
	part.lostTimes = lostTimes
	return &Draft{entry: Entry{form: formRepaired, part: part}, item: part.appendHead(nil)}
}

func headOf(c *app.Change) Part {
	return Part{Kind: c.Kind, DID: c.DID, Since: c.Since, Rev: c.Rev, Active: c.Active, Status: c.Status, Handle: c.Handle, Host: c.Host, HasOps: true}
}

// Append writes the entry, and updates the repo's place, which must be stored with it.
func (d *Draft) Append(u Update, repo *actor.InLog) {
	w, log := u.Writes, &u.Header.Changes
	e, p := d.entry, &d.entry.part
	if e.At = Tick(log, u.Now); e.form == formLoad {
		e.newSince = newSince(p.Rev, repo, log)
	}
	isLoad := p.Since == 0 && (p.Kind == app.Commit || p.Kind == app.Snapshot)
	if isLoad {
		if log.Loads++; repo.Load == 0 && repo.Hidden == 0 {
			log.Named = e.At
		}
		e.returned = repo.Load != 0 || repo.Forgotten && p.Rev != 0
		*repo = actor.InLog{Load: log.Loads, Last: repo.Last, Reason: repo.Reason}
		if e.form == formLoad && !e.returned {
			if repo.Ahead = p.Rev; e.newSince != 0 {
				repo.Streamed = atp.RevAt(TimeOf(e.newSince), 0)
			}
		}
		w.PutLoad(store.Load{Number: repo.Load, DID: p.DID, Returned: e.returned})
	} else if p.Kind == app.Commit && !repo.Untold {
		repo.Ahead, repo.Retold, repo.Streamed = 0, false, 0
	}
	log.Bytes += uint64(len(d.item)) + d.bytes + rowBytes
	e.before, e.end = *repo, log.Bytes
	w.PutChange(e.At, append(e.append(make([]byte, 0, 48+len(d.item))), d.item...))
	if e.run != 0 {
		w.PutChangeRun(e.At, e.run)
	}
	if e.mayLackDeletes() {
		log.Unsure = e.At
	}
	if p.Kind == app.Purge {
		w.PutErasure(store.Erasure{Purge: e.At, Next: e.At})
		if repo.Load <= log.Format1Loads {
			w.PutLoad(store.Load{Number: repo.Load, DID: p.DID}) // A repo of format 1 has had none.
		}
	}
	switch repo.Last = e.At; {
	case !p.Active:
		repo.Hidden, repo.Reason = cmp.Or(repo.Hidden, e.At), p.Status
	case p.Since == 0 && !isLoad: // Only its load tells consumers that a purged account is back.
		repo.Hidden = 0
	default:
		repo.Hidden, repo.Reason = 0, ""
	}
}

// NoteHiding must see each state of a repo before it is stored. It gives a position to a hiding that no entry
// has told yet, so that whether the repo is sent at a position depends only on what was written before that.
// An account that was never loaded is named by it.
func NoteHiding(u Update, s *actor.State) {
	switch log := &u.Header.Changes; {
	case s.Active() || s.InLog.Hidden != 0:
	case s.Loaded():
		s.InLog.Hidden, s.InLog.Reason = Tick(log, u.Now), s.Status
		log.Hidden = log.Head
	case s.InLog.Load == 0:
		s.InLog.Hidden, s.InLog.Reason = Tick(log, u.Now), s.Status
		log.Named = log.Head
	}
}

// rowBytes is about what an entry's key and links take.
const rowBytes = 32

// notify grants a consumer the loads up to a number. With 0 it only makes its readers look at its row again.
func notify(u Update, consumer, upTo uint32) {
	putNotice(u, Entry{consumer: consumer, upTo: upTo, loads: u.Header.Changes.Loads})
}

func putNotice(u Update, e Entry) {
	log := &u.Header.Changes
	e.At, e.form, e.end = Tick(log, u.Now), formNotice, log.Bytes
	u.PutChange(e.At, e.append(nil))
}
