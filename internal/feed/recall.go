package feed

import (
	"slices"

	"github.com/larkfeed/atmirror/internal/changelog"
)

// heldPage is a page that waits for its reader, perhaps for minutes. It is recalled, and read again, when one of
// its repos is hidden or purged, and when any erasure leaves the shard's log, since nothing says whose that was.
type heldPage struct {
	dids     []string
	erasures uint32
	// checked is a position after which the log may have put one of its repos out of reach.
	checked  uint64
	recalled chan struct{}
}

func (p *heldPage) note(page changelog.Page) error {
	p.erasures = page.Erasures
	for _, item := range page.Items {
		part, err := changelog.DecodePart(item.Data)
		if err != nil {
			return err
		}
		p.dids = append(p.dids, part.DID)
	}
	return nil
}

// outdated checks the page against what is new in a tail.
func (p *heldPage) outdated(t *tail) bool {
	if t == nil || t.log.Head <= p.checked {
		return false
	} else if p.checked < max(t.after, t.forked) {
		return true
	}
	entries := t.from(p.checked)
	p.checked = t.log.Head
	return slices.ContainsFunc(entries, func(e changelog.Entry) bool { return e.Hides() && slices.Contains(p.dids, e.DID()) })
}

// head returns where the tail ends, or 0.
func (w *watchedTail) head() uint64 {
	if t := w.now.Load(); t != nil {
		return t.log.Head
	}
	return 0
}

// holding watches a page while offer runs, and reports whether the reader took it.
func (w *watchedTail) holding(p *heldPage, offer func() (taken bool)) bool {
	if len(p.dids) == 0 {
		return offer()
	}
	w.mu.Lock()
	if w.outdates(p) {
		w.mu.Unlock()
		return false
	} else if w.held == nil {
		w.held = map[*heldPage]struct{}{}
	}
	w.held[p] = struct{}{}
	w.mu.Unlock()
	defer func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.held, p)
	}()
	return offer()
}

func (w *watchedTail) outdates(p *heldPage) bool {
	return p.erasures < w.erasures || p.outdated(w.now.Load())
}

// recall takes back the pages that are outdated. The caller holds mu.
func (w *watchedTail) recall() {
	for p := range w.held {
		if w.outdates(p) {
			delete(w.held, p)
			close(p.recalled)
		}
	}
}

// noteErasures keeps the highest count since the shard's last loss, which may have taken the count back.
func (w *watchedTail) noteErasures(loss uint64, count uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if loss > w.loss {
		w.loss, w.erasures = loss, count
		for p := range w.held {
			close(p.recalled)
		}
		clear(w.held)
	} else if loss == w.loss && count > w.erasures {
		w.erasures = count
		w.recall()
	}
}

// HoldsErased is an erasure.Cache.
func (s *Service) HoldsErased(shard int, count uint32) (waitingFor string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shared == nil || s.shared.ctx.Err() != nil {
		return ""
	}
	w := &s.shared.tails[shard]
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.followed.Load() && w.erasures < count {
		return "the pages that it has read ahead for its clients"
	}
	return ""
}
