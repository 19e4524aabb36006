package atp_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/atp/atptest"
)

func parses[T any](parse func(string) (T, error)) func(string) bool {
	return func(s string) bool {
		_, err := parse(s)
		return err == nil
	}
}

var syntaxes = map[string]struct{ ours, indigo func(string) bool }{
	"did":       {atp.ValidDID, parses(syntax.ParseDID)},
	"handle":    {atp.ValidHandle, parses(syntax.ParseHandle)},
	"nsid":      {atp.ValidNSID, parses(syntax.ParseNSID)},
	"recordkey": {atp.ValidRecordKey, parses(syntax.ParseRecordKey)},
	"tid":       {parses(atp.ParseRev), parses(syntax.ParseTID)},
}

func TestSyntaxVectors(t *testing.T) {
	for name, check := range syntaxes {
		for _, verdict := range []string{"valid", "invalid"} {
			for line := range strings.SplitSeq(string(atptest.File(t, "vectors/syntax/"+name+"_syntax_"+verdict+".txt")), "\n") {
				if line != "" && !strings.HasPrefix(line, "# ") {
					require.Equal(t, verdict == "valid", check.ours(line), "%s %q", name, line)
				}
			}
		}
	}
}

func FuzzSyntaxAgreesWithIndigo(f *testing.F) {
	for _, s := range []string{
		"", ".", "a.", ".a", "a.b.", "did:", "did:plc:ewvi7nxzyoun6zhxrhs64oiz", "a-b.example.com", "3jzfcijpj2z2a",
		"app.bsky.feed.post/3jzfcijpj2z2a", "a.b.c/..", "a.b.c/d/e", "a.b.c/", atp.SumCID(atp.CodecRaw, nil).String(),
	} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		for name, check := range syntaxes {
			require.Equal(t, check.indigo(s), check.ours(s), name)
		}
		_, _, err := syntax.ParseRepoPath(s)
		require.Equal(t, err == nil, atp.ValidPath(s))
		if rev, err := atp.ParseRev(s); err == nil && rev != 0 {
			require.Equal(t, s, rev.String())
		}
		if cid, err := atp.ParseCID(s); err == nil {
			require.Equal(t, s, cid.String())
		}
	})
}

func TestARunOfPathsIsJudgedAsEachAlone(t *testing.T) {
	long := strings.Repeat("abcdefghi.", 7) + "j"
	all := []string{"", "/", "a.b.c", "a.b.c/", "a.b.c/d", "a.b.c/..", "a.b.c/d/e", "a.b.c/d e", "a.b.cd/e", "a.b.c-/e", "a.b/c", long + "/a", long + "-/a", long[:64] + "a"}
	for _, before := range all {
		for _, path := range all {
			var paths atp.Paths
			require.Equal(t, atp.ValidPath(before), paths.Valid(before))
			require.Equal(t, atp.ValidPath(path), paths.Valid(path), "%q after %q", path, before)
		}
	}
}

func TestEveryByteInEveryPlaceOfATID(t *testing.T) {
	for i := range 13 * 256 {
		text := []byte("3jzfcijpj2z2a")
		text[i/256] = byte(i)
		theirs, err := syntax.ParseTID(string(text))
		rev, ok := atp.RevFromText(text)
		if require.Equal(t, err == nil, ok, "%q", text); ok {
			require.Equal(t, theirs.Integer(), uint64(rev))
			require.Equal(t, string(text), rev.String())
		}
	}
}

func TestRevHoldsTimeAndClock(t *testing.T) {
	at := time.UnixMicro(1688137381887007)
	require.Equal(t, "3jzfcijpj2z2a", atp.RevAt(at, 6).String())
	require.Equal(t, at, atp.RevAt(at, 6).Time())
}

func TestCIDHasOneSpelling(t *testing.T) {
	const good = "bafyreie5737gdxlw5i64vzichcalba3z2v5n6icifvx5xytvske7mr3hpm"
	cid, err := atp.ParseCID(good)
	require.NoError(t, err)
	require.Equal(t, atp.SumCID(atp.CodecCBOR, []byte("\xa2\x61e\x80\x61l\xf6")), cid)
	for _, bad := range []string{"", good[1:], good + "a", good[:58] + "n", good[:58] + "\n", strings.ToUpper(good), "b" + strings.Repeat("a", 58)} {
		_, err := atp.ParseCID(bad)
		require.Error(t, err, bad)
	}
}

func TestCIDAndRevSurviveJSON(t *testing.T) {
	type head struct {
		CID atp.CID
		Rev atp.Rev
	}
	for _, want := range []head{{}, {atp.SumCID(atp.CodecCBOR, nil), 1<<63 - 1}} {
		text, err := json.Marshal(want)
		require.NoError(t, err)
		got := head{atp.CID{1}, 1}
		require.NoError(t, json.Unmarshal(text, &got))
		require.Equal(t, want, got)
	}
}
