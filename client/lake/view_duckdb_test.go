//go:build interop

package lake

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/testenv"
)

// addAccount commits twenty records whose keys rise with the account's number, and a tombstone.
func addAccount(t *testing.T, s *session, number int) {
	out, did := s.newOutput(s.ctx, ""), fmt.Sprint("did:web:", number)
	defer out.release()
	for i := range 20 {
		out.addRecord(did, &client.Op{Path: fmt.Sprintf("a.b.c/%d-%02d", number, i), CID: "e", Record: []byte("{}")}, s.version.Add(1))
	}
	out.addTombstone(did, "a.b.c", fmt.Sprint(number, "-00"), tombstone{s.version.Add(1), 1})
	require.NoError(t, out.close())
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Files = append(next.Files, out.files...) }))
}

func TestEveryQueryFailsIfTheFolderLacksAFile(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	s := idleSession(t, dir)
	addAccount(t, s, 1)
	for _, f := range s.state.Load().Files {
		require.NoError(t, os.Rename(folder(dir).path(f.Name), filepath.Join(dir, "away")))
		for _, sql := range []string{`SELECT count(*) FROM records`, `FROM records WHERE did = 'did:web:2'`, `SELECT partial FROM records LIMIT 1`} {
			_, err := query(duck, dir, sql)
			require.ErrorContains(t, err, "the folder lacks a file", "%s without %s", sql, f.Name)
		}
		require.NoError(t, os.Rename(filepath.Join(dir, "away"), folder(dir).path(f.Name)))
	}
	text, err := query(duck, dir, `SELECT count(*) FROM records`)
	require.NoError(t, err)
	require.Equal(t, "19", text)
}

func TestHiddenFilesDisturbNeitherAStartNorAQuery(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	for _, name := range []string{".DS_Store", "records/._c1-1.parquet", "deletes/.__.parquet", "manifests/._999999999998.parquet"} {
		require.NoError(t, os.MkdirAll(folder(dir).path(path.Dir(name)), 0o700))
		require.NoError(t, os.WriteFile(folder(dir).path(name), []byte("unreadable"), 0o600))
	}
	addAccount(t, idleSession(t, dir), 1)
	text, err := query(duck, dir, `SELECT count(*), (SELECT partial FROM records_status) FROM records`)
	require.NoError(t, err)
	require.Equal(t, "19|[]", text)
}

func TestNoJoinsFilterPassesALimitOfTheView(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	s := idleSession(t, dir)
	for number := range 4 {
		addAccount(t, s, number)
	}
	text, err := query(duck, dir, `SET threads = 1; CREATE TABLE listed AS SELECT 'did:web:0' AS did;
		SELECT count(*) FROM (FROM records ORDER BY rkey DESC LIMIT 10) JOIN listed USING (did);
		SELECT count(*) FROM (SELECT did FROM records WHERE rkey > '' ORDER BY rkey DESC LIMIT 10 OFFSET 2) WHERE did IN (FROM listed);
		SELECT count(*) FROM (SELECT DISTINCT did FROM records ORDER BY did DESC LIMIT 2) JOIN listed USING (did)`)
	require.NoError(t, err)
	require.Equal(t, "0 0 0", text)
}

func TestAFolderSaysHowOldItIsAlsoWithoutRows(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	s := idleSession(t, dir)
	check := func(sql, want string) {
		text, err := query(duck, dir, sql)
		require.NoError(t, err)
		require.Equal(t, want, text)
	}
	const status = `SELECT coalesce(epoch(as_of)::BIGINT, 0), array_to_string(partial, ',') FROM records_status`
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Partial = []string{loading} }))
	check(status, "0|loading")
	asOf := time.Now().Add(-time.Hour).UTC()
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Partial, next.AsOf, next.Fresh = nil, asOf, 2*time.Hour }))
	check(status, fmt.Sprint(asOf.Unix(), "|"))
	require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.Partial, next.Fresh = []string{"parked"}, time.Minute }))
	check(status, fmt.Sprint(asOf.Unix(), "|parked,stale"))
	addAccount(t, s, 1)
	check(`SELECT DISTINCT array_to_string(partial, ',') FROM records`, "parked,stale")
}

func TestTheManualsLeaseKeepsReplacedFilesUntilItEnds(t *testing.T) {
	t.Parallel()
	duck, dir := testenv.FindDuckDB(t), t.TempDir()
	s := idleSession(t, dir)
	replaceAt := func(number int, at time.Time) string {
		addAccount(t, s, number)
		name := s.state.Load().Files[0].Name
		require.NoError(t, s.commit(s.ctx, func(next *manifest) { next.retire(next.Files); next.Retired[name] = at }))
		require.NoError(t, s.commit(s.ctx, func(*manifest) {}))
		return folder(dir).path(name)
	}
	page, err := os.ReadFile("../../docs/guides/lake.md")
	require.NoError(t, err)
	// The query began 90 minutes ago, and Keep is an hour.
	_, err = query(duck, dir, strings.NewReplacer("'lake/", "'"+dir+"/", "epoch(now())", "(epoch(now()) - 5400)").Replace(regexp.MustCompile(`COPY .*;`).FindString(string(page))))
	require.NoError(t, err)
	earlier, read := replaceAt(1, time.Now().Add(-3*time.Hour)), replaceAt(2, time.Now().Add(-80*time.Minute))
	for range 2 {
		require.NoError(t, s.sweep(0))
		require.NoError(t, s.commit(s.ctx, func(*manifest) {}))
	}
	require.NoFileExists(t, earlier)
	require.FileExists(t, read)

	leases, err := filepath.Glob(folder(dir).path("manifests/lease-*"))
	require.NoError(t, err)
	require.Len(t, leases, 1)
	ended := folder(dir).path(fmt.Sprintf("manifests/lease-%d-1000", time.Now().Add(-longestLease).Unix()))
	require.NoError(t, os.Rename(leases[0], ended))
	require.NoError(t, s.sweep(0))
	require.NoFileExists(t, read)
	require.NoFileExists(t, ended)
}
