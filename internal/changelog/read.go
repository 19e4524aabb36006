package changelog

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/store"
)

// Errors of reading.
var (
	ErrUnknownConsumer = errors.New("no such consumer")
	ErrLapsed          = errors.New("the log does not hold this position")
	// ErrInterrupted asks for the change under way to be read again from its start.
	ErrInterrupted = errors.New("a repo went out of reach while it was being sent")

	errNeedsStore = errors.New("this entry cannot be judged without the store")
)

// Request asks for what follows a position.
type Request struct {
	// Consumer needs no Spec. If it has no ID, the reader gets only the news, and only of accounts that are shown.
	Consumer   store.Consumer
	Connection store.Connection
	// FromEmpty says that the connection began at [Empty], and so has relied on no ack.
	FromEmpty bool
	Filter    Filter
	// Replace lets a consumer that the log no longer reaches be sent the repos that may differ.
	Replace bool
	// NoDeletes says that a purge means as much to the reader without its ops.
	NoDeletes bool
	// History says that the reader wants only snapshots for an export, of accounts that it has never heard of.
	History bool
	// Numbered says that the reader gives out the items' slots as IDs.
	Numbered bool

	From Position
	// Seen is a position that the replica must have reached, so that it has the consumer's marks and what the reader knows of.
	Seen uint64
	// Path is set if a change has been read up to it. Its entry is the one at From.Log+1.
	Path string
	// Denied, for a reader without a consumer, says that it may lack records of the accounts that were hidden at that position.
	Denied uint64
	// Excused, for such a reader, is the position up to which it knows that deletes may be missing.
	Excused uint64
	// MaxBytes is the size at which a page takes no further change. It breaks one off at twice that.
	MaxBytes int
}

// Page is the answer to a [Request]. Next, Path and Denied are for the next one.
type Page struct {
	Items  []Item
	Next   Position
	Path   string
	Denied uint64
	// Marks must be stored before the items are passed on. Whoever does that sets Seen, here and in Next.
	Marks []store.Mark
	Seen  uint64
	// AtEnd is set if nothing follows yet, and Loads is then the shard's last load number.
	AtEnd bool
	Loads uint32
	// Erasures is the shard's count when [Read] made the page. The items may hold something of any later one.
	Erasures uint32

	buffers []*buffer
}

// Check says why a consumer cannot go on from a position, if it cannot.
func Check(log store.ChangeLog, c store.Consumer, p Position, replace bool) error {
	var why string
	switch {
	case p.Own != 0 && (c.Own == nil || p.Own > c.Own.Head), p.Own == 0 && p.Log < c.Began:
		return fmt.Errorf("%w: it is from before the consumer was dropped", ErrLapsed)
	case p.Log > log.Head:
		return fmt.Errorf("%w: it is past the end", ErrLapsed)
	case replace:
		return nil
	case p.Stale != 0 || p.MayHoldMore != 0:
		why = "the consumer is having its repos replaced"
	case p.lapsed(log, c):
		why = "it is older than what is kept"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrLapsed, why)
}

func (p Position) lapsed(log store.ChangeLog, c store.Consumer) bool {
	if p.Own != 0 {
		return p.Own < c.Own.Start || c.Began < log.Start
	}
	return p.Log < log.Start
}

// A page ends after this much work, even if the filter has let nothing through.
const (
	pageWork  = 16 << 10
	entryWork = 1
	repoWork  = 32
)

// reader makes one page.
type reader struct {
	Request
	Page
	view   store.View // has no Reader in Follow
	log    store.ChangeLog
	copies *store.Copies
	work   int
	full   bool // the page takes no more
	buf    []byte
	size   int
	// awaited remembers [reader.awaitedFor].
	awaited map[string]bool
}

// Read returns the next page from a snapshot, whose log must have reached the request's From and Seen.
func Read(v store.View, log store.ChangeLog, req Request) (_ Page, err error) {
	r := &reader{Request: req, Page: Page{Next: req.From, Path: req.Path, Denied: req.Denied}, view: v, log: log, copies: v.Copies()}
	r.Next.Named = max(r.Next.Named, log.Named)
	if err := r.begin(); err != nil {
		return Page{}, err
	}
	header, err := v.LogHeader()
	if err != nil {
		return Page{}, err
	}
	if r.Erasures = header.Erasures; r.Next.Own != 0 {
		err = r.readOwnLog()
	} else if r.Next.Log < r.log.Head {
		err = r.changes(func(position uint64, row []byte) (bool, error) {
			if r.Page.Path != "" && position != r.Next.Log+1 {
				return false, nil
			}
			e, err := DecodeEntry(position, row)
			if err == nil {
				err = r.take(&e)
			}
			return !r.full, err
		})
	}
	if err = cmp.Or(err, r.copies.Close()); err != nil {
		return Page{}, err
	} else if r.Page.Path != "" && !r.full {
		return Page{}, ErrInterrupted // Its entry has gone, or no longer has the change.
	}
	r.finish()
	return r.Page, nil
}

// Follow is Read from entries in memory, which must be all that follow the request's
// position as far as the log's head. It is for a reader whose last page was at the
// end. It reports false if the page has stopped at an entry that takes Read.
func Follow(entries []Entry, log store.ChangeLog, req Request) (Page, bool) {
	r := reader{Request: req, Page: Page{Next: req.From, Denied: req.Denied}, log: log}
	if !req.Follows(&log) {
		return r.Page, false
	}
	hidden := r.outOfReach(entries)
	r.Next.Named = max(r.Next.Named, log.Named)
	for i := 0; i < len(entries) && !r.full; i++ {
		if e := &entries[i]; e.At < hidden[e.DID()] || r.take(e) != nil {
			return r.Page, false
		}
	}
	r.finish()
	return r.Page, true
}

// Concerns reports whether a consumer with this filter may have more to do than pass over some entries.
func (f *Filter) Concerns(consumer uint32, entries []Entry) bool {
	for i := range entries {
		if e := &entries[i]; e.form == formNotice && e.consumer == consumer ||
			e.form != formNotice && f.wantsRepo(e.part.DID) && (!e.plain() || e.only == "" || !f.needsOp(&e.part) || f.Collections.Match(e.only)) {
			return true
		}
	}
	return false
}

func (r *reader) finish() {
	if !r.full {
		r.Next.Log, r.AtEnd, r.Loads = max(r.Next.Log, r.log.Head), true, r.log.Loads
	}
}

func (r *reader) begin() (err error) {
	if r.Consumer.ID == 0 {
		if r.Next.Log < r.log.Start || !r.Follows(&r.log) {
			return ErrLapsed
		}
		return nil
	} else if err := r.checkTimeline(); err != nil { // Its consumer may be lost too.
		return err
	}
	began := r.Consumer
	if r.Consumer, err = r.view.Consumer(r.Consumer.ID); err != nil {
		return err
	} else if r.Consumer.ID == 0 || r.Consumer.Dropped != 0 {
		return ErrUnknownConsumer
	} else if ousts(r.Consumer.Holder, r.Connection) {
		return ErrTakenOver
	}
	if err := cmp.Or(r.checkAck(), Check(r.log, r.Consumer, r.Next, r.Replace), checkSure(r.log, r.Consumer, r.Numbered), r.checkSlots(began)); err != nil {
		return err
	}
	if r.Next.lapsed(r.log, r.Consumer) {
		if r.Page.Path != "" {
			return ErrInterrupted
		}
		if r.Next.Log <= r.Consumer.Resumed { // It skips the notice that follows the resume.
			r.Next.Stale, r.Next.StaleLoads = allStale, 0
		}
		r.Next = r.Next.recovering(r.log)
	}
	return nil
}

// take deals with the entry after Next, and moves past it unless the page fills first.
func (r *reader) take(e *Entry) (err error) {
	wanted := e.form != formNotice && r.Filter.wantsRepo(e.part.DID) && (e.form != formUnloaded || r.Consumer.ID == 0)
	switch {
	case r.inGap(e):
		return ErrRewound
	case e.form == formNotice && e.consumer == r.Consumer.ID && e.upTo == mendNotice:
		err = r.takeMend(e)
	case e.form == formNotice && e.consumer == r.Consumer.ID && e.upTo >= turnsAgain:
		err = r.beginTurnsAgain(e)
	case e.form == formNotice && e.consumer == r.Consumer.ID:
		return r.takeGrant(e)
	case !wanted:
	case e.form == formUnloaded:
		err = r.takeUnloaded(e)
	case r.Consumer.ID == 0:
		err = r.takeNews(e)
	case e.before.Load <= r.Next.Loads || r.Next.Stale == 0 && (e.before.Load <= r.Next.StaleLoads || r.hadInFormat1(e.before)):
		err = r.takeChange(e)
	case r.Next.Stale == 0:
		err = r.takeUnsent(e, false) // A resumed consumer is told at its turn.
	}
	if err == nil && r.Page.Path == "" {
		r.Next.Log = e.At
		r.spend(entryWork)
	}
	return err
}

func (r *reader) spend(work int) {
	r.work += work
	r.full = r.full || r.work >= pageWork || r.size >= r.MaxBytes
}

// takeChange deals with an entry of a repo that the consumer has been granted.
func (r *reader) takeChange(e *Entry) error {
	mayBeHeld := r.replacesAll() && e.part.Kind == app.Commit && e.part.Since == 0
	if r.view.Reader == nil {
		if mayBeHeld || !e.plain() {
			return errNeedsStore
		}
		return r.sendEntry(e)
	}
	load := store.Load{Number: e.before.Load, DID: e.part.DID}
	mark, err := r.lastMark(load.Number, e.At-1)
	load.Returned = e.returned || mark.Withheld || r.resumed() && r.neverShown(e.before)
	// A change does no harm to such a consumer, though it lacks the repo.
	bearsRepeats := r.Numbered || r.resumed() && !r.Replace && e.form != formUnsure
	lostTimes := e.part.lostTimes && !r.Numbered && r.Filter.Detail != Heads && !r.NoDeletes
	switch withheld := mark.Withheld || r.neverShown(e.before); {
	case err != nil:
		return err
	case mayBeHeld, (e.form == formErased || e.form == formUnsure || lostTimes) && !withheld && r.Replace:
		return r.give(load, e.At, true)
	case lostTimes && (!withheld || mark.MaybeSent) && !r.Replace:
		return fmt.Errorf("%w: the copy of %s was damaged, and some of its records have lost their first_seen_us", ErrLapsed, e.part.DID)
	case r.Filter.ActiveOnly && !withheld && e.concernsHiding():
		return r.takeHiding(e, load)
	case withheld && e.form == formErased && e.part.Status == actor.Erased && !r.Replace:
		return r.takeUnsent(e, r.resumed()) // Even if an earlier reading has sent the repo.
	case mark.MaybeSent && bearsRepeats && e.part.Active && e.part.Since != 0 && e.form != formRepaired:
		return r.sendThen(e, func() error { return r.give(load, e.At, false) })
	case mark.MaybeSent && !r.Replace && !bearsRepeats && (e.changesRecords() || r.Filter.ActiveOnly && !e.part.Active) && r.Filter.Detail != Heads:
		return fmt.Errorf("%w: %s may have been sent before, and has been damaged or deleted since", ErrLapsed, e.part.DID)
	case mark.MaybeSent && !e.part.Active && !r.Replace && e.form != formRepaired:
		// It must stop showing what it may have.
	case withheld && !e.part.Active && !r.Replace:
		return r.takeUnsent(e, r.resumed())
	case withheld: // It may have been sent as an empty replacement, whose status must not be left standing.
		return r.give(load, e.At, r.Replace)
	case e.form == formLoad && !e.part.Active && r.Next.MayHoldMore == 0:
		if err := r.give(load, e.At, false); err != nil { // It is withheld.
			return err
		}
		return r.takeUnsent(e, r.resumed())
	case e.form == formLoad:
		return r.give(load, e.At, r.replacesAll())
	case e.form == formRepaired:
		return nil
	case e.part.Kind == app.Status && e.part.Active && e.part.Since == 0:
		return nil // Its next load says that a purged account is back. If that is withheld, nothing would take this back.
	case e.form == formErased && r.precedesResume(e.At):
		return r.takeUnsent(e, true)
	case e.form != formChange && e.part.Since != 0 && !r.NoDeletes && r.Filter.Detail != Heads:
		return lacksDeletes(e)
	}
	return r.sendChange(e)
}

// inRepo begins the Path of a page that ends in the repo which follows a change. No record's path begins so.
const inRepo = "/"

// sendThen sends a change, for its status and deletes, and then has sendRepo send what that has left.
func (r *reader) sendThen(e *Entry, sendRepo func() error) error {
	path, begun := strings.CutPrefix(r.Page.Path, inRepo)
	if r.Page.Path = path; !begun {
		if err := r.sendChange(e); err != nil || r.Page.Path != "" {
			return err
		}
	}
	err := sendRepo()
	if r.Page.Path != "" {
		r.Page.Path = inRepo + r.Page.Path
	}
	return err
}

func (r *reader) sendChange(e *Entry) error {
	if r.Numbered && e.showsAgain() { // Tap's record events carry no status.
		if err := r.sendStatus(e.part, e.At); err != nil {
			return err
		}
	}
	return r.sendEntry(e)
}

// takeUnsent deals with an entry of a load that the consumer has not been sent. If the account had an earlier one, or
// the consumer may hold it anyway, it must hear why it is hidden now, and of its erasure.
func (r *reader) takeUnsent(e *Entry, mayHold bool) error {
	erased := e.part.Kind == app.Purge && e.part.Status == actor.Erased
	hides := !e.part.Active && (e.form == formLoad || e.part.Kind == app.Purge || e.part.Kind == app.Status && e.form != formRepaired)
	neverShown := !mayHold && r.neverShown(e.before)
	if r.History || !erased && (!hides || neverShown) {
		return nil
	} else if r.view.Reader == nil {
		return errNeedsStore
	}
	// Format 2 did not record a return, so an erasure does not wait for that.
	if !mayHold && (!erased || neverShown) {
		loads, err := r.view.Loads(r.log, e.before.Load-1, e.before.Load, 1)
		if err != nil || len(loads) == 0 || !loads[0].Returned {
			return err
		}
	}
	if !erased {
		return r.sendHiding(e.part, e.At)
	}
	head := e.part
	head.Since, head.Handle, head.Host = 0, "", ""
	return r.send(head, e.At, decodeOps(nil), fromRow)
}

// sendHiding sends the status of a repo of which the consumer has no revision.
func (r *reader) sendHiding(head Part, at uint64) error {
	head.Kind, head.Since, head.Rev = app.Status, 0, 0
	if r.resumed() && (head.Status == actor.Deleted || actor.IsRemoval(head.Status)) { // It may hold records.
		head.Kind, head.Handle, head.Host = app.Purge, "", ""
	}
	return r.send(head, at, decodeOps(nil), fromRow)
}

// lacksDeletes says why a change cannot be sent with all its ops.
func lacksDeletes(e *Entry) error {
	why := "was erased, or the consumer has acknowledged its deletion since"
	if e.form == formUnsure {
		why = "was deleted or fetched anew while its copy was damaged"
	}
	return fmt.Errorf("%w: it lacks the deletes of %s, which %s", ErrLapsed, e.part.DID, why)
}

// neverShown reports whether the repo has been hidden since before the consumer began.
func (r *reader) neverShown(place actor.InLog) bool {
	return place.Hidden != 0 && place.Hidden <= r.Consumer.HiddenBy
}

// lastMark also knows the marks of this page.
func (r *reader) lastMark(load uint32, position uint64) (m store.Mark, err error) {
	if r.Consumer.Marked {
		m, err = r.view.LastMark(r.Consumer.ID, r.Next.Branch, load, position)
	}
	for _, own := range r.Marks {
		if own.Load == load && own.At <= position && own.At >= m.At {
			m = own
		}
	}
	return m, err
}
