package check

// A common word is in millions of posts, which are too many to keep. So the searches are made
// first, and each true post is then held against their results.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

	"github.com/larkfeed/atmirror/sim"
)

const (
	searches      = 24
	searchResults = 2000 // a query with more is checked only for wrong results
)

// errWrongResult is never excused by a recent change of status.
var errWrongResult = errors.New("a wrong result")

// search is one query and what Larkfeed answered.
type search struct {
	words   []string
	results map[string]*atomic.Bool // by URI: whether a true post bears it out
	cut     bool                    // there were more results
}

func (s *search) String() string { return strings.Join(s.words, " ") }

// words returns the runs of letters and digits, with the marks that follow them.
func words(text []byte) (all []string) {
	for run := range strings.FieldsFuncSeq(strings.ToLower(string(text)), func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r)
	}) {
		if word := strings.TrimLeftFunc(run, unicode.IsMark); word != "" {
			all = append(all, word)
		}
	}
	return all
}

func isJapanese(word string) bool {
	return strings.ContainsFunc(word, func(r rune) bool { return unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana) })
}

// finds reports whether a query's word matches one of a post's. A Japanese one may be any part of it.
func finds(wanted string, has []string) bool {
	return slices.Contains(has, wanted) || isJapanese(wanted) && slices.ContainsFunc(has, func(word string) bool { return strings.Contains(word, wanted) })
}

// searches takes words from posts that were there at the start, favouring those deleted or hidden since.
func (f *Final) searches() (all []*search) {
	gone := func(repo sim.Repo, path []byte) bool {
		return f.served(repo.Index) == 0 || cidAt(repo, string(path), sim.CID{1}, f.served(repo.Index)).IsZero()
	}
	repos := f.sample()
	for _, onlyGone := range []bool{true, false} {
		for _, repo := range repos[:min(len(repos), 200)] {
			base, size := repo.Base()
			if len(all) == searches || onlyGone && (len(all) == searches/2 || size*len(repo.History(0)) > 1_000_000) {
				continue
			}
			for r := range recordsAt(repo, base) {
				if has := words(r.Text); r.Collection == posts && len(has) > 0 && (!onlyGone || gone(repo, r.Path)) {
					all = append(all, &search{words: has[:min(len(has), 1+len(all)%3)], results: map[string]*atomic.Bool{}})
					break
				}
			}
		}
	}
	return all
}

// ask pages through a search's results.
func (f *Final) ask(ctx context.Context, s *search) error {
	for turn, cursor := 0, ""; turn == 0 || cursor != ""; turn++ {
		if s.cut = len(s.results) >= searchResults; s.cut {
			break
		}
		var page struct {
			Cursor string
			Posts  []struct{ URI string }
		}
		if err := f.call(ctx, f.node(turn)+"/larkfeed/search?limit=100&q="+url.QueryEscape(s.String())+cursorParam(cursor), nil, &page); err != nil {
			return err
		}
		for _, post := range page.Posts {
			if s.results[post.URI] != nil {
				return fmt.Errorf("final search for %q: %w: %s is repeated", s, errWrongResult, post.URI)
			}
			s.results[post.URI] = new(atomic.Bool)
		}
		if page.Cursor == cursor && cursor != "" {
			return fmt.Errorf("final search for %q: cursor %q came back", s, cursor)
		}
		cursor = page.Cursor
	}
	return nil
}

// meet holds a visible post with these words against the results. A malformed one may be left out.
func (s *search) meet(did string, post sim.Record, has []string) error {
	if slices.ContainsFunc(s.words, func(w string) bool { return !finds(w, has) }) {
		return nil
	}
	uri := "at://" + did + "/" + string(post.Path)
	if found := s.results[uri]; found != nil {
		found.Store(true)
	} else if !s.cut && !post.Malformed {
		return fmt.Errorf("final search for %q: %s is missing from its %d results", s, uri, len(s.results))
	}
	return nil
}

// judge is called once every visible post has been met.
func (s *search) judge() error {
	for _, uri := range slices.Sorted(maps.Keys(s.results)) {
		if !s.results[uri].Load() {
			return fmt.Errorf("final search for %q: %w: %s is deleted, hidden or no match", s, errWrongResult, uri)
		}
	}
	return nil
}
