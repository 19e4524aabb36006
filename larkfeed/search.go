package larkfeed

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const (
	maxQueryWords = 16
	maxQueryBytes = 4 << 10
	maxResults    = 1000
	// probePosts is how many of each word's posts are sampled to find the rarest.
	probePosts = 16
	// maxCandidates bounds the posts read for one page. A query that would need more, or for
	// common words that seldom meet, gets a short page with a cursor to go on from.
	maxCandidates = 10_000
	// A page also ends once it holds pageBytes of text, or maxReadBytes have been read for it.
	pageBytes    = 4 << 20
	maxReadBytes = 32 << 20
)

type results struct {
	Posts  []*post `json:"posts"`
	Cursor string  `json:"cursor,omitempty"`
	// Start, if asked for, is a cursor that gives this page again, without the posts that have come since.
	Start string `json:"start,omitempty"`
}

// query is the words that a post must hold, and those of them that must be its hashtags.
type query struct {
	words, tags []string
	// indexed is what such a post is indexed under.
	indexed []string
}

func (q query) matches(text string) bool {
	if !hasAll(text, q.words) {
		return false
	} else if len(q.tags) == 0 {
		return true
	}
	missing := slices.Clone(q.tags)
	for have := range eachHashtag(text) {
		if missing = slices.DeleteFunc(missing, func(tag string) bool { return tag == have }); len(missing) == 0 {
			return true
		}
	}
	return false
}

// search walks the index of the rarest word, newest first, and keeps the posts
// that match. A cursor is that word's number and a place in its index.
func (s service) search(r *http.Request) (any, error) {
	text := r.URL.Query().Get("q")
	if len(text) > maxQueryBytes {
		return nil, httpjson.BadRequest("q can be %d bytes long", maxQueryBytes)
	}
	q := query{words: distinctWords(text), tags: hashtags(text)}
	if len(q.words) == 0 {
		return nil, httpjson.BadRequest("a search needs a word of letters or digits; emoji and punctuation are not searched")
	} else if len(q.words) > maxQueryWords {
		return nil, httpjson.BadRequest("a search can have at most %d words", maxQueryWords)
	}
	limit, err := httpjson.Limit(r, 25, maxResults)
	if err != nil {
		return nil, err
	}
	if !s.engine.Collections(r.Context()).Has(posts) {
		return nil, fmt.Errorf("%w: %s", atmirror.ErrNotKept, posts)
	}
	q.indexed = soughtTerms(distinctWords(text))
	word, after, err := decodeCursor(r.URL.Query().Get("cursor"), 1)
	if err != nil || word != nil && int(word[0]&^inAllSpellings) >= len(q.indexed) {
		return nil, errBadCursor
	}
	if word == nil {
		rarest, err := s.rarest(r.Context(), q.indexed)
		if err != nil {
			return nil, err
		}
		if word = []byte{byte(rarest)}; len(spellings(q.indexed[rarest])) > 1 {
			word[0] |= inAllSpellings
		}
	}
	found, err := s.walk(r.Context(), q, int(word[0]), after, limit)
	if err != nil {
		return nil, err
	}
	if !r.URL.Query().Has("start") {
		found.Start = ""
	}
	return found, nil
}

func (s service) walk(ctx context.Context, q query, word int, after []byte, limit int) (results, error) {
	found := results{Posts: []*post{}}
	held, read, full := 0, 0, false // the first two are bytes of text
	at := word &^ inAllSpellings
	spelt, others := q.indexed[at:at+1], slices.Delete(slices.Clone(q.indexed), at, at+1)
	if word != at {
		spelt, others = spellings(spelt[0]), nil
	}
	// Start with what one word needs, and widen if too many posts are discarded.
	for step, tried := limit, 0; !full && tried < maxCandidates; step, tried = min(4*step, maxResults), tried+step {
		entries, next, err := s.newest(ctx, spelt, others, after, step)
		if err != nil {
			return results{}, err
		}
		uris := make([]string, len(entries))
		for i, e := range entries {
			uris[i] = postURI(e.DID, indexedRKey(e.Key))
		}
		err = s.each(ctx, uris, func(i int, p *post) bool {
			if read += len(p.Text); q.matches(p.Text) {
				if found.Start == "" {
					found.Start = encodeCursor([]byte{byte(word)}, justAbove(entries[i].Cursor))
				}
				found.Posts, held = append(found.Posts, p), held+len(p.Text)
			}
			if full = len(found.Posts) == limit || held >= pageBytes || read >= maxReadBytes; full && i < len(entries)-1 {
				next = entries[i].Cursor
			}
			return !full
		})
		if after = next; err != nil || next == nil {
			return found, err
		}
		full = full || len(others) > 0 && len(entries) < step // The engine has been through enough posts.
	}
	found.Cursor = encodeCursor([]byte{byte(word)}, after)
	return found, nil
}

// newest returns a page of the posts that are indexed under some spellings of a word, less most of those that lack one of the others.
func (s service) newest(ctx context.Context, spelt, others []string, after []byte, limit int) (entries []atmirror.IndexEntry, next []byte, err error) {
	return datedList{
		now: s.reader.Now(),
		scan: func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) {
			for _, other := range others {
				if len(spellings(other)) == 1 { // The posts' texts decide about the rest.
					r.With = append(r.With, wordPrefix(nil, wordHash(other)))
				}
			}
			var lists []atmirror.Key
			for _, word := range spelt {
				lists = append(lists, atmirror.Key{Key: wordPrefix(nil, wordHash(word))})
			}
			if len(lists) > 1 {
				return s.reader.ScanMany(ctx, lists, r)
			}
			r.Prefix = lists[0].Key
			return s.reader.ScanPage(ctx, r)
		},
		tidOf: func(e atmirror.IndexEntry) uint64 { return binary.BigEndian.Uint64(e.Key[hashBytes:]) },
	}.page(after, limit)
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
			entries, next, err := s.newest(ctx, spellings(word), nil, nil, probePosts)
			if n := len(entries); n < probePosts && next != nil {
				scores[i] = []byte{probePosts + 1} // Hidden accounts have used it a lot.
			} else if n > 0 {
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
