package staleness

import (
	"slices"
	"time"
)

// A gap names its last lost commit, and nothing names the first. But repos of one host whose gaps overlap have
// most likely met one loss, which began after the last commit that any of them got. A repo's next commit
// comes about as long after such a moment as its last one came before, so that dates the first one lost.

// leastOverlapping gaps are taken for one loss.
const leastOverlapping = 3

// longestLoss is how long a loss can last before a sweep finds it.
const longestLoss = 10 * time.Minute

// dateGaps sets each wait's likelySince. That is at most OverdueAfter before what is known.
func dateGaps(behind map[string]*wait) {
	byHost := map[string][]*wait{}
	for _, w := range behind {
		if w.likelySince = w.since; w.Cause.DependsOnHost() && !w.Held.IsZero() && w.Held.Before(w.since) {
			byHost[w.Host] = append(byHost[w.Host], w)
		}
	}
	for _, gaps := range byHost {
		slices.SortFunc(gaps, func(a, b *wait) int { return a.Held.Compare(b.Held) })
		for len(gaps) > 0 {
			n, firstEnd := 1, gaps[0].since
			for ; n < len(gaps) && gaps[n].Held.Before(firstEnd); n++ {
				firstEnd = earlier(firstEnd, gaps[n].since)
			}
			if n >= leastOverlapping {
				dateLoss(gaps[:n], gaps[n:])
			}
			gaps = gaps[n:]
		}
	}
}

func dateLoss(gaps, later []*wait) {
	onset := gaps[len(gaps)-1].Held
	for _, w := range gaps {
		if w.since.Sub(onset) > longestLoss { // They were all idle, which says nothing of when the loss began.
			continue
		} else if len(later) > 0 && later[0].Held.Before(w.since) { // The loss was over by then.
			continue
		}
		first := onset.Add(onset.Sub(w.Held))
		w.likelySince = w.since.Add(-min(max(w.since.Sub(first), 0), OverdueAfter))
	}
}
