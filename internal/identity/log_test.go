package identity

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALogIsToldFromItsAbsenceAndFromAFailure(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	const log = `[
		{"did":"` + did + `","createdAt":"2025-01-01T00:00:00.000Z","operation":{"type":"plc_operation","alsoKnownAs":["at://a.example.com"]}},
		{"did":"` + did + `","createdAt":"2026-01-01T00:00:00.000Z","operation":{"type":"plc_tombstone"}}]`
	read := func(status int, body string) ([]Doc, int, error) {
		states, last, err := NewResolver("https://plc.test", func(_ context.Context, url string, _ bool) (*http.Response, error) {
			require.Equal(t, "https://plc.test/"+did+"/log/audit", url)
			return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
		}).Log(t.Context(), did, false)
		return states, last.Year(), err
	}
	states, year, err := read(http.StatusOK, log)
	require.NoError(t, err)
	require.Equal(t, []any{[]Doc{{Handle: "a.example.com"}, {Gone: true}}, 2026}, []any{states, year})

	for _, status := range []int{http.StatusNotFound, http.StatusNotImplemented} {
		states, _, err = read(status, "")
		require.NoError(t, err)
		require.Empty(t, states)
	}
	for body, status := range map[string]int{
		"": http.StatusBadGateway, "<html>": http.StatusOK, `[{"did":1}]`: http.StatusOK, strings.ReplaceAll(log, "aaaa", "bbbb"): http.StatusOK,
	} {
		_, _, err = read(status, body)
		require.Error(t, err, body)
	}
}
