package larkfeed

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror"
)

// likedPost is one that may match.
type likedPost struct {
	datedPost
	likes int64
}

// mostLiked ranks a query's posts. The engine ranks all that the lists propose, so those of its best that match are the true best.
// If too few do, as for a phrase of common words, the newest matches join them.
func (s service) mostLiked(ctx context.Context, q query, src source, limit int) (found results, err error) {
	var best []likedPost
	if src.lists != nil {
		sizes := []int{maxResults}
		if src.exact && limit < maxResults/2 { // Labels take few away as a rule.
			sizes = []int{2 * limit, maxResults}
		}
		for _, size := range sizes {
			var far extent
			if best, far, err = s.best(ctx, src, size); err != nil {
				return found, err
			}
			found, err = s.showRanked(ctx, q, best, limit, far)
			if err != nil || len(found.Posts) == limit || len(best) < size || found.extent != far {
				return found, err
			}
		}
	}
	matches, far, err := s.newestMatches(ctx, q, src)
	if err != nil {
		return found, err
	}
	keys := make([][]byte, len(matches))
	for i, m := range matches {
		keys[i] = postKey(nil, likeTag, m.uri)
	}
	sums, err := s.reader.Sum(ctx, keys)
	if err != nil {
		return found, err
	}
	all := map[string]likedPost{}
	for _, p := range found.Posts {
		_, rkey, _ := splitPostURI(p.URI)
		all[p.URI] = likedPost{datedPost{parseTID(rkey), p.URI}, *p.Likes}
	}
	for i, m := range matches {
		all[m.uri] = likedPost{m, sums[i]}
	}
	return s.showRanked(ctx, q, s.ranking(slices.Collect(maps.Values(all))), limit, far)
}

// best is the engine's ranking of the lists' posts. Those from the future must not use up its bound, so they come second.
func (s service) best(ctx context.Context, src source, size int) (best []likedPost, far extent, _ error) {
	future := firstFutureTID(s.reader.Now())
	for _, part := range []span{{0, future}, {future, allKeys.to}} {
		r, ok := part.within(src.span).bounding(*src.lists)
		if r.Reverse = true; !ok || far.CutShort {
			continue
		}
		scored, next, err := s.reader.Best(ctx, r, size, appendLikesKey)
		if err != nil {
			return nil, far, err
		}
		for _, e := range scored {
			best = append(best, likedPost{datedPost{src.tidOf(e.IndexEntry), src.uriOf(e.IndexEntry)}, e.Score})
		}
		if far.CutShort = next != nil; far.CutShort && part.from == 0 {
			far = stoppedAt(src.reached(next))
		}
	}
	return first(s.ranking(best), size), far, nil
}

// ranking sorts posts by their likes, and equal ones as the latest are.
func (s service) ranking(all []likedPost) []likedPost {
	future := firstFutureTID(s.reader.Now())
	slices.SortFunc(all, func(a, b likedPost) int { // The subtraction wraps around for the past.
		return cmp.Or(cmp.Compare(b.likes, a.likes), cmp.Compare(b.tid-future, a.tid-future), cmp.Compare(a.uri, b.uri))
	})
	return all
}

// showRanked reads the first posts that match. If they are too large for a page, it is cut short with no time.
func (s service) showRanked(ctx context.Context, q query, ranked []likedPost, limit int, far extent) (results, error) {
	found, held, read := results{Posts: []*post{}, extent: far}, 0, 0
	for step := limit; len(ranked) > 0 && len(found.Posts) < limit && found.extent == far; step = min(4*step, maxResults) {
		part := first(ranked, step)
		uris := make([]string, len(part))
		for i, p := range part {
			uris[i] = p.uri
		}
		err := s.each(ctx, uris, func(i int, p *post) bool {
			if read += len(p.Text); q.matches(p) {
				p.Likes, found.Posts, held = new(part[i].likes), append(found.Posts, p), held+len(p.Text)
			}
			if len(found.Posts) < limit && (held >= pageBytes || read >= maxReadBytes) {
				found.extent, ranked = extent{CutShort: true}, part
				return false
			}
			return len(found.Posts) < limit
		})
		if ranked = ranked[len(part):]; err != nil {
			return found, err
		}
	}
	return found, nil
}

// appendLikesKey runs for each of a word's entries, so it makes the post's URI in the room after dst.
func appendLikesKey(dst []byte, e atmirror.IndexEntry) []byte {
	uri := append(append(append(dst, "at://"...), e.DID...), "/"+posts+"/"...)
	uri = appendUnpackedRKey(uri, e.Key[hashBytes:])
	return counterOf(uri[:len(dst)], likeTag, uri[len(dst):])
}
