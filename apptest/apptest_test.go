package apptest_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
	"github.com/larkfeed/atmirror/httpjson"
)

const notes = "com.example.note"

// history keeps a line for each change in a private key, and counts the records.
func history(_ context.Context, c *atmirror.Change, b *atmirror.Batch) error {
	line := []string{c.Kind.String(), c.Status, strings.TrimSuffix(c.Handle, "handle.invalid")}
	for op := range c.Ops {
		was, _ := op.Old.Text("text")
		is, _ := op.Record.Text("text")
		if is == "poison" {
			return errors.New("cannot digest this")
		}
		line = append(line, fmt.Sprintf("%s:%s>%s", op.Action, was, is))
		b.Add([]byte("records"), map[atmirror.Action]int64{atmirror.Create: 1, atmirror.Delete: -1}[op.Action])
	}
	b.Put([]byte("last"), []byte(strings.Join(strings.Fields(strings.Join(line, " ")), " ")))
	return nil
}

func config(version int, activeOnly bool) atmirror.Config {
	return atmirror.Config{Apps: []atmirror.AppConfig{{Name: "history", Version: version, App: atmirror.AppFunc(history), ActiveOnly: activeOnly}}}
}

func records(t *testing.T, m *apptest.Mirror) int64 {
	sums, err := m.Reader("history").Sum(t.Context(), [][]byte{[]byte("records")})
	require.NoError(t, err)
	return sums[0]
}

func note(key, text string) apptest.Write {
	return apptest.Write{Path: notes + "/" + key, Record: map[string]string{"text": text}}
}

func TestEachWriteHasReachedTheAppWhenItReturns(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, config(1, false))
	alice := m.Load("alice", note("a", "old"))
	saw := func(last string, count int64) {
		t.Helper()
		values, err := m.Reader("history").Get(t.Context(), []atmirror.Key{{DID: alice.DID, Key: []byte("last")}})
		require.NoError(t, err)
		require.Equal(t, last, string(values[0]))
		require.Equal(t, count, records(t, m))
	}
	saw("snapshot create:>old", 1)
	require.Same(t, alice, m.Account("alice"))
	uri := alice.Create(notes, `{"text": "one"}`)
	saw("commit create:>one", 2)
	require.Equal(t, uri, alice.Put(uri, `{"text": "two"}`))
	saw("commit update:one>two", 2)
	alice.Delete(uri)
	saw("commit delete:two>", 1)
	alice.Commit(note("b", "b"), note("a", "new"))
	saw("commit update:old>new create:>b", 2)
	alice.Repair(apptest.Write{Path: notes + "/b"}, note("c", "c"), note("d", "d"))
	saw("snapshot delete:b> create:>c create:>d", 3)
	alice.SetHandle("alice.example.com")
	saw("identity alice.example.com", 3)
	alice.SetStatus("takendown")
	saw("", 3)
	alice.SetStatus("active")
	saw("status alice.example.com", 3)
	alice.SetStatus("deleted")
	saw("", 0)
	alice.SetStatus("active")
	saw("snapshot alice.example.com create:>new create:>c create:>d", 3)
}

func TestADeletionAfterSeveralHandlesIsNotHeldBack(t *testing.T) {
	alice := apptest.Start(t, atmirror.Config{}).Account("alice")
	for _, handle := range []string{"one.example.com", "two.example.com", "two.example.com"} {
		alice.Create(notes, `{"text":"hello"}`)
		alice.SetHandle(handle)
	}
	alice.SetStatus("deleted") // It fails the test unless the account is purged.
}

func TestARestartBuildsANewVersion(t *testing.T) {
	t.Parallel()
	m := apptest.Start(t, config(1, false))
	alice, bob := m.Load("alice", note("a", "a")), m.Load("bob", note("a", "a"), note("b", "b"))
	bob.SetStatus("deactivated")
	require.EqualValues(t, 3, records(t, m))

	next := config(2, true)
	next.Apps[0].Previous = &config(1, false).Apps[0]
	m.Restart(next)
	require.EqualValues(t, 1, records(t, m))
	bob.SetStatus("active")
	require.EqualValues(t, 3, records(t, m))
	alice.Create(notes, `{}`)
	alice.SetStatus("takendown")
	require.EqualValues(t, 2, records(t, m))
}

func TestRecordsKeepTheirTypesAndRoutesAnswer(t *testing.T) {
	t.Parallel()
	cfg := atmirror.Config{Password: "sesame", Routes: func(mux *http.ServeMux, _ *atmirror.Engine) {
		mux.Handle("GET /hello", httpjson.Handler(func(*http.Request) (any, error) { return "hello", nil }))
	}}
	m := apptest.Start(t, cfg)
	var reply string
	require.Equal(t, http.StatusOK, m.Get("/hello", &reply))
	require.Equal(t, "hello", reply)

	const link = "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm"
	const text = `{"n":-9007199254740991,"in":[{"raw":{"$bytes":"AQI"},"link":{"$link":"` + link + `"}},null,true]}`
	alice := m.Account("alice")
	alice.Repair(apptest.Write{Path: notes + "/a", Record: text}, apptest.Write{Path: notes + "/odd", Record: atmirror.Record{0x01}})
	entries, err := m.Reader("").ListRecords(t.Context(), alice.DID, notes, "", 0, false)
	require.NoError(t, err)
	back, err := entries[0].Record.AppendJSON(nil)
	require.NoError(t, err)
	require.JSONEq(t, text, string(back))
	for item := range entries[0].Record.Items("in") {
		cid, _ := item.Link("link")
		raw, _ := item.Bytes("raw")
		require.Equal(t, []any{link, []byte{1, 2}}, []any{cid.String(), raw})
		break
	}
	require.Equal(t, atmirror.Record{0x01}, entries[1].Record)
}

// recorder ends a goroutine where a test would end, and keeps the reason.
type recorder struct {
	*testing.T
	reason string
}

func (r *recorder) Fatalf(format string, args ...any) {
	r.reason = fmt.Sprintf(format, args...)
	runtime.Goexit()
}

func (r *recorder) reasonOf(mistake func()) string {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		r.reason = ""
		mistake()
	}()
	<-ended
	return r.reason
}

func TestAnyVersionsFailureAfterARestartFailsTheTest(t *testing.T) {
	t.Parallel()
	failingOn := func(version int, action atmirror.Action) atmirror.AppConfig {
		return atmirror.AppConfig{Name: "history", Version: version, App: atmirror.AppFunc(func(_ context.Context, c *atmirror.Change, _ *atmirror.Batch) error {
			for op := range c.Ops {
				if op.Action == action {
					return errors.New("the app's bug")
				}
			}
			return nil
		})}
	}
	for name, apps := range map[string][]atmirror.AppConfig{
		"in the build":    {failingOn(2, atmirror.Create)},
		"after the build": {failingOn(2, atmirror.Delete)},
		"an older one":    {failingOn(1, atmirror.Delete), config(2, false).Apps[0]},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &recorder{T: t}
			m := apptest.Start(r, config(1, false))
			alice := m.Load("alice", note("a", "a"))
			require.Contains(t, r.reasonOf(func() {
				m.Restart(atmirror.Config{Apps: apps})
				alice.Delete(notes + "/a")
			}), "the app's bug")
		})
	}
}

func TestMistakesFailTheTestAndSayWhy(t *testing.T) {
	t.Parallel()
	r := &recorder{T: t}
	m := apptest.Start(r, config(1, false))
	alice, hidden := m.Account("alice"), m.Account("hidden")
	hidden.SetStatus("takendown")
	var many []apptest.Write
	for range 201 {
		many = append(many, note(m.NewKey(), "1"))
	}
	m.Account("brisk").Commit(many[:200]...)
	for want, mistake := range map[string]func(){
		"cannot digest this":   func() { m.Account("bob").Create(notes, `{"text": "poison"}`) },
		"one JSON object":      func() { alice.Create(notes, `{} {}`) },
		"integers":             func() { alice.Create(notes, `{"a": [9223372036854775808]}`) },
		"SHA-256 CID":          func() { alice.Create(notes, `{"a": {"$link": "x"}}`) },
		"a path is like":       func() { alice.Put("nowhere", `{}`) },
		"no such record":       func() { alice.Delete(notes + "/a") },
		"twice":                func() { alice.Commit(note("a", "1"), note("a", "2")) },
		"more than 200":        func() { m.Account("wordy").Commit(many...) },
		"exists already":       func() { m.Load("alice") },
		"is not a did:plc":     func() { m.Account("did:web:example.com") },
		"since it is takendow": func() { hidden.Create(notes, `{}`) },
	} {
		require.Contains(t, r.reasonOf(mistake), want)
	}
}
