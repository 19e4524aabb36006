//go:build interop

package interop

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim"
)

// grow gives each repo a post with floats and one that is too large.
func (s *simulated) grow(repos ...int) {
	for _, repo := range repos {
		for _, kind := range []string{"float-record", "big-record"} {
			require.NoError(s.t, s.net.Inject(sim.Fault{Kind: kind, Repo: strconv.Itoa(repo)}))
		}
		s.awaitReply(s.nodes[0], "/v1/repos/"+s.net.Repo(repo).DID(), `"refused":1`)
	}
}

func TestSinksAndExportsGiveFloatsAndTheCIDsOfRefusedRecords(t *testing.T) {
	t.Parallel()
	duck := testenv.FindDuckDB(t)
	s := startSunk(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 5, MaxRecords: 10}}, 1)
	s.awaitLoad()
	s.grow(0)
	testenv.Start(t, s.sinkCommand())
	s.await("the load", s.is("SELECT count(*) FROM repos", s.net.NumRepos()))
	s.grow(1)
	s.await("the refused records", s.is("SELECT count(*) FROM records WHERE record IS NULL AND cbor IS NULL AND cid <> ''", 2))
	require.NoError(t, s.is(`SELECT count(*) FROM records WHERE record->'odd' @> '4.0'`, 2)())

	var counts []struct{ Floats, Refused int }
	duck.Query(t, s.export(), `SELECT count(*) FILTER (record::text LIKE '%"odd":[%4.0%') AS floats,
		count(*) FILTER (record IS NULL AND cbor IS NULL) AS refused FROM 'records/*.parquet'`, &counts)
	require.Equal(t, []struct{ Floats, Refused int }{{2, 2}}, counts)
}

func TestClickHouseGetsFloatsAndTheCIDsOfRefusedRecords(t *testing.T) {
	t.Parallel()
	w := startWarehouse(t, sim.Config{Seed: 7, Repos: sim.ReposConfig{Count: 5, MaxRecords: 10}})
	w.awaitLoad()
	w.grow(0)
	w.startSink(1)
	w.awaitValue("SELECT count() FROM repos", w.net.NumRepos())
	w.grow(1)
	w.awaitValue("SELECT count() FROM records WHERE record = '' AND cbor = '' AND cid != ''", 2)
	w.awaitValue("SELECT count() FROM records WHERE has(JSONExtract(record, 'odd', 'Array(Float64)'), 1.7976931348623157e308)", 2)
}

func TestTapClientGetsNoRecordThatItCannotParse(t *testing.T) {
	t.Parallel()
	a := newTapApp(t, 1)
	a.awaitLoad()
	a.grow(0)
	a.connect(a.nodes[0]) // It ends at the first event that it cannot parse.
	a.converge()
	a.grow(1)
	a.converge()
}
