package identity

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALogIsToldFromItsAbsenceAndFromAFailure(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	const log = `[
		{"did":"` + did + `","createdAt":"2025-01-01T00:00:00.000Z","operation":{"type":"plc_operation","alsoKnownAs":["at://a.example.com"]}},
		{"did":"` + did + `","createdAt":"2026-01-01T00:00:00.000Z","operation":{"type":"plc_tombstone"}}]`
	read := func(status int, body string) (states []Doc, year int, err error) {
		ops, err := NewResolver("https://plc.test", func(_ context.Context, url string, _ bool) (*http.Response, error) {
			require.Equal(t, "https://plc.test/"+did+"/log/audit", url)
			return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
		}).Operations(t.Context(), did, false)
		for _, op := range ops {
			states, year = append(states, op.Doc), op.Made.Year()
		}
		return states, year, err
	}
	states, year, err := read(http.StatusOK, log)
	require.NoError(t, err)
	require.Equal(t, []any{[]Doc{{Handle: "a.example.com"}, {Gone: true}}, 2026}, []any{states, year})

	states, _, err = read(http.StatusOK, "["+strings.Repeat(strings.Trim(log, "[]")+",", 2000)+log[1:])
	require.NoError(t, err, "a log may be longer than a document")
	require.Len(t, states, 4002)

	for _, status := range []int{http.StatusNotFound, http.StatusNotImplemented} {
		states, _, err = read(status, "")
		require.NoError(t, err)
		require.Empty(t, states)
	}
	for body, status := range map[string]int{
		"": http.StatusBadGateway, "<html>": http.StatusOK, strings.TrimSuffix(log, "]"): http.StatusOK, `[{"did":1}]`: http.StatusOK, strings.ReplaceAll(log, "aaaa", "bbbb"): http.StatusOK,
	} {
		_, _, err = read(status, body)
		require.Error(t, err, body)
	}
}

func TestOnlyTheOperationItselfShowsThatTheExportHasIt(t *testing.T) {
	const line = `{"did":"` + alice + `","createdAt":"2026-01-05T10:52:51.000Z","operation":{"type":"plc_tombstone"}}`
	r := NewResolver(directory, func(_ context.Context, url string, _ bool) (*http.Response, error) {
		require.Contains(t, url, "/export?after=2026-01-05T10%3A52%3A5")
		return reply(http.StatusOK, line)
	})
	exports := func(did string, state Doc, second int) bool {
		has, err := r.Exports(t.Context(), did, state, time.Date(2026, 1, 5, 10, 52, second, 0, time.UTC))
		require.NoError(t, err)
		return has
	}
	require.True(t, exports(alice, Doc{Gone: true}, 51))
	has, err := r.Exports(t.Context(), alice, Doc{Gone: true}, time.Date(2026, 1, 5, 10, 52, 52, 0, time.UTC))
	require.False(t, has)
	require.Error(t, err, "an export that is behind does not show that an operation has been removed")
	has, err = r.Exports(t.Context(), alice, aliceDoc, exportedAt)
	require.False(t, has)
	require.Error(t, err, "the operation may lie after this page, however short it is")
	require.False(t, exports("did:plc:other", Doc{Gone: true}, 51))
}

var exportedAt = time.Date(2026, 1, 5, 10, 52, 51, 0, time.UTC)

// exportOf serves a page with one operation of alice's, and then those of others.
func exportOf(operation string, others int) *Resolver {
	line := func(did string) string {
		return `{"did":"` + did + `","createdAt":"2026-01-05T10:52:51.000Z","operation":` + operation + "}\n"
	}
	return NewResolver(directory, func(context.Context, string, bool) (*http.Response, error) {
		return reply(http.StatusOK, line(alice)+strings.Repeat(line("did:plc:"+strings.Repeat("b", 24)), others))
	})
}

// The mirror holds the same for it as for a tombstone.
func TestTheExportHasAnOperationThatLeftNoKeyAndNoHost(t *testing.T) {
	r := exportOf(`{"type":"plc_operation","alsoKnownAs":["at://alice.test"],"verificationMethods":{},"services":{}}`, 0)
	has, err := r.Exports(t.Context(), alice, Doc{Gone: true}, exportedAt)
	require.NoError(t, err)
	require.True(t, has)
}

func TestAPageFromAnEarlierOperationOnDoesNotShowThatALaterOneIsRemoved(t *testing.T) {
	r := exportOf(`{"type":"plc_tombstone"}`, pageLines-1)
	_, err := r.Exports(t.Context(), alice, aliceDoc, exportedAt)
	require.Error(t, err)
	has, err := r.Exports(t.Context(), "did:plc:other", aliceDoc, exportedAt)
	require.NoError(t, err, "the page lacks the operation of that date")
	require.False(t, has)
}

func TestALogSaysWhichOperationsARecoveryNullified(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	for name, c := range map[string]struct {
		prevs   []string
		flagged int
		want    []bool
	}{
		"by the flag":            {[]string{"null", "null", "null"}, 1, []bool{false, true, false}},
		"by the chain":           {[]string{"null", `"0"`, `"1"`, `"0"`, `"3"`}, -1, []bool{false, true, true, false, false}},
		"not by a broken chain":  {[]string{"null", `"junk"`, `"junk"`}, -1, []bool{false, false, false}},
		"not by a missing chain": {[]string{"null", "null"}, -1, []bool{false, false}},
	} {
		var lines []string
		for i, prev := range c.prevs {
			lines = append(lines, fmt.Sprintf(`{"did":%q,"cid":"%d","nullified":%t,"createdAt":"2026-01-01T00:00:00Z","operation":{"prev":%s}}`, did, i, i == c.flagged, prev))
		}
		ops, err := readLog(did, strings.NewReader("["+strings.Join(lines, ",")+"]"))
		require.NoError(t, err)
		var got []bool
		for _, op := range ops {
			got = append(got, op.Nullified)
		}
		require.Equal(t, c.want, got, name)
	}
}
