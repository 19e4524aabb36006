package larkfeed

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
)

// A mirror that has version 4 answers from it while it builds the present one. That has no lists of hashtags or languages, and no
// days. Its words' hashes have four bytes, so they collide, and it has a word with a sigma in several spellings. So a search reads each post.
var version4 = atmirror.AppConfig{Name: "larkfeed", Version: 4, App: app{isVersion4: true}, ActiveOnly: true}

const (
	// inAllSpellings is set in a cursor's list if its place is in those of a word's spellings merged, and not in one.
	inAllSpellings = 0x80
	// probePosts is how many of each word's posts are sampled to find the rarest.
	probePosts = 16
)

// inOneVersion tells read which version answers. Should another take over meanwhile, it reads again.
func inOneVersion[T any](ctx context.Context, reader *atmirror.Reader, read func(isVersion4 bool) (T, error)) (answer T, err error) {
	for used := -1; ; {
		version, versionErr := reader.Version(ctx)
		if versionErr != nil {
			return answer, versionErr
		} else if version == used {
			return answer, err
		}
		used = version
		if answer, err = read(version == version4.Version); version != version4.Version {
			return answer, err
		}
	}
}

func prefixIn4(dst []byte, term string) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(xxhash.Sum64String(term)))
}

func (w *writer) indexPostIn4(text, rkey string, delta int64) {
	for _, term := range distinct(terms(text)) {
		w.key = appendRKey(prefixIn4(w.key[:0], term), rkey)
		w.index(w.key, delta)
	}
}

// spellings returns the terms under which a word may be indexed.
func spellings(folded string) []string {
	return distinct(slices.Values([]string{folded, oneSigma(folded), finalSigma(folded)}))
}

// termsIn4 returns some terms of every post that matches. A cursor's list is a number among these.
func (q query) termsIn4() []string {
	var all []string
	for _, c := range q.all {
		all = append(all, c.words...)
		all = append(all, distinctWords(c.tag)...)
	}
	return soughtTerms(all)
}

// termIn4 returns the term that a cursor's list stands for.
func (q query) termIn4(list byte) (string, error) {
	if all, at := q.termsIn4(), int(list&^inAllSpellings); at < len(all) {
		return all[at], nil
	}
	return "", errBadCursor
}

// sourceIn4 walks one word's list: the cursor's, or else the rarest's.
func (s service) sourceIn4(ctx context.Context, q query, list []byte) (source, error) {
	all := q.termsIn4()
	if list != nil && list[0] == presentLists {
		s.awaitPresentVersion(ctx)
		return source{}, atmirror.ErrLoading // inOneVersion reads again.
	} else if len(all) == 0 {
		return source{}, atmirror.ErrLoading
	} else if list == nil {
		rarest, err := s.rarest(ctx, q, all)
		if err != nil {
			return source{}, err
		}
		if list = []byte{byte(rarest)}; len(spellings(all[rarest])) > 1 {
			list[0] |= inAllSpellings
		}
	}
	term, err := q.termIn4(list[0])
	src := source{list: list[0], span: q.span(), keyAt: len(prefixIn4(nil, ""))}
	if list[0]&inAllSpellings != 0 {
		src.scan = s.scanSpellings(ctx, term)
		return src, err
	}
	lists := atmirror.Range{Prefix: prefixIn4(nil, term)}
	for _, other := range all {
		if other != term && len(spellings(other)) == 1 { // The posts' texts decide about the rest.
			lists.With = append(lists.With, prefixIn4(nil, other))
		}
	}
	src.scan, src.sifts = s.scanLists(ctx, lists), len(all) > 1
	return src, err
}

// turnPatience bounds awaitPresentVersion.
var turnPatience = 2 * time.Second

// awaitPresentVersion is for a cursor from a node that has turned to it already. All do within a second.
func (s service) awaitPresentVersion(ctx context.Context) {
	const poll = 20 * time.Millisecond
	for began := time.Now(); time.Since(began) < turnPatience && ctx.Err() == nil; time.Sleep(poll) {
		if version, err := s.reader.Version(ctx); err != nil || version != version4.Version {
			return
		}
	}
}

func (s service) scanSpellings(ctx context.Context, term string) scanner {
	var lists []atmirror.Key
	for _, spelt := range spellings(term) {
		lists = append(lists, atmirror.Key{Key: prefixIn4(nil, spelt)})
	}
	if len(lists) == 1 {
		return s.scanLists(ctx, atmirror.Range{Prefix: lists[0].Key})
	}
	return func(r atmirror.Range) ([]atmirror.IndexEntry, []byte, error) { return s.reader.ScanMany(ctx, lists, r) }
}

// rarest returns the word whose newest posts are fewest, or reach furthest back.
func (s service) rarest(ctx context.Context, q query, wanted []string) (int, error) {
	if len(wanted) == 1 {
		return 0, nil
	}
	scores := make([][]byte, len(wanted))
	g, ctx := errgroup.WithContext(ctx)
	for i, word := range wanted {
		g.Go(func() error {
			src := source{scan: s.scanSpellings(ctx, word), span: q.span(), keyAt: len(prefixIn4(nil, ""))}
			entries, next, err := src.newestFirst(s.reader.Now()).page(nil, probePosts)
			if n := len(entries); n < probePosts && next != nil {
				scores[i] = []byte{probePosts + 1} // Hidden accounts have used it a lot.
			} else if n > 0 {
				scores[i] = append([]byte{byte(n)}, entries[n-1].Key[src.keyAt:]...)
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

// placeFrom4 moves a place in a list of version 4 to the same post under a prefix, so that a client can page on through the change.
// The engine's cursors begin with the key, whose zeros are escaped. Those of merged lists lack the prefix, and end in two more bytes.
func (q query) placeFrom4(list byte, place, prefix []byte) ([]byte, error) {
	term, err := q.termIn4(list)
	if err != nil || len(place) <= placeHead {
		return place, err
	}
	escaped := func(key []byte) []byte { return bytes.ReplaceAll(key, []byte{0}, []byte{0, 0xff}) }
	rest, ok := bytes.CutPrefix(place[placeHead:], escaped(prefixIn4(nil, term)))
	if list&inAllSpellings != 0 {
		rest, ok = place[placeHead:max(len(place)-2, placeHead)], true
	}
	if !ok {
		return nil, errBadCursor
	}
	return slices.Concat(place[:placeHead], escaped(prefix), rest), nil
}
