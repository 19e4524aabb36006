package changelog

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
)

// A mend tells Tap's app how some records, or the account, stand at its place in the log. It has the repo's revision there, and slots of its own.
const (
	MendRecords  app.Kind = 0x11
	MendIdentity app.Kind = 0x12
)

// SaidSum is [store.Said.Sum] of a CID or a handle.
func SaidSum(text string) uint64 { return xxhash.Sum64String(strings.ToLower(text)) | 1 }

// TapStatus keeps to the five values that Tap's client accepts.
func (p *Part) TapStatus() string {
	switch public := actor.PublicStatus(p.Status); {
	case p.Active:
		return "active"
	case public == "takendown" || public == "suspended" || public == actor.Deleted:
		return public
	}
	return "deactivated"
}

// takeMend sends whatever a doubt's events may have made wrong.
func (r *reader) takeMend(e *Entry) error {
	if r.view.Reader == nil {
		return errNeedsStore
	}
	d, err := r.view.Doubt(r.Consumer.ID, store.DoubtKey{Mend: true, At: e.At})
	if err != nil || d.DID == "" {
		return err
	}
	r.work += repoWork
	p, err := r.pastOfAccount(d.DID, e.At)
	switch {
	case err != nil:
		return err
	case p.lost || p.erasedAt != 0 || p.loaded && !p.whole: // A later entry deletes the account, or stops the consumer.
		if r.Page.Path != "" {
			return ErrInterrupted
		}
		return nil
	case p.head.Status == actor.Untracked:
		return nil
	}
	var identities, records []store.Said
	for _, said := range d.Said {
		if said.Path == "" {
			identities = append(identities, said)
		} else {
			records = append(records, said)
		}
	}
	deletion := Part{Kind: MendIdentity, DID: d.DID, Status: actor.Deleted}
	isDeletion := func(s store.Said) bool { return s.Status == actor.Deleted }
	// Its deletion is all that takes away the records which nobody can name.
	wipe := len(records) > 0 || slices.ContainsFunc(identities, func(s store.Said) bool { return isDeletion(s) && s.Undone })
	if !p.loaded { // This takes the same slots whatever an erasure makes of the doubt.
		if wipe {
			identities = []store.Said{{Status: actor.Deleted}}
		}
		if err := r.mendIdentity(deletion, e.At, []store.Said{{Status: actor.Deleted, Undone: wipe}}); err != nil {
			return err
		}
		return r.mendIdentity(p.asPurged(), e.At, identities)
	}
	if holds, err := r.holds(p, e.At); err != nil {
		return err
	} else if !holds {
		return r.mendIdentity(p.head, e.At, identities)
	}
	if !slices.ContainsFunc(identities, isDeletion) {
		if err := r.mendIdentity(p.head, e.At, identities); err != nil || len(records) == 0 {
			return err
		}
		head := p.head
		head.Kind, head.Since = MendRecords, head.Rev
		return r.send(head, e.At, r.mendedRecords(p, records, d.Hidden), fromCopy)
	}
	if wipe {
		if err := r.mendIdentity(deletion, e.At, []store.Said{{Undone: true}}); err != nil {
			return err
		}
	}
	if d.Hidden {
		return r.mendIdentity(p.head, e.At, []store.Said{{Undone: true}})
	}
	return r.send(p.head, e.At, r.records(p), fromCopy) // It is back, and an old copy of its deletion may have taken all.
}

// pastOfAccount is pastOf for the load that an account had at a position.
func (r *reader) pastOfAccount(did string, at uint64) (*past, error) {
	s, err := r.copies.State(did)
	if err != nil {
		return nil, err
	}
	p, err := r.pastOf(store.Load{Number: s.InLog.Load, DID: did}, at)
	if err != nil || p.place.Load == s.InLog.Load {
		return p, err
	}
	return r.pastOf(store.Load{Number: p.place.Load, DID: did}, at)
}

// asPurged is the status of an account without a copy. One that is on its way back has not been told as that.
func (p *past) asPurged() Part {
	head := Part{DID: p.head.DID, Status: p.place.Reason}
	if head.Status == "" {
		head.Status = actor.Deleted
	}
	return head
}

// holds reports whether the consumer has been sent a repo's records.
func (r *reader) holds(p *past, at uint64) (bool, error) {
	mark, err := r.lastMark(p.place.Load, at)
	granted := p.place.Load <= max(r.Next.Loads, r.Next.StaleLoads) || r.hadInFormat1(p.place)
	return granted && (mark.MaybeSent || !mark.Withheld && !r.neverShown(p.place)), err
}

// mendIdentity takes its slots even if it sends nothing, since a later reading may know less of the handle.
func (r *reader) mendIdentity(head Part, at uint64, said []store.Said) error {
	if r.Page.Path != "" {
		return nil
	} else if !slices.ContainsFunc(said, func(s store.Said) bool {
		return s.Undone || s.Status != head.TapStatus() || head.Active && s.Sum != 0 && s.Sum != SaidSum(head.Handle)
	}) {
		r.Next.Slot += HeadSlots
		return nil
	}
	head.Kind = MendIdentity
	return r.send(head, at, decodeOps(nil), fromRow)
}

// mendedRecords yields, from the page's path on, those that are not as their events said.
func (r *reader) mendedRecords(p *past, said []store.Said, onlyDeletes bool) opSeq {
	slices.SortStableFunc(said, func(a, b store.Said) int { return strings.Compare(a.Path, b.Path) })
	from := r.Page.Path
	return func(yield func(*rawOp, error) bool) {
		sent := ""
		for _, s := range said {
			if s.Path < from || s.Path == sent {
				continue
			}
			op, sum := &rawOp{action: atp.Delete, path: []byte(s.Path)}, uint64(0)
			only := collections.Range{Lo: s.Path, Hi: s.Path + "\x00"}
			records := storedRecords(r.copies, p.copy, only)
			for _, u := range p.undos {
				records = undone(records, u.pull(r.view, only.Lo), only.Hi)
			}
			for record, err := range records {
				if err != nil {
					yield(nil, err)
					return
				}
				cid := record.now.fullCID()
				op.now = side{slices.Clone(record.now.cid), slices.Clone(record.now.record), slices.Clone(record.now.odd)}
				op.action, sum = atp.Update, SaidSum(string(atp.OddCID(op.now.odd).AppendTextOr(nil, &cid)))
			}
			if op.action == atp.Update && s.Sum == 0 {
				op.action = atp.Create
			}
			if (s.Undone || s.Sum != sum) && (op.action == atp.Delete || !onlyDeletes) {
				if sent = s.Path; !yield(op, nil) {
					return
				}
			}
		}
	}
}
