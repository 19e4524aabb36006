//go:build interop

package answers

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
)

var _ = register(subject{compare: compareLarkfeed})

const searchedView = `CREATE VIEW searched AS SELECT did, rkey, concat('at://', did, '/app.bsky.feed.post/', rkey) AS uri, lower(record->>'text') AS text,
	regexp_extract_all(lower(record->>'text'), '[\pL\p{Nd}][\pL\pM\p{Nd}]*') AS words,
	list_transform(coalesce(try_cast(record->'langs' AS varchar[]), [])[:3], lambda l: split_part(lower(l), '-', 1)) AS langs
	FROM records WHERE collection = 'app.bsky.feed.post';`

func keyAt(t time.Time) string { return atmirror.Rev(t.UnixMicro() << 10).String() }

// clause is part of a search, as it is typed and in SQL.
type clause struct{ typed, sql string }

func compareLarkfeed(t *trial) {
	var facts []struct{ Words, Pairs, Tags, Langs, Authors []string }
	common := func(name, list string) string {
		return fmt.Sprintf(`(SELECT list(x ORDER BY n DESC, x)[:15] FROM (SELECT x, count(*) AS n FROM (SELECT unnest(%s) AS x FROM searched)
			WHERE regexp_full_match(x, '[a-z][a-z0-9: ]*') GROUP BY x)) AS %s`, list, name)
	}
	t.sql(&facts, "%s SELECT %s", searchedView, strings.Join([]string{
		common("words", "words"), common("pairs", "list_transform(words[2:], lambda w, i: words[i] || ' ' || w)"),
		common("tags", `regexp_extract_all(text, '(?:^|\s)#(\pL[\pL\pM\p{Nd}_]*)', 1)`), common("langs", "langs"), common("authors", "[did]"),
	}, ", "))
	one := func(of []string, typed, sql string) clause {
		x := of[t.random.IntN(len(of))]
		return clause{fmt.Sprintf(typed, x), fmt.Sprintf(sql, x)}
	}
	f, date := facts[0], time.Date(2023, time.Month(1+t.random.IntN(40)), 1+t.random.IntN(28), 0, 0, 0, 0, time.UTC)
	draw := func(kind int) clause {
		return []clause{
			one(f.Words, "%s", "list_contains(words, '%s')"),
			one(f.Pairs, "“%s”", "contains(' ' || coalesce(array_to_string(words, ' '), '') || ' ', ' %s ')"),
			one(f.Tags, "#%s", `regexp_matches(text, '(^|\s)#%s($|[^\pL\pM\p{Nd}_])')`),
			one(f.Langs, "lang:%s", "list_contains(langs, '%s')"),
			one(f.Authors, "from:%s", "did = '%s'"),
			{"since:" + date.Format(time.DateOnly), "rkey >= '" + keyAt(date) + "'"},
			{"until:" + date.Format(time.DateOnly), "rkey < '" + keyAt(date) + "'"},
		}[kind]
	}
	for kind := range 5 {
		search := draw(kind)
		for range t.random.IntN(3) {
			next := t.random.IntN(7)
			more := draw(next)
			if next < 5 && t.random.IntN(3) > 0 {
				more = clause{"-" + more.typed, "NOT " + more.sql}
			}
			search = clause{search.typed + " " + more.typed, search.sql + " AND " + more.sql}
		}
		compareLarkfeedSearch(t, search)
	}
	compareDailyActives(t, date)
	compareDailyActives(t, time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, 2))
}

func compareLarkfeedSearch(t *trial, search clause) {
	type found struct {
		URI   string
		Likes int64
	}
	type page struct {
		Posts    []found
		Cursor   string
		CutShort bool
	}
	var want []found
	t.sql(&want, `%s SELECT uri, count(DISTINCT fan) AS likes FROM searched
		LEFT JOIN (SELECT did AS fan, record->>'$.subject.uri' AS liked FROM records WHERE collection = '%s') ON liked = uri
		WHERE %s GROUP BY uri`, searchedView, likes, search.sql)
	keyOf := func(p found) string { return p.URI[strings.LastIndexByte(p.URI, '/')+1:] }
	newest := func(a, b found) int { return cmp.Compare(keyOf(b), keyOf(a)) }
	best := func(a, b found) int { return cmp.Or(cmp.Compare(b.Likes, a.Likes), newest(a, b)) }
	q, likesOf := "?q="+url.QueryEscape(search.typed), map[string]int64{}
	for _, p := range want {
		likesOf[p.URI] = p.Likes
	}

	var latest []found
	for cursor, more := "", true; more; more = cursor != "" {
		var reply page
		t.ask("/larkfeed/search"+q+"&limit=300&cursor="+cursor, nil, &reply)
		for _, p := range reply.Posts {
			latest = append(latest, found{p.URI, likesOf[p.URI]})
		}
		cursor = reply.Cursor
	}
	require.ElementsMatch(t, want, latest, search.typed)
	require.True(t, slices.IsSortedFunc(latest, newest), search.typed)

	var top page
	t.await("a whole ranking", func() error { // Only a very busy machine cuts these short.
		top = page{}
		t.ask("/larkfeed/search"+q+"&sort=top", nil, &top)
		return unlessWhole(top.CutShort)
	})
	slices.SortFunc(want, best)
	require.Subset(t, want, top.Posts, search.typed)
	require.Zero(t, slices.CompareFunc(want[:min(len(want), 25)], top.Posts, best), "%s: %v", search.typed, top.Posts)

	type bucket struct {
		Since, Until time.Time
		Hits         int
	}
	var count struct {
		Hits     int
		CutShort bool
		Buckets  []bucket
	}
	t.await("a whole count", func() error {
		count.CutShort = false
		t.ask("/larkfeed/hits"+q, nil, &count)
		return unlessWhole(count.CutShort)
	})
	require.Equal(t, len(want), count.Hits, search.typed)
	for _, b := range count.Buckets {
		before := len(want)
		want = slices.DeleteFunc(want, func(p found) bool { return keyOf(p) >= keyAt(b.Since) && keyOf(p) < keyAt(b.Until) })
		require.Equal(t, before-len(want), b.Hits, "%s %+v", search.typed, b)
	}
	require.Empty(t, want, "%s: these are in no bucket", search.typed)
}

func unlessWhole(cutShort bool) error {
	if cutShort {
		return errors.New("it is cut short")
	}
	return nil
}

func compareDailyActives(t *trial, until time.Time) {
	type day struct {
		Day      string
		Accounts int64
	}
	var spans []string
	for at := until.AddDate(0, 0, -30); at.Before(until); at = at.AddDate(0, 0, 1) {
		spans = append(spans, fmt.Sprintf("('%s', '%s', '%s')", at.Format(time.DateOnly), keyAt(at), keyAt(at.AddDate(0, 0, 1))))
	}
	var want []day
	var have struct{ Days []day }
	t.sql(&want, `SELECT day, count(DISTINCT did) AS accounts FROM (VALUES %s) AS spans (day, lo, hi)
		LEFT JOIN records ON rkey >= lo AND rkey < hi AND regexp_full_match(rkey, '[2-7a-z]{13}') GROUP BY day ORDER BY day`, strings.Join(spans, ", "))
	t.ask("/larkfeed/active?until="+until.Format(time.DateOnly), nil, &have)
	require.Equal(t, want, have.Days)
}
