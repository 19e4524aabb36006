//go:build interop

package answers

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

var _ = register(subject{app: rangesApp, routes: rangesRoutes, compare: compareRanges})

const posts, likes = "app.bsky.feed.post", "app.bsky.feed.like"

func termPrefix(term string) []byte { return []byte("w" + term + "\x00") }

// rangesApp lists posts under their words and languages, and all records by their keys. A like is worth as much as the version.
func rangesApp(version int) atmirror.AppConfig {
	apply := func(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
		write := func(op atmirror.Op, record atmirror.Record, index func([]byte), sign int) {
			index([]byte("a" + op.RKey() + " " + op.Collection()))
			if uri, ok := record.Text("subject", "uri"); ok && op.Collection() == likes && len(uri) < 1000 {
				b.Add([]byte(uri), int64(sign*version))
			} else if op.Collection() != posts {
				return
			}
			text, _ := record.Text("text")
			terms := strings.Split(text, " ")
			for item := range record.Items("langs") {
				lang, _ := item.Text()
				terms = append(terms, "lang:"+lang)
			}
			for _, term := range terms {
				if len(term) < 100 && op.Collection() == posts {
					index(append(termPrefix(term), op.RKey()...))
				}
			}
		}
		for op := range c.Ops {
			if op.Action != atmirror.Create {
				write(op, op.Old, b.Unindex, -1)
			}
			if op.Action != atmirror.Delete {
				write(op, op.Record, func(key []byte) { b.Index(key, nil) }, +1)
			}
		}
		return nil
	}
	return atmirror.AppConfig{Name: "ranges", Version: version, ActiveOnly: true, App: atmirror.AppFunc(apply)}
}

// rangePage is a page of Scan or of Best.
type rangePage struct {
	Found []atmirror.Scored
	Next  []byte
}

const bestSize = 20

func rangesRoutes(mux *http.ServeMux, engine *atmirror.Engine) {
	reader := engine.Reader("ranges")
	handle := func(name string, read func(context.Context, []atmirror.Range) (any, error)) {
		mux.Handle("POST /ranges/"+name, httpjson.Handler(func(r *http.Request) (any, error) {
			var ranges []atmirror.Range
			if err := httpjson.Read(r, &ranges); err != nil {
				return nil, err
			}
			return read(r.Context(), ranges)
		}))
	}
	handle("count", func(ctx context.Context, ranges []atmirror.Range) (any, error) { return reader.Count(ctx, ranges...) })
	handle("best", func(ctx context.Context, ranges []atmirror.Range) (any, error) {
		best, next, err := reader.Best(ctx, ranges[0], bestSize, func(dst []byte, e atmirror.IndexEntry) []byte {
			return fmt.Appendf(dst, "at://%s/%s/%s", e.DID, posts, e.Key[len(ranges[0].Prefix):])
		})
		return rangePage{best, next}, err
	})
	handle("scan", func(ctx context.Context, ranges []atmirror.Range) (any, error) {
		entries, next, err := reader.ScanPage(ctx, ranges[0])
		page := rangePage{Next: next}
		for _, e := range entries {
			page.Found = append(page.Found, atmirror.Scored{IndexEntry: e})
		}
		return page, err
	})
}

const postsView = `CREATE VIEW posts AS SELECT did, rkey, list_concat(string_split(record->>'text', ' '),
	list_transform(try_cast(record->'langs' AS varchar[]), lambda l: 'lang:' || l)) AS terms FROM records WHERE collection = 'app.bsky.feed.post';`

// hit is a post that matches.
type hit struct {
	DID, RKey string
	Likes     int64
}

func compareRanges(t *trial) {
	var facts []struct{ Terms, Langs, Keys []string }
	t.sql(&facts, postsView+`WITH terms AS (SELECT unnest(terms) AS term FROM posts) SELECT
		(SELECT list(term ORDER BY n DESC, term)[:20] FROM (SELECT term, count(*) AS n FROM terms WHERE regexp_full_match(term, '\pL+') GROUP BY ALL)) AS terms,
		(SELECT list(DISTINCT term ORDER BY term) FROM terms WHERE regexp_full_match(term, 'lang:\w+')) AS langs,
		(SELECT quantile_disc(rkey, [0.05, 0.2, 0.4, 0.6, 0.8, 0.9, 0.99]) FROM records) AS keys`)
	require.Greater(t, len(facts[0].Langs), 2, "the simulator has too few languages")
	terms, keys := slices.Concat(facts[0].Terms, facts[0].Langs), facts[0].Keys

	compareActives(t, keys)
	best := compareSearch(t, facts[0].Langs[:1], nil, "", "")
	for i := 1; best == 0 && i < len(facts[0].Langs); i++ {
		best = compareSearch(t, facts[0].Langs[i:i+1], nil, "", "")
	}
	require.Positive(t, best, "the simulator's likes name no post that exists")
	some := func(n int) (chosen []string) {
		for range n {
			chosen = append(chosen, terms[t.random.IntN(len(terms))])
		}
		return chosen
	}
	for range 4 {
		compareSearch(t, some(1+t.random.IntN(2)), some(t.random.IntN(3)), []string{"", keys[0], keys[2]}[t.random.IntN(3)], []string{"", keys[5]}[t.random.IntN(2)])
	}
}

// compareActives counts the records and the accounts of all spans between some record keys, in one call.
func compareActives(t *trial, keys []string) {
	var ranges []atmirror.Range
	var spans []string
	for i, from := range keys {
		for _, to := range keys[i:] {
			spans = append(spans, fmt.Sprintf("(%d, '%s', '%s')", len(ranges), from, to))
			ranges = append(ranges, atmirror.Range{Prefix: []byte("a"), From: []byte(from), To: []byte(to), Reverse: t.random.IntN(2) == 0})
		}
	}
	var want, have []atmirror.Count
	t.sql(&want, `SELECT count(did) AS entries, count(DISTINCT did) AS repos FROM (VALUES %s) AS spans (n, lo, hi)
		LEFT JOIN records ON rkey >= lo AND rkey < hi GROUP BY n ORDER BY n`, strings.Join(spans, ", "))
	t.ask("/ranges/count", ranges, &have)
	for i, c := range have {
		if c.Next != nil { // The machine is very busy.
			want[i] = c
		}
	}
	require.Equal(t, want, have)
}

// compareSearch lists, counts and ranks some posts, in pieces of a random size. It returns the most likes of any.
func compareSearch(t *trial, with, without []string, from, to string) (most int64) {
	rg := atmirror.Range{Prefix: termPrefix(with[0]), From: []byte(from), To: []byte(to), Reverse: t.random.IntN(2) == 0}
	for _, term := range with[1:] {
		rg.With = append(rg.With, termPrefix(term))
	}
	for _, term := range without {
		rg.Without = append(rg.Without, termPrefix(term))
	}
	var want []hit
	t.sql(&want, postsView+`SELECT did, rkey, %d * count(uri) AS likes FROM posts
		LEFT JOIN (SELECT record->>'$.subject.uri' AS uri FROM records WHERE collection = '%s') ON uri = concat('at://', did, '/%s/', rkey)
		WHERE list_has_all(terms, ['%s']) AND NOT list_has_any(terms, ['no such term', '%s']) AND rkey >= '%s' AND rkey < '%s' GROUP BY ALL`,
		t.version, likes, posts, strings.Join(with, "', '"), strings.Join(append(without, "no such term"), "', '"), from, cmp.Or(to, "~~"))
	likesOf := map[hit]int64{}
	for _, h := range want {
		likesOf[hit{h.DID, h.RKey, 0}], most = h.Likes, max(most, h.Likes)
	}
	hitOf := func(e atmirror.Scored) hit { return hit{e.DID, string(e.Key[len(rg.Prefix):]), 0} }
	inPieces := func(limit int, read func(atmirror.Range) (next []byte)) {
		for piece, more := rg, true; more; more = piece.After != nil {
			piece.Limit = limit
			piece.After = read(piece)
		}
	}

	// The scan gives the hits' cursors, by which the others' pieces are judged.
	var all []atmirror.Scored
	var scanned []hit
	inPieces(1000, func(piece atmirror.Range) []byte {
		var page rangePage
		t.ask("/ranges/scan", []atmirror.Range{piece}, &page)
		for _, e := range page.Found {
			h := hitOf(e)
			e.Score, h.Likes = likesOf[h], likesOf[h]
			all, scanned = append(all, e), append(scanned, h)
		}
		return page.Next
	})
	require.ElementsMatch(t, want, scanned, "%q without %q", with, without)
	between := func(after, last []byte) []atmirror.Scored {
		follows := func(a, b []byte) bool { return bytes.Compare(a, b) == map[bool]int{false: 1, true: -1}[rg.Reverse] }
		return slices.DeleteFunc(slices.Clone(all), func(e atmirror.Scored) bool {
			return after != nil && !follows(e.Cursor, after) || last != nil && follows(e.Cursor, last)
		})
	}
	limit := t.random.IntN(2) * (1 + len(all)/8)
	inPieces(limit, func(piece atmirror.Range) []byte {
		var counts []atmirror.Count
		t.ask("/ranges/count", []atmirror.Range{piece}, &counts)
		entries, repos := between(piece.After, counts[0].Next), map[string]bool{}
		for _, e := range entries {
			repos[e.DID] = true
		}
		require.Equal(t, []int{len(entries), len(repos)}, []int{int(counts[0].Entries), int(counts[0].Repos)}, "%+v", piece)
		return counts[0].Next
	})
	inPieces(limit, func(piece atmirror.Range) []byte {
		var page rangePage
		t.ask("/ranges/best", []atmirror.Range{piece}, &page)
		best := between(piece.After, page.Next)
		slices.SortStableFunc(best, func(a, b atmirror.Scored) int { return cmp.Compare(b.Score, a.Score) })
		require.Equal(t, append([]atmirror.Scored{}, best[:min(len(best), bestSize)]...), page.Found, "%+v", piece)
		return page.Next
	})
	return most
}
