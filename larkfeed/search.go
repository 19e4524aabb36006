package larkfeed

import (
	"bytes"
	"context"
	"encoding/base64"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const (
	maxQueryWords = 16
	maxResults    = 1000
	// probePosts is how many of each word's posts are sampled to find the rarest.
	probePosts = 16
	// maxCandidates bounds the posts read for one page. A query for common words
	// that seldom meet gets a short page, with a cursor to go on from.
	maxCandidates = 10_000
)

type results struct {
	Posts  []*post `json:"posts"`
	Cursor string  `json:"cursor,omitempty"`
}

// search walks the index of the rarest word, newest first, and keeps the posts
// whose text has all the words. A cursor is that word's number and a place in its index.
func (s service) search(r *http.Request) (any, error) {
	wanted := distinctWords(r.URL.Query().Get("q"))
	if len(wanted) == 0 || len(wanted) > maxQueryWords {
		return nil, httpjson.BadRequest("q must hold from 1 to %d words", maxQueryWords)
	}
	limit, err := httpjson.Limit(r, 25, maxResults)
	if err != nil {
		return nil, err
	}
	cursor, err := base64.RawURLEncoding.DecodeString(r.URL.Query().Get("cursor"))
	switch {
	case err != nil || len(cursor) > 0 && int(cursor[0]) >= len(wanted):
		return nil, httpjson.BadRequest("the cursor does not belong to this query")
	case len(cursor) > 0:
		return s.walk(r.Context(), wanted, int(cursor[0]), cursor[1:], limit)
	}
	rarest, err := s.rarest(r.Context(), wanted)
	if err != nil {
		return nil, err
	}
	return s.walk(r.Context(), wanted, rarest, nil, limit)
}

func (s service) walk(ctx context.Context, wanted []string, word int, after []byte, limit int) (results, error) {
	found := results{Posts: []*post{}}
	// Start with what one word needs, and widen if too many posts are discarded.
	for step, read := limit, 0; len(found.Posts) < limit && read < maxCandidates; step = min(4*step, maxResults) {
		entries, err := s.newest(ctx, wanted[word], after, step)
		if err != nil {
			return results{}, err
		}
		candidates, err := s.candidates(ctx, entries, slices.Delete(slices.Clone(wanted), word, word+1))
		if err != nil {
			return results{}, err
		}
		i := 0
		for ; i < len(entries) && len(found.Posts) < limit; i++ {
			after, read = entries[i].Cursor, read+1
			if p := candidates[i]; p != nil && hasAll(p.Text, wanted) {
				found.Posts = append(found.Posts, p)
			}
		}
		if i == len(entries) && i < step {
			return found, nil
		}
	}
	found.Cursor = base64.RawURLEncoding.EncodeToString(append([]byte{byte(word)}, after...))
	return found, nil
}

// candidates loads the posts of those entries that are indexed under the other
// words too, and leaves nil for the rest. Asking the index costs a tenth of
// reading a post.
func (s service) candidates(ctx context.Context, entries []atmirror.IndexEntry, others []string) ([]*post, error) {
	left := make([]int, len(entries))
	for i := range left {
		left[i] = i
	}
	for _, word := range others {
		keys := make([]atmirror.Key, len(left))
		for n, i := range left {
			keys[n] = atmirror.Key{DID: entries[i].DID, Key: indexKey(nil, wordHash(word), indexedRKey(entries[i].Key))}
		}
		found, err := s.reader.Lookup(ctx, keys)
		if err != nil {
			return nil, err
		}
		kept := left[:0]
		for n, i := range left {
			if found[n] != nil {
				kept = append(kept, i)
			}
		}
		left = kept
	}
	uris := make([]string, len(left))
	for n, i := range left {
		uris[n] = postURI(entries[i].DID, indexedRKey(entries[i].Key))
	}
	loaded, err := s.load(ctx, uris)
	all := make([]*post, len(entries))
	for n, p := range loaded {
		all[left[n]] = p
	}
	return all, err
}

func (s service) newest(ctx context.Context, word string, after []byte, limit int) ([]atmirror.IndexEntry, error) {
	return s.reader.Scan(ctx, atmirror.Range{Prefix: wordPrefix(nil, wordHash(word)), After: after, Reverse: true, Limit: limit})
}

// rarest returns the word whose newest posts are fewest, or reach furthest back.
func (s service) rarest(ctx context.Context, wanted []string) (int, error) {
	if len(wanted) == 1 {
		return 0, nil
	}
	scores := make([][]byte, len(wanted))
	g, ctx := errgroup.WithContext(ctx)
	for i, word := range wanted {
		g.Go(func() error {
			entries, err := s.newest(ctx, word, nil, probePosts)
			if n := len(entries); n > 0 {
				scores[i] = append([]byte{byte(n)}, entries[n-1].Key[hashBytes:]...)
			}
			return err
		})
	}
	err := g.Wait()
	best := 0
	for i, score := range scores {
		if bytes.Compare(score, scores[best]) < 0 {
			best = i
		}
	}
	return best, err
}
