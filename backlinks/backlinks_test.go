package backlinks

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/httpjson"
)

const (
	methods = "/xrpc/blue.microcosm.links."
	notes   = "com.example.note"
	site    = "https://example.com/"
)

func start(t testing.TB, a atmirror.App, collections ...string) *apptest.Mirror {
	config := Config
	config.App = a
	return apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{config}, Routes: Routes, Collections: collections})
}

func get[T any](t testing.TB, m *apptest.Mirror, method string, query url.Values) (reply T) {
	t.Helper()
	require.Equal(t, http.StatusOK, m.Get(methods+method+"?"+query.Encode(), &reply), query)
	return reply
}

func ask(subject, path string, more ...string) url.Values {
	query := url.Values{"subject": {subject}, "source": {notes + ":" + path}}
	for pair := range slices.Chunk(more, 2) {
		query.Add(pair[0], pair[1])
	}
	return query
}

// records reads all pages, of which only the last may be short, and compares the total with them.
func records(t *testing.T, m *apptest.Mirror, query url.Values) (all []recordID) {
	t.Helper()
	for query.Set("limit", "3"); ; {
		page := get[backlinksReply](t, m, "getBacklinks", query)
		if all = append(all, page.Records...); page.Cursor == nil {
			require.Len(t, all, int(page.Total), query)
			return all
		}
		require.Len(t, page.Records, 3)
		require.Less(t, len(all), int(page.Total))
		query.Set("cursor", *page.Cursor)
	}
}

func accounts(t *testing.T, m *apptest.Mirror, query url.Values) (all []string) {
	t.Helper()
	for query.Set("limit", "2"); ; {
		page := get[didsReply](t, m, "getBacklinkDids", query)
		if all = append(all, page.DIDs...); page.Cursor == nil {
			require.Len(t, all, int(page.Total), query)
			return all
		}
		query.Set("cursor", *page.Cursor)
	}
}

func keyAt(t time.Time) string { return atmirror.Rev(t.UnixMicro() << 10).String() }

func TestTheAnswersFollowTheRecords(t *testing.T) {
	rkeys := []string{"2222222222222", "a", "a.b", "self"} // oldest first
	for year := range 5 {
		rkeys = append(rkeys, keyAt(time.Date(2020+year, 1, 1, 0, 0, 0, 0, time.UTC)))
	}
	past := len(rkeys)
	rkeys = append(rkeys, keyAt(time.Now().AddDate(1, 0, 0)), keyAt(time.Now().AddDate(2, 0, 0)))
	age := func(r recordID) int { return slices.Index(rkeys, r.RKey) }
	orders := map[string]func(a, b recordID) int{
		"true":  func(a, b recordID) int { return age(a) - age(b) },
		"false": func(a, b recordID) int { return cmp.Or(age(a)/past-age(b)/past, age(b)-age(a)) },
	}
	subjects := []string{site, site, site, site, "did:web:example.com", "at://did:web:example.com/a.b.c/d", "tel:1"}

	for _, gathered := range []int{3, 1000} {
		t.Run(fmt.Sprint(gathered, " edits at once"), func(t *testing.T) {
			t.Parallel()
			m, random := start(t, app{gathered}), rand.New(rand.NewPCG(uint64(gathered), 0))
			held, hidden := map[recordID]string{}, ""
			draw := func(name string) (writes []apptest.Write) {
				for _, i := range random.Perm(len(rkeys))[:1+random.IntN(len(rkeys))] {
					id, w := recordID{apptest.DID(name), notes, rkeys[i]}, apptest.Write{Path: notes + "/" + rkeys[i]}
					if held[id] != "" && random.IntN(2) == 0 {
						delete(held, id)
					} else {
						held[id] = subjects[random.IntN(len(subjects))]
						w.Record = map[string]any{"of": []string{held[id], held[id]}, "n": random.Int32()}
					}
					writes = append(writes, w)
				}
				return writes
			}
			names := []string{"ann", "bob", "cat", "dan"}
			compare := func() {
				t.Helper()
				for _, subject := range subjects[3:] {
					var all, some []recordID
					dids := map[string]bool{}
					for id, its := range held {
						if its == subject && id.DID != hidden {
							if all, dids[id.DID] = append(all, id), true; id.DID != apptest.DID("dan") {
								some = append(some, id)
							}
						}
					}
					require.EqualValues(t, len(all), get[countReply](t, m, "getBacklinksCount", ask(subject, "of[]")).Total)
					require.ElementsMatch(t, slices.Collect(maps.Keys(dids)), accounts(t, m, ask(subject, "of[]")))
					reverse := fmt.Sprint(random.IntN(2) == 0)
					got := records(t, m, ask(subject, "of[]", "reverse", reverse))
					require.ElementsMatch(t, all, got)
					require.True(t, slices.IsSortedFunc(got, orders[reverse]), got)
					got = records(t, m, ask(subject, "of[]", "reverse", reverse, "did", apptest.DID("ann"), "did", apptest.DID("bob"), "did", apptest.DID("cat"), "did", "did:web:nobody.test"))
					require.ElementsMatch(t, some, got)
					require.True(t, slices.IsSortedFunc(got, orders[reverse]), got)
				}
			}
			for _, name := range names {
				m.Load(name, draw(name)...)
			}
			for step := range 24 {
				compare()
				name := names[random.IntN(len(names))]
				switch account := m.Account(name); step % 8 {
				case 3:
					account.Repair(draw(name)...)
				case 6:
					account.SetStatus("takendown")
					hidden = account.DID
					compare()
					account.SetStatus("active")
					hidden = ""
				default:
					account.Commit(draw(name)...)
				}
			}
		})
	}
}

func TestWhatIsALink(t *testing.T) {
	t.Parallel()
	m := start(t, Config.App)
	ann := m.Account("ann")
	ann.Put(notes+"/did:web:vouched.test", `{
		"text": "Note: this is no link", "embed": {"external": {"uri": "HTTPS://Example.com/Path"}},
		"facets": [{"features": [{"$type": "a.b.facet#mention", "did": "did:plc:abc"}, {"uri": "https://例え.jp/"}]}], "grid": [["tel:1"]]
	}`)
	// A float, and text that is not UTF-8, come before this link, and the record ends early after it.
	ann.Create(notes, atmirror.Record("\xa4\x61a\xfb\x3f\xf8\x00\x00\x00\x00\x00\x00\x61b\x63a:\xff\x61c\x65tel:2\x61d"))
	for link, want := range map[[2]string]int64{
		{"https://example.COM/Path", "embed.external.uri"}:          1,
		{"https://example.com/path", "embed.external.uri"}:          0,
		{"https://example.com/Path", "embed.external"}:              0,
		{"did:plc:abc", "facets[].features[a.b.facet#mention].did"}: 1,
		{"did:plc:abc", "facets[].features[].did"}:                  0,
		{"https://例え.jp/", "facets[].features[].uri"}:               1,
		{"tel:1", "grid[][]"}:                                       1,
		{"tel:2", "c"}:                                              1,
		{"did:web:vouched.test", "."}:                               1,
		{"did:web:vouched.test", ""}:                                1,
	} {
		require.Equal(t, want, get[countReply](t, m, "getBacklinksCount", ask(link[0], link[1])).Total, link)
	}
}

func TestAllOfARecordsLinksCount(t *testing.T) {
	t.Parallel()
	m, links := start(t, Config.App), make([]string, 3000)
	for i := range links {
		links[i] = fmt.Sprint("tel:", i)
	}
	for _, kept := range []int{3000, 1500, 0} {
		m.Account("ann").Put(notes+"/self", map[string]any{"of": links[:kept]})
		for _, i := range []int{0, 999, 1000, 1499, 1500, 2999} {
			require.Equal(t, i < kept, get[countReply](t, m, "getBacklinksCount", ask(links[i], "of[]")).Total == 1, "link %d of %d", i, kept)
		}
	}
}

func TestALinkIsCountedOrItsSourceIsRefused(t *testing.T) {
	t.Parallel()
	m := start(t, Config.App)
	nested := func(depth int) atmirror.Record { return []byte(strings.Repeat("\xa1\x61a", depth) + "\x63a:b") }
	deepest := maxSourceMarks - strings.Count(notes, ".") + 1
	m.Account("ann").Create(notes, nested(deepest))
	path := strings.Repeat(".a", deepest)[1:]
	require.EqualValues(t, 1, get[countReply](t, m, "getBacklinksCount", ask("a:b", path)).Total)
	for _, beyond := range []string{path + ".a", path + "[]", strings.Repeat("n", maxSourceBytes)} {
		require.Equal(t, http.StatusBadRequest, m.Get(methods+"getBacklinksCount?"+ask("a:b", beyond).Encode(), new(httpjson.Error)), beyond)
	}
	require.Empty(t, new(finder).listsOf(notes, "self", nested(deepest+1)))
	require.Empty(t, new(finder).listsOf(notes, "self", nested(100_000)))
	longName := "\xa2\x79\x04\x00" + strings.Repeat("n", 1024) + "\x63a:b\x61z\x63a:c"
	require.Len(t, new(finder).listsOf(notes, "self", atmirror.Record(longName)), 1)
}

func TestMistakesAreRefused(t *testing.T) {
	t.Parallel()
	m := start(t, Config.App, notes)
	for range 2 {
		m.Account("ann").Create(notes, map[string]string{"of": site})
	}
	cursor := *get[backlinksReply](t, m, "getBacklinks", ask(site, "of", "limit", "1")).Cursor
	for _, query := range []url.Values{
		{}, ask("example.com", "of"), ask(site+strings.Repeat("a", maxSubjectBytes), "of"), ask(site, ".of"), {"subject": {site}, "source": {notes}},
		ask(site, "of", "limit", "1001"), ask(site, "of", "reverse", "maybe"), ask(site, "of", "did", "ann.test"),
		ask(site, "of", "cursor", "zz"), ask(site, "of", "cursor", cursor[:8]), ask(site, "other", "cursor", cursor), ask(site, "of", "cursor", cursor, "reverse", "true"),
		{"subject": {site}, "source": {"com.example.unkept:of"}},
	} {
		var refusal httpjson.Error
		require.Equal(t, http.StatusBadRequest, m.Get(methods+"getBacklinks?"+query.Encode(), &refusal), query)
		require.NotEmpty(t, refusal.Message)
	}
}

// inflated is the app for accounts that each begin with so many links to site, beside their records.
func inflated(links func(did string) int) atmirror.App {
	record := atmirror.Record("\xa1\x62of\x74" + site)
	return atmirror.AppFunc(func(ctx context.Context, change *atmirror.Change, batch *atmirror.Batch) error {
		own, op, n := change.Ops, atmirror.Op{Action: atmirror.Create, Record: record}, links(change.DID)
		if change.Kind == atmirror.Withdraw {
			op = atmirror.Op{Action: atmirror.Delete, Old: record}
		} else if change.Since != 0 || change.Kind != atmirror.Snapshot {
			n = 0
		}
		change.Ops = func(yield func(atmirror.Op) bool) {
			from := time.Unix(1.6e9, 1000*int64(crc32.ChecksumIEEE([]byte(change.DID))))
			for i := range n {
				if op.Path = notes + "/" + keyAt(from.Add(time.Duration(i)*time.Second)); !yield(op) {
					return
				}
			}
			own(yield)
		}
		return Config.App.Apply(ctx, change, batch)
	})
}

func TestAListGoesOnBehindVeryManyDeletedLinks(t *testing.T) {
	t.Parallel()
	m := start(t, inflated(func(did string) int { return map[string]int{apptest.DID("spam"): 25_000}[did] }))
	ann := m.Account("ann")
	ann.Put(notes+"/oldest", map[string]string{"of": site})
	ann.Create(notes, map[string]string{"of": site})
	m.Account("spam").SetStatus("takendown")
	var got []recordID
	for cursor := new(""); cursor != nil; {
		page := get[backlinksReply](t, m, "getBacklinks", ask(site, "of", "cursor", *cursor))
		got, cursor = append(got, page.Records...), page.Cursor
	}
	require.Len(t, got, 2)
	require.Equal(t, "oldest", got[1].RKey)
}
