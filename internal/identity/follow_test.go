package identity

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp/atptest"
)

const aliceOperation = `{"sig":"-ogOLrskPFC2sF1fHTWYrwksSxYAnz13dk8rgxJrNP9MlXv1t9UpzEY9kyOOUEcR7gTZq31HtMJJhlxkIMma6w","prev":null,` +
	`"type":"plc_operation","services":{"atproto_pds":{"type":"AtprotoPersonalDataServer","endpoint":"https://pds.example"}},` +
	`"alsoKnownAs":["at://alice.test"],"rotationKeys":["did:key:` + multikey + `"],"verificationMethods":{"atproto":"did:key:` + multikey + `"}}`

func sequenced(seq int, did, operation string) string {
	return fmt.Sprintf(`{"type":"sequenced_op","seq":%d,"did":%q,"cid":"bafyreia2wqjjm5v5bx5me75huhngpygxvfdjp6xn3mwb6cdtbp6szvqgte",`+
		`"createdAt":"2026-01-05T10:52:55.128Z","operation":%s}`, seq, did, operation)
}

// fakeDirectory exports one tombstone for each DID, with gaps in seq.
type fakeDirectory struct {
	mu       sync.Mutex
	dids     []string
	maxCount int
	padding  string
	override func() (*http.Response, error)
	requests int
}

func (d *fakeDirectory) do(fn func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	fn()
}

func (d *fakeDirectory) add(prefix string, n int) {
	for range n {
		d.dids = append(d.dids, fmt.Sprintf("did:plc:%s%d", prefix, len(d.dids)))
	}
}

func (d *fakeDirectory) get(_ context.Context, target string, _ bool) (*http.Response, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.requests++; d.override != nil {
		return d.override()
	}
	_, text, _ := strings.Cut(target, "?")
	query, err := url.ParseQuery(text)
	if err != nil {
		return nil, err
	}
	after, err := strconv.Atoi(query.Get("after"))
	if err != nil {
		return nil, err
	}
	var lines []string
	for i := after / 3; i < len(d.dids) && len(lines) < d.maxCount; i++ {
		lines = append(lines, sequenced(3*(i+1), d.dids[i], `{"type":"plc_tombstone"`+d.padding+`}`))
	}
	return reply(http.StatusOK, strings.Join(lines, "\n"))
}

// follow runs Follow for some (simulated) time.
func follow(t *testing.T, get Get, cursor string, d time.Duration) (pages []Page) {
	ctx, cancel := context.WithTimeout(t.Context(), d+time.Millisecond)
	defer cancel()
	err := NewResolver(directory, get).Follow(ctx, cursor, func(_ context.Context, p Page) error {
		pages = append(pages, p)
		return nil
	})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	return pages
}

func last(pages []Page) Page { return pages[len(pages)-1] }

// didsOf also checks that Seq rises.
func didsOf(t *testing.T, pages []Page) (dids []string) {
	var seq int64
	for _, p := range pages {
		for _, e := range p.Entries {
			require.Greater(t, e.Seq, seq)
			dids, seq = append(dids, e.DID), e.Seq
		}
	}
	return dids
}

func TestFollowIsCaughtUpOnlyAtTheEnd(t *testing.T) {
	for _, c := range []struct{ total, maxCount int }{{1, 1000}, {1000, 1000}, {2500, 1000}, {250, 100}} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDirectory{maxCount: c.maxCount}
			d.add("a", c.total)
			pages := follow(t, d.get, "", 10*time.Second)
			require.Equal(t, d.dids, didsOf(t, pages))
			for i, p := range pages {
				require.True(t, !p.CaughtUp || len(didsOf(t, pages[:i+1])) == c.total)
			}
			require.True(t, last(pages).CaughtUp)
			require.LessOrEqual(t, d.requests, 10+3+c.total/c.maxCount, "one search for the end, and one poll a second")

			d.add("a", 5)
			pages = append(pages, follow(t, d.get, last(pages).Cursor, time.Second)...)
			require.Equal(t, d.dids, didsOf(t, pages))
			require.True(t, last(pages).CaughtUp)
		})
	}
}

func TestEmptyExportProvesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDirectory{maxCount: 1000}
		d.add("a", 3)
		saved := last(follow(t, d.get, "", time.Second)).Cursor
		d.dids = nil
		for _, cursor := range []string{"", saved} {
			for _, p := range follow(t, d.get, cursor, 2*time.Minute) {
				require.False(t, p.CaughtUp)
			}
		}
	})
}

func TestReplacedDirectoryIsReadFromItsStart(t *testing.T) {
	for _, size := range []int{5, 50} {
		synctest.Test(t, func(t *testing.T) {
			d := &fakeDirectory{maxCount: 1000}
			d.add("a", 10)
			pages := follow(t, d.get, "", time.Second)
			d.dids = nil
			d.add("b", size)
			pages = append(pages, follow(t, d.get, last(pages).Cursor, 2*time.Minute)...)
			require.Equal(t, d.dids, didsOf(t, pages)[10:])
			require.True(t, last(pages).CaughtUp)

			d.add("c", 1)
			for _, p := range append(pages, follow(t, d.get, last(pages).Cursor, time.Second)...) {
				for _, e := range p.Entries {
					require.Equal(t, strings.HasPrefix(e.DID, "did:plc:b"), e.Repeated, e.DID)
				}
			}
		})
	}
}

func TestFollowRidesOutOutages(t *testing.T) {
	good := sequenced(3, alice, aliceOperation)
	for name, outage := range map[string]func() (*http.Response, error){
		"refused":      func() (*http.Response, error) { return nil, errors.New("refused") },
		"5xx":          func() (*http.Response, error) { return reply(http.StatusBadGateway, "") },
		"HTML":         func() (*http.Response, error) { return reply(http.StatusOK, "<html>") },
		"cut short":    func() (*http.Response, error) { return reply(http.StatusOK, good[:len(good)-1]) },
		"out of order": func() (*http.Response, error) { return reply(http.StatusOK, good+"\n"+good) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &fakeDirectory{maxCount: 1000, override: outage}
				d.add("a", 10)
				time.AfterFunc(5*time.Minute, func() { d.do(func() { d.override = nil }) })
				pages := follow(t, d.get, "", 5*time.Minute+30*time.Second)
				require.Len(t, pages[0].Entries, 10)
				require.Equal(t, d.dids, didsOf(t, pages))
				require.Less(t, d.requests, 100, "it backs off")
			})
		})
	}
}

func TestNextPageIsFetchedWhileTheSinkWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDirectory{maxCount: 10}
		d.add("a", 1000)
		full := errors.New("disk full")
		err := NewResolver(directory, d.get).Follow(t.Context(), "", func(context.Context, Page) error {
			synctest.Wait()
			d.do(func() { require.Equal(t, 1+3, d.requests, "one search for the end, two pages ahead, and no more") })
			return full
		})
		require.ErrorIs(t, err, full)
	})
}

func TestALongOrBrokenPageIsReadInParts(t *testing.T) {
	for name, c := range map[string]struct{ padding, breakAt int }{
		"long lines": {padding: pageBytes / 3}, "lines longer than a page": {padding: pageBytes + 1}, "broken off": {breakAt: 700},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := &fakeDirectory{maxCount: 1000, padding: strings.Repeat(" ", c.padding)}
				d.add("a", 5)
				pages := follow(t, func(ctx context.Context, url string, urgent bool) (*http.Response, error) {
					resp, err := d.get(ctx, url, urgent)
					if body, _ := io.ReadAll(resp.Body); c.breakAt > 0 && len(body) > c.breakAt {
						resp.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:c.breakAt]), iotest.ErrReader(io.ErrUnexpectedEOF)))
					} else {
						resp.Body = io.NopCloser(bytes.NewReader(body))
					}
					return resp, err
				}, "", 2*time.Second)
				require.Less(t, len(pages[0].Entries), 5)
				require.Equal(t, d.dids, didsOf(t, pages))
				for i, p := range pages {
					require.True(t, !p.CaughtUp || len(didsOf(t, pages[:i+1])) == 5)
				}
				require.True(t, last(pages).CaughtUp)
			})
		})
	}
}

func TestANullifiedOperationIsPassedOnInItsPlace(t *testing.T) {
	line := `{"did":"` + alice + `","nullified":%t,"createdAt":"2026-01-05T10:52:5%d.000Z","operation":%s}` + "\n"
	export := fmt.Sprintf(line, false, 1, aliceOperation) + fmt.Sprintf(line, true, 2, `{"type":"plc_tombstone","prev":"a"}`)
	synctest.Test(t, func(t *testing.T) {
		pages := follow(t, answering(http.StatusOK, export).get, "", time.Second)
		made := time.Date(2026, 1, 5, 10, 52, 51, 0, time.UTC)
		require.Equal(t, []Entry{
			{DID: alice, Seq: 1, Made: made, Doc: aliceDoc}, {DID: alice, Seq: 2, Made: made.Add(time.Second), Doc: Doc{Gone: true}},
		}, pages[0].Entries)
	})
}

func TestOperations(t *testing.T) {
	noKey := aliceDoc
	noKey.Key = ""
	for operation, want := range map[string]Doc{
		aliceOperation: aliceDoc,
		strings.Replace(aliceOperation, `{"atproto":`, `{"ATPROTO":`, 1):                                          noKey,
		`{"type":"create","signingKey":"did:key:` + multikey + `","handle":"alice.test","service":"pds.example"}`: aliceDoc,
		`{"type":"plc_tombstone","extra":[1]}`:                                                                    {Gone: true},
		`{"type":"plc_operation","services":7,"verificationMethods":[],"alsoKnownAs":{}}`:                         {},
		`{"type":"plc_future"}`: {},
	} {
		require.Equal(t, want, parseOperation(gjson.Parse(operation)), operation)
	}
}

// The reference directory's export has the old format, and its documents have legacy keys.
func TestReferenceDirectory(t *testing.T) {
	export := atptest.File(t, "refnet/capture/plc-export.jsonl")
	documents, err := filepath.Glob(atptest.Path(t, "refnet/capture/after/did/*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, documents)
	synctest.Test(t, func(t *testing.T) {
		pages := follow(t, answering(http.StatusOK, string(export)).get, "", 10*time.Second)
		require.Len(t, didsOf(t, pages), strings.Count(string(export), "\n")+1)
		require.LessOrEqual(t, len(pages), 12)
		latest := map[string]Doc{}
		for _, p := range pages {
			require.False(t, p.CaughtUp)
			for _, e := range p.Entries {
				latest[e.DID] = e.Doc
			}
		}
		for _, file := range documents {
			text, err := os.ReadFile(file)
			require.NoError(t, err)
			did := gjson.GetBytes(text, "id").Str
			doc, err := parseDocument(did, string(text))
			require.NoError(t, err)
			require.NotEmpty(t, doc.Key)
			require.Equal(t, latest[did], doc)
		}
	})
}

func FuzzExport(f *testing.F) {
	f.Add(sequenced(1, alice, aliceOperation) + "\r\n\n" + sequenced(5, alice, `{"type":"create","service":"a.b"}`))
	f.Add(`{"did":"` + alice + `","nullified":true,"createdAt":"2026-01-05T10:52:55.128Z","operation":{}}`)
	f.Fuzz(func(t *testing.T, body string) {
		lines, cut, err := readExport(strings.NewReader(body))
		if err != nil {
			return
		}
		var fl follower
		page, _, err := fl.advance(lines, cut)
		if err != nil {
			return
		}
		require.True(t, gjson.Valid(page.Cursor))
		require.False(t, page.CaughtUp, "one page cannot show that it is the last")
		for _, e := range page.decode().Entries {
			requireCanonical(t, e.Doc)
		}
	})
}

// BenchmarkFollow reads an export from a directory that answers at once. Each iteration is a page.
func BenchmarkFollow(b *testing.B) {
	rest := strings.TrimPrefix(sequenced(0, alice, aliceOperation), `{"type":"sequenced_op","seq":0`)
	seq, pages := 0, 0
	r := NewResolver(directory, func(context.Context, string, bool) (*http.Response, error) {
		var page strings.Builder
		page.Grow(pageLines * 2 * len(rest))
		for range pageLines {
			seq++
			fmt.Fprintf(&page, "{\"seq\":%d%s\n", seq, rest)
		}
		return reply(http.StatusOK, page.String())
	})
	require.Equal(b, io.EOF, r.Follow(b.Context(), "", func(_ context.Context, p Page) error {
		if pages++; p.Entries[pageLines-1].Doc != aliceDoc {
			return errors.New("wrong entry")
		} else if pages == b.N {
			return io.EOF
		}
		return nil
	}))
	b.ReportMetric(float64(b.N*pageLines)/b.Elapsed().Seconds(), "entries/s")
}
