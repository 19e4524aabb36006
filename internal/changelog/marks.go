package changelog

import "github.com/larkfeed/atmirror/internal/store"

// Marking asks a leader to store a page's marks.
type Marking struct {
	Consumer store.Consumer
	Timeline uint32 // in which the page was read
	Marks    []store.Mark
}

// Marked is the answer. Only replicas that have the marks, or else the leader's timeline, reach At.
type Marked struct {
	Stored bool
	At     uint64
}

// Mark stores nothing of a page from another timeline. Its position would lie past the end of that one, as if it had been lost.
func (cs *Consumers) Mark(u Update, m Marking) (Marked, error) {
	if c := cs.byName[m.Consumer.Name]; m.Timeline != u.Header.Changes.Timeline { // Its consumer may be lost too.
		return Marked{At: u.Header.Changes.Head}, nil
	} else if c == nil || c.ID != m.Consumer.ID {
		return Marked{}, ErrUnknownConsumer
	} else if !c.Marked {
		c.Marked = true
		u.PutConsumer(c.Consumer)
	}
	for _, mark := range m.Marks {
		u.PutMark(m.Consumer.ID, mark)
	}
	return Marked{true, Tick(&u.Header.Changes, u.Now)}, nil
}

// ReadAndMark returns a replica's page once the leader has stored its marks.
func ReadAndMark(req Request, read func(Request) (Page, error), mark func(Marking) (Marked, error)) (Page, error) {
	for {
		page, err := read(req)
		if err != nil || len(page.Marks) == 0 {
			return page, err
		}
		marked, err := mark(Marking{req.Consumer, page.Next.Timeline, page.Marks})
		switch {
		case err != nil:
			return Page{}, err
		case marked.Stored:
			page.Seen, page.Next.Seen = marked.At, marked.At
			return page, nil
		case marked.At <= req.Seen: // The replica is not merely behind.
			return Page{}, ErrForked
		}
		req.Seen = marked.At
	}
}
