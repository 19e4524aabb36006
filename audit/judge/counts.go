package judge

import (
	"cmp"
	"slices"
	"sort"

	"github.com/larkfeed/atmirror/audit/record"
)

// curve is a running total over time.
type curve []step

type step struct {
	at record.Time
	n  int64
}

func (c curve) accumulate() {
	slices.SortFunc(c, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(c); i++ {
		c[i].n += c[i-1].n
	}
}

func (c curve) before(t record.Time) int64 {
	if i := sort.Search(len(c), func(i int) bool { return c[i].at >= t }); i > 0 {
		return c[i-1].n
	}
	return 0
}

// checkCounts bounds each count that was read under load. A sum over shards is no snapshot, so a revision that was
// seen before the request is certainly in it, and one that was made and fetchable before the reply possibly is.
// A hidden account must leave the counts, and rejoin them, within the promised lag of its being hidden or due to be shown.
func (j *judge) checkCounts(e *epoch) {
	fetched := j.firstFetches()
	for k, nsid := range record.Collections {
		var sureUp, sureDown, maybeUp, maybeDown curve
		for r, repo := range j.rec.Repos {
			var before int32
			for i, rev := range repo.Revs {
				n := int64(rev.Counts[k] - before)
				before = rev.Counts[k]
				sure, maybe := e.seen[r][i], max(rev.At, fetched[r])
				if n > 0 {
					sureUp, maybeUp = append(sureUp, step{sure, n}), append(maybeUp, step{maybe, n})
				} else if n < 0 {
					sureDown, maybeDown = append(sureDown, step{sure, -n}), append(maybeDown, step{maybe, -n})
				}
			}
			if span := repo.Hidden; span.Status != "" && !repo.Deleted() {
				byCount := func(a, b record.Revision) int { return cmp.Compare(a.Counts[k], b.Counts[k]) }
				least, most := int64(slices.MinFunc(repo.Revs, byCount).Counts[k]), int64(slices.MaxFunc(repo.Revs, byCount).Counts[k])
				maybeDown, sureUp = append(maybeDown, step{span.From, most}), append(sureUp, step{j.deadline(j.showBy(e, int32(r))), most})
				if gone := j.deadline(e.hiddenAt(int32(r))); gone < span.To {
					sureDown, maybeUp = append(sureDown, step{gone, least}), append(maybeUp, step{span.To, least})
				}
			}
		}
		for _, c := range []curve{sureUp, sureDown, maybeUp, maybeDown} {
			c.accumulate()
		}
		for _, read := range j.rec.CountReads {
			if !e.holds(read.End) {
				continue
			}
			j.Checked["count reads"]++
			low := sureUp.before(read.Start) - maybeDown.before(read.End)
			high := maybeUp.before(read.End) - sureDown.before(read.Start)
			if got := int64(read.Counts[k]); got < low || got > high {
				j.violate(WrongCount, read.End, "%s: %d of %s, outside %d to %d", j.rec.Nodes[read.Node], got, nsid, low, high)
			}
		}
	}
}
