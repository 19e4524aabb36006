package larkfeed

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/larkfeed/atmirror"
)

// maxBuckets is how many a chart has before it takes a larger unit.
const maxBuckets = 62

// firstPosts is when the network began. Anybody can date a post earlier, so no chart goes back further unless it is asked to.
var firstPosts = time.Date(2022, 11, 1, 0, 0, 0, 0, time.UTC)

type hitCount struct {
	// Hits also has the posts that are in no bucket: those with no date, or a false one.
	Hits int64 `json:"hits"`
	extent
	Unit    string   `json:"unit"`
	Buckets []bucket `json:"buckets"` // oldest first
}

// bucket has the hits from Since up to Until.
type bucket struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	Hits  int64     `json:"hits"`
}

func (b bucket) span() span { return span{max(firstTID(b.Since), 1), firstTID(b.Until)} }

// unit is the size of a bucket: a length, or some months.
type unit struct {
	name   string
	length time.Duration
	months int
}

var units = []unit{{"minute", time.Minute, 0}, {"hour", time.Hour, 0}, {"day", oneDay, 0}, {"week", 7 * oneDay, 0}, {"month", 0, 1}, {"year", 0, 12}}

// divide returns the whole units that cover a time, but no more than most. Weeks begin on Monday.
func (u unit) divide(since, until time.Time, most int) []bucket {
	buckets, at := []bucket{}, since.Truncate(u.length)
	if u.months > 0 {
		at = time.Date(since.Year(), since.Month()-(since.Month()-1)%time.Month(u.months), 1, 0, 0, 0, 0, time.UTC)
	}
	for since.Before(until) && at.Before(until) && len(buckets) < most {
		next := at.Add(u.length).AddDate(0, u.months, 0)
		buckets, at = append(buckets, bucket{Since: at, Until: next}), next
	}
	return buckets
}

// chart has empty buckets from a query's start, or else from its oldest post, up to its end or the present.
func (q query) chart(oldest uint64, now time.Time) (c hitCount) {
	since, until := cmp.Or(q.since, atmirror.Rev(oldest).Time().UTC()), now
	if !q.until.IsZero() && q.until.Before(now) {
		until = q.until
	}
	for _, u := range units {
		if c.Unit, c.Buckets = u.name, u.divide(since, until, maxBuckets+1); len(c.Buckets) <= maxBuckets {
			break
		}
	}
	c.clip(q.since, q.until)
	return c
}

// clip leaves out the time before since and from until, where those are set.
func (c *hitCount) clip(since, until time.Time) {
	c.Buckets = slices.DeleteFunc(c.Buckets, func(b bucket) bool { return !b.Until.After(since) })
	if len(c.Buckets) == 0 {
		return
	} else if oldest := &c.Buckets[0]; oldest.Since.Before(since) {
		oldest.Since = since
	}
	if newest := &c.Buckets[len(c.Buckets)-1]; !until.IsZero() && newest.Until.After(until) {
		newest.Until = until
	}
}

// hits counts a search's posts, in all and over time.
func (s service) hits(r *http.Request) (any, error) {
	ctx := r.Context()
	q, err := s.queryOf(r)
	if err != nil {
		return nil, err
	}
	return inOneVersion(ctx, s.reader, func(isVersion4 bool) (c hitCount, _ error) {
		src, _, err := s.sourceOf(ctx, q, isVersion4, "")
		if err != nil {
			return c, err
		} else if src.exact && src.lists != nil {
			c, err = s.countInLists(ctx, q, src)
		} else {
			c, err = s.countByReading(ctx, q, src)
		}
		c.clip(c.Reached, time.Time{})
		return c, err
	})
}

func (s service) countByReading(ctx context.Context, q query, src source) (hitCount, error) {
	matches, far, err := s.newestMatches(ctx, q, src)
	oldest := allKeys.to >> 1
	for _, m := range matches {
		if m.tid >= firstTID(firstPosts) {
			oldest = min(oldest, m.tid)
		}
	}
	now := s.reader.Now()
	c := q.chart(oldest, now)
	c.Hits, c.extent = int64(len(matches)), far
	for i, b := range c.Buckets {
		within := b.span().within(span{0, firstFutureTID(now)})
		for _, m := range matches {
			if within.has(m.tid) {
				c.Buckets[i].Hits++
			}
		}
	}
	return c, err
}

// countInLists has the engine count the buckets, newest first, then what is older, and last what is from the future.
func (s service) countInLists(ctx context.Context, q query, src source) (hitCount, error) {
	now := s.reader.Now()
	past := span{0, firstFutureTID(now)}
	oldest, err := s.oldest(src, past)
	if err != nil {
		return hitCount{}, err
	}
	c := q.chart(oldest, now)
	var ranges []atmirror.Range
	var places []int // of their buckets
	add := func(part span, place int) {
		r, ok := part.within(src.span).bounding(*src.lists)
		if r.Reverse = true; ok {
			ranges, places = append(ranges, r), append(places, place)
		}
	}
	left := past
	for i, b := range slices.Backward(c.Buckets) {
		part := b.span().within(left)
		add(span{part.to, left.to}, -1)
		add(part, i)
		left.to = part.from
	}
	add(left, -1)
	add(span{past.to, allKeys.to}, -1)
	counts, err := s.reader.Count(ctx, ranges...)
	for i, n := range counts {
		if c.Hits += n.Entries; places[i] >= 0 {
			c.Buckets[places[i]].Hits = n.Entries
		}
		if c.CutShort = n.Next != nil; c.CutShort {
			if part := spanOf(ranges[i]); part.from < past.to {
				c.extent = stoppedAt(min(src.reached(n.Next), part.to))
			}
			break
		}
	}
	return c, err
}

// oldest returns where a chart may begin without leaving out a post of the network's time.
func (s service) oldest(src source, past span) (uint64, error) {
	r, ok := span{firstTID(firstPosts), past.to}.within(src.span).bounding(atmirror.Range{Limit: 1})
	if !ok {
		return past.to, nil
	}
	entries, next, err := src.scan(r)
	if len(entries) > 0 {
		return src.tidOf(entries[0]), err
	} else if next != nil {
		return max(src.reached(next), firstTID(firstPosts)), err
	}
	return past.to, err
}
