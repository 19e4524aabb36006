package budget

import "time"

const (
	// No window is taken to be shorter or longer than these.
	shortestWindow, longestWindow = time.Second, 6 * time.Minute
	// A history has about this many marks for each factor of e in age.
	historyDetail = 32
	maxHistory    = 512
)

// history records when requests were served, the older ones more coarsely.
type history struct {
	marks []historyMark // oldest first
	total int
}

type historyMark struct {
	at     Time
	before int // how many had been served by then
}

func (h *history) add(at Time) {
	if n := len(h.marks); n == 0 || at-h.marks[n-1].at >= shortestWindow/historyDetail {
		h.marks = append(h.marks, historyMark{at, h.total})
	}
	if h.total++; len(h.marks) < maxHistory && at-h.marks[0].at < 2*longestWindow {
		return
	}
	kept := h.marks[:0]
	for _, m := range h.marks {
		if age := at - m.at; age <= longestWindow && (len(kept) == 0 || m.at-kept[len(kept)-1].at >= age/historyDetail) {
			kept = append(kept, m)
		}
	}
	h.marks = kept
}

// peak is the highest mean rate over any span that ends at end, and the requests in that span.
//
// If the host was still shut at end, this is at least its limit, however long its window and however
// uneven the demand: the window is one of the spans. After even demand it is no more than the limit either.
func (h *history) peak(end Time) (rate float64, n int) {
	for i, m := range h.marks {
		span := end - m.at
		if i > 0 && span < shortestWindow || span <= 0 {
			break
		}
		if mean := float64(h.total-m.before) / span.Seconds(); mean > rate {
			rate, n = mean, h.total-m.before
		}
	}
	return rate, n
}
