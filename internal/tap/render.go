package tap

import (
	"strconv"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/changelog"
	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/feed"
	"github.com/larkfeed/atmirror/internal/handles"
)

// Each event has a slot, counted from that of the item that it comes from.
const (
	slotUnverified = iota // the identity event with handles.None
	slotVerified          // the one with the account's handle
	slotOps        = changelog.HeadSlots
)

// idPrefix begins every event.
const idPrefix = `{"id":`

// untracked is the status of a repo that the operator removed. Tap says nothing of that.
const untracked = "untracked"

// renderer turns one shard's log into runs of events.
type renderer struct {
	shard, shards int
	filter        collections.Filter
	handles       *handles.Checker
	shift         uint64 // is added to each slot

	item   uint64 // the slot of the item in hand
	at     uint64 // its position in the log
	change uint64 // where the change under way began, or 0 between changes
	json   []byte // the event being written
	frames []byte // the run being written
	ends   []int
	undoes bool
}

// page is what a run of items comes to.
type page struct {
	runs   []*run
	claims []*uncheckedHandle
	end    uint64 // the slot after them
	// handled, if set, says which of them need not be sent again.
	handled *handled
}

// beyond is above the slot of each of its events.
func (p *page) beyond() uint64 {
	if len(p.runs) == 0 {
		return 0
	}
	last := p.runs[len(p.runs)-1]
	return last.first + uint64(len(last.events))
}

func (r *renderer) render(items []changelog.Item) (out page, err error) {
	for _, item := range items {
		part, err := changelog.DecodePart(item.Data)
		if err != nil {
			return page{}, err
		}
		base, opens := item.Slot+item.Shift+r.shift, r.change == 0
		if r.item, r.at = item.Slot, item.At; opens {
			r.change = base
		}
		hasRecords := part.Kind == app.Commit || part.Kind == app.Snapshot || part.Kind == changelog.MendRecords
		if opens && part.Status != untracked && (!hasRecords || part.Since == 0) {
			r.identity(&out, &part, base)
		}
		if hasRecords {
			if err := r.records(&out, &part, base+slotOps); err != nil {
				return page{}, err
			}
		}
		if !item.More {
			r.change = 0
		}
	}
	return out, nil
}

// identity never waits for a handle to be checked. The status goes out at once,
// and the handle follows.
func (r *renderer) identity(out *page, part *changelog.Part, base uint64) {
	event := func(slot uint64, handle string) *run {
		out.runs = append(out.runs, r.identityEvent(part, base+slot, handle))
		return out.runs[len(out.runs)-1]
	}
	handle, checkable := r.handles.Normal(part.Handle)
	wasVerified := r.handles.Recall(part.DID, part.Handle)
	// An identity change is how an account says that its handle works now. Any other may follow a move, which mends it too.
	if part.Kind == app.Identity || !wasVerified {
		r.handles.Forget(part.Handle)
	}
	switch {
	case wasVerified && (part.Kind != app.Identity || !part.Active):
		event(slotVerified, handle)
	case !checkable || !part.Active:
		event(slotUnverified, handles.None)
	default:
		unverified := event(slotUnverified, handles.None)
		c := &uncheckedHandle{did: part.DID, wasVerified: wasVerified, handle: handle, slot: base + slotVerified, verified: event(slotVerified, handle)}
		c.verified.state, c.verified.group = undecided, base+slotVerified
		c.verified.order++
		if part.Kind == app.Identity || part.Kind == changelog.MendIdentity { // It has no other news, so the app keeps its handle meanwhile.
			unverified.state, c.unverified, c.unchanged = undecided, unverified, part.SameHandle
			unverified.order++
		}
		out.claims = append(out.claims, c)
	}
}

func (r *renderer) identityEvent(part *changelog.Part, slot uint64, handle string) *run {
	b := append(r.open(slot), `,"type":"identity","identity":{"did":`...)
	b = append(feed.AppendString(b, part.DID), `,"handle":`...)
	b = append(feed.AppendString(b, handle), `,"is_active":`...)
	b = append(strconv.AppendBool(b, part.Active), `,"status":"`...)
	r.close(append(append(b, part.TapStatus()...), `"}}`...))
	run := r.take(part, slot, r.change, part.Kind != app.Snapshot && part.Kind != changelog.MendIdentity)
	run.identity, run.undoes, run.deletion = true, true, part.TapStatus() == actor.Deleted
	return run
}

// records makes one run of a snapshot's item, and one of each op of a commit.
func (r *renderer) records(out *page, part *changelog.Part, first uint64) error {
	live, slot := part.Kind == app.Commit, first
	head := strconv.AppendBool(append(make([]byte, 0, 128), `,"type":"record","record":{"live":`...), live)
	head = feed.AppendString(append(head, `,"did":`...), part.DID)
	head, _ = part.Rev.AppendText(append(head, `,"rev":"`...))
	err := part.EachOp(func(op *atp.Op) {
		switch {
		case r.filter.Match(op.Collection()):
			r.close(appendOp(append(r.open(slot), head...), op))
			r.undoes = r.undoes || op.Action != atp.Create
			if live {
				out.runs = append(out.runs, r.take(part, slot, slot, true))
			}
		case !live:
			r.ends = append(r.ends, len(r.frames)) // An op keeps its id whatever the filter.
		}
		slot++
	})
	if len(r.frames) > 0 {
		out.runs = append(out.runs, r.take(part, first, r.change, false))
	}
	r.ends = r.ends[:0]
	return err
}

func appendOp(b []byte, op *atp.Op) []byte {
	collection, rkey := atp.SplitPath(op.Path)
	b = feed.AppendString(append(b, `","collection":`...), collection)
	b = feed.AppendString(append(b, `,"rkey":`...), rkey)
	b = append(append(b, `,"action":"`...), op.Action.String()...)
	if op.Action == atp.Delete {
		return append(b, `"}}`...)
	}
	b = op.Odd.AppendTextOr(append(b, `","cid":"`...), &op.CID)
	return append(appendRecord(append(b, '"'), op), "}}"...)
}

func (r *renderer) open(slot uint64) []byte {
	return strconv.AppendUint(append(r.json[:0], idPrefix...), slot*uint64(r.shards)+uint64(r.shard), 10)
}

// close adds an event to the run as a WebSocket text frame. The library would
// spend a system call on each.
func (r *renderer) close(event []byte) {
	r.frames = appendFrame(r.frames, event)
	r.json, r.ends = event, append(r.ends, len(r.frames))
}

// take makes a run of the events written since the last.
func (r *renderer) take(part *changelog.Part, first, group uint64, urgent bool) *run {
	out := &run{did: part.DID, shard: r.shard, resume: r.item, at: r.at, order: 2 * r.at, change: r.change, first: first, group: group, urgent: urgent, size: len(r.frames)}
	out.undoes, out.mend, r.undoes = r.undoes, part.Kind == changelog.MendRecords || part.Kind == changelog.MendIdentity, false
	frames, start := append([]byte(nil), r.frames...), 0
	out.events = make([][]byte, len(r.ends))
	for i, end := range r.ends {
		if end > start {
			out.events[i] = frames[start:end]
			out.left++
		}
		start = end
	}
	r.frames, r.ends = r.frames[:0], r.ends[:0]
	return out
}
