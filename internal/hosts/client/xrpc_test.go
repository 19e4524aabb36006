package client

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A host written in Go sends this when it has no accounts left.
func TestANullListIsEmpty(t *testing.T) {
	page, err := parseRepos([]byte(`{"repos":null}`))
	require.NoError(t, err)
	require.Empty(t, page.Repos)
}

func TestAPageTakesMemoryOnlyForItsSoundRows(t *testing.T) {
	const first = `{"repos":[{"did":"did:plc:a"}`
	page := []byte(first + strings.Repeat(",0", (maxPageBytes-len(first)-2)/2) + "]}")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	parsed, err := parseRepos(page)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Equal(t, []Listed{{DID: "did:plc:a", Active: true}}, parsed.Repos)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(8*maxPageBytes))

	_, err = parseRepos([]byte(`{"repos":` + strings.Repeat("[", maxPageBytes-9)))
	require.ErrorContains(t, err, "not JSON")
}

func FuzzPage(f *testing.F) {
	f.Add([]byte(`{"cursor":"1::did:plc:a","repos":[{"did":"did:plc:a","rev":"3jzfcijpj2z2a","active":false,"status":"takendown"},7]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		page, _ := parseRepos(data)
		require.LessOrEqual(t, len(page.Cursor), maxCursorLen)
		for _, repo := range page.Repos {
			require.True(t, strings.HasPrefix(repo.DID, "did:"))
			require.LessOrEqual(t, len(repo.Status), maxStatusLen)
		}
	})
}

func BenchmarkParseRepos(b *testing.B) {
	row := `{"did":"did:plc:ewvi7nxzyoun6zhxrhs64oiz","head":"bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm","rev":"3jzfcijpj2z2a","active":true}`
	page := []byte(`{"cursor":"a","repos":[` + strings.Repeat(row+",", 999) + row + "]}")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := parseRepos(page); err != nil {
			b.Fatal(err)
		}
	}
}
