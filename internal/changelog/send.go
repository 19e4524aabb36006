package changelog

import (
	"sync"

	"github.com/larkfeed/atmirror/internal/app"
)

// buffer holds a page's items, if they are many.
type buffer [2*partBytes + partBytes/4]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Recycle lets later pages use the memory of this one's items.
func (p *Page) Recycle() {
	for _, b := range p.buffers {
		buffers.Put(b)
	}
	p.Items, p.buffers = nil, nil
}

func (r *reader) sendEntry(e *Entry) error {
	if e.run != 0 && r.view.Reader == nil {
		return errNeedsStore
	} else if e.run == 0 && r.Page.Path != "" {
		return ErrInterrupted // It has been erased.
	} else if e.only != "" && !e.returned && r.Filter.needsOp(&e.part) && !r.Filter.Collections.Match(e.only) {
		return nil
	}
	from := fromRun
	if e.run == 0 {
		from = fromRow
	}
	head := e.part
	head.returns = e.returned && r.Consumer.ID != 0
	return r.send(head, e.At, e.ops(r.view, r.Page.Path), from)
}

// sendStatus sends a change's status by itself, unless the change is under way.
func (r *reader) sendStatus(head Part, at uint64) error {
	if r.Page.Path != "" {
		return nil
	}
	head.Kind = app.Status
	return r.send(head, at, decodeOps(nil), fromRow)
}

// opsOrigin is where a change's ops come from.
type opsOrigin int

const (
	fromCopy opsOrigin = iota // They have passed the filter already.
	fromRun
	// fromRow is an entry's own few ops, in which no page may end. They can outgrow
	// an item, where CIDs take the place of smaller records.
	fromRow
)

// send adds a change to the page, from Path on. If the page fills first, it sets Path again.
func (r *reader) send(head Part, at uint64, ops opSeq, from opsOrigin) error {
	f, resumed := &r.Filter, r.Page.Path != ""
	head.HasOps, r.Page.Path = f.Detail != Heads, ""
	wanted := head.returns || !f.needsOp(&head)
	slot := r.Next.Slot // of the open item
	if resumed {
		slot -= HeadSlots
	}
	start, opsStart := r.openItem(&head)
	count := uint64(0) // of its ops
	closeItem := func(more bool) {
		r.Items = append(r.Items, Item{Data: r.buf[start:len(r.buf):len(r.buf)], More: more, At: at, Slot: slot, Shift: r.Consumer.SlotShift})
		r.size += len(r.buf) - start
		slot, count = slot+count, 0
		r.Next.Slot = slot + HeadSlots
	}
	if wanted && !head.HasOps {
		ops = decodeOps(nil)
	}
	var last []byte
	for op, err := range ops {
		if err != nil {
			return err
		}
		if from != fromCopy && len(f.Collections) > 0 && !f.Collections.Match(string(op.collection())) {
			continue
		}
		if wanted = true; !head.HasOps {
			break
		}
		if len(r.buf)-opsStart >= partBytes {
			if closeItem(true); r.size >= 2*r.MaxBytes && from != fromRow {
				r.Page.Path, r.Next.Log, r.full = string(op.path), at-1, true
				return nil
			}
			start, opsStart = r.openItem(&head)
			last = last[:0]
		}
		r.buf = op.append(r.buf, last, f.Detail)
		last = append(last[:0], op.path...)
		count++
	}
	if !wanted && !resumed {
		r.buf = r.buf[:start]
		return nil
	}
	closeItem(false)
	r.full = r.full || resumed // All other shards have waited for this change.
	return nil
}

// openItem begins an item at the end of buf, and returns where it and its ops start.
func (r *reader) openItem(head *Part) (start, opsStart int) {
	// Earlier items keep their memory, and growing would copy them. Small pages grow as they need.
	if r.view.Reader != nil && cap(r.buf)-len(r.buf) < partBytes+partBytes/8 && r.MaxBytes >= partBytes {
		b := buffers.Get().(*buffer)
		r.buf, r.buffers = b[:0], append(r.buffers, b)
	} else if r.buf == nil {
		r.buf = make([]byte, 0, 512) // Enough for most commits.
	}
	start = len(r.buf)
	r.buf = head.appendHead(r.buf)
	return start, len(r.buf)
}

// slotsOf returns how many an item takes.
func slotsOf(item []byte) (uint64, error) {
	part, err := DecodePart(item)
	if err != nil {
		return 0, err
	}
	slots := uint64(HeadSlots)
	for _, err := range decodeOps(part.ops) {
		if err != nil {
			return 0, err
		}
		slots++
	}
	return slots, nil
}
