package larkfeed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror"
)

const (
	// recentBytes is how much of the log is read for the latest posts: about 2,500 of them.
	recentBytes = 64 << 10
	// tagSample is how many of the newest posts are read for their hashtags.
	tagSample = 500
	// lawfulBytes is the lexicon's limit for a post's text, which no host has to enforce.
	lawfulBytes = 3000
	// topSample is how many of the leading posts are tried. A mirror of some repos lacks most of them.
	topSample = 1000
	topCount  = 10
)

type hashtag struct {
	Tag   string `json:"tag"`
	Posts int    `json:"posts"`
}

type datedPost struct {
	tid uint64
	uri string
}

type frontPage struct {
	Top []*post `json:"top"`
	// TopAsOf is absent while the ranking is being made.
	TopAsOf  time.Time `json:"topAsOf,omitzero"`
	Latest   []*post   `json:"latest"`
	Hashtags []hashtag `json:"hashtags"`
	// Sampled is how many posts the hashtags were counted in.
	Sampled int `json:"sampled"`
}

// top makes the front page from the trends and the log of recent posts. Those hold only
// keys, and every post is read afresh, so nothing deleted or hidden is shown.
func (s service) top(r *http.Request) (any, error) {
	items, err := s.reader.Recent(r.Context(), recentBytes/s.engine.Shards())
	if err != nil {
		return nil, err
	}
	future := firstFutureTID(s.reader.Now())
	var fresh []datedPost
	for _, item := range items {
		if uri, ok := unpackPost(item); ok && item[0] == postTag {
			_, rkey, _ := splitPostURI(uri)
			tid := parseTID(rkey)
			if tid >= future {
				tid = 0
			}
			fresh = append(fresh, datedPost{tid, uri})
		}
	}
	page := frontPage{Latest: []*post{}}
	if page.Top, page.TopAsOf, err = s.trending(r.Context()); err != nil {
		return nil, err
	}

	slices.SortFunc(fresh, func(a, b datedPost) int { return cmp.Or(cmp.Compare(b.tid, a.tid), cmp.Compare(a.uri, b.uri)) })
	var uris []string
	for _, p := range first(slices.Compact(fresh), tagSample) {
		uris = append(uris, p.uri)
	}
	uses, size := map[string]int{}, 0
	err = s.eachKept(r.Context(), uris, func(_ int, p *post) bool {
		for _, tag := range hashtags(lawfulPart(p.Text)) {
			uses[tag]++
		}
		page.Latest = first(append(page.Latest, p), topCount)
		page.Sampled, size = page.Sampled+1, size+len(p.Text)
		return page.Sampled < topCount || size < pageBytes
	})
	page.Hashtags = topHashtags(uses)
	return page, err
}

// lawfulPart returns the whole words within lawfulBytes.
func lawfulPart(text string) string {
	if len(text) <= lawfulBytes {
		return text
	}
	return text[:max(strings.LastIndexFunc(text[:lawfulBytes+1], isGap), 0)]
}

func (s service) trending(ctx context.Context) (found []*post, asOf time.Time, err error) {
	top, err := s.ranked(ctx, atmirror.Ranking{Expiring: true, Size: topSample})
	if err != nil {
		return nil, asOf, err
	}
	found, uris := []*post{}, make([]string, len(top.Counters))
	for i, c := range top.Counters {
		uris[i], _ = unpackPost(c.Key)
	}
	err = s.eachKept(ctx, uris, func(i int, p *post) bool {
		p.Trend, found = top.Counters[i].Value, append(found, p)
		return len(found) < topCount
	})
	return found, top.AsOf, err
}

// eachKept is each for a mirror that may keep likes and no posts, or may have dropped the posts that its log names.
func (s service) eachKept(ctx context.Context, uris []string, fn func(int, *post) bool) error {
	if err := s.each(ctx, uris, fn); !errors.Is(err, atmirror.ErrNotKept) {
		return err
	}
	return nil
}

func topHashtags(uses map[string]int) []hashtag {
	top := []hashtag{}
	for _, tag := range leaders(uses, topCount) {
		top = append(top, hashtag{tag, uses[tag]})
	}
	return top
}

// leaders returns the n keys with the highest tallies, highest first.
func leaders(tally map[string]int, n int) []string {
	return first(slices.SortedFunc(maps.Keys(tally), func(a, b string) int {
		return cmp.Or(cmp.Compare(tally[b], tally[a]), cmp.Compare(a, b))
	}), n)
}

func first[T any](list []T, n int) []T { return list[:min(n, len(list))] }
