package judge

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/audit/record"
	"github.com/larkfeed/atmirror/sim"
)

func at(seconds float64) record.Time { return record.Time((1000 + seconds) * 1e9) }

func call(start float64) record.Call { return record.Call{Start: at(start), End: at(start + 0.1)} }

func fetch(repo int, seconds float64) sim.Request {
	return sim.Request{At: time.Unix(0, int64(at(seconds))), Endpoint: "getRepo", Repo: repo, Status: 200}
}

// Indexes into the sound record's reads.
const (
	statusRead = iota
	latestRead
	recordRead
	exportRead
	listingRead
)

// sound returns the record of a faultless mirror. Repo 0 likes at 10 s, likes at 20 s and takes the first back at 30 s.
// Repo 1 never changes. The consumer moves at 25 s, and rolls back the commit that it had just been sent.
func sound() *record.Record {
	return &record.Record{
		Nodes: []string{"a"}, Began: at(0), Quiet: at(40), Settled: at(41), Finishers: []int{0},
		Repos: []record.Repo{
			{DID: "busy", Exported: at(1), Revs: []record.Revision{
				{Rev: 100, Digest: 1, Counts: record.Counts{5}},
				{Rev: 110, At: at(10), Digest: 11, Counts: record.Counts{6}},
				{Rev: 120, At: at(20), Digest: 111, Counts: record.Counts{7}},
				{Rev: 130, At: at(30), Digest: 101, Counts: record.Counts{6}},
			}},
			{DID: "idle", Exported: at(1), Revs: []record.Revision{{Rev: 200, Digest: 7, Counts: record.Counts{1}}}},
		},
		Paths:   map[record.Path][]record.Version{{Path: "like"}: {{Rev: 110, Digest: 10}, {Rev: 130}}},
		Totals:  map[string]int64{"likes post": 7},
		Faults:  map[string]int64{"forge": 1},
		Servers: []record.Server{{Name: "host", Limit: 2, Window: time.Second, Requests: []sim.Request{fetch(0, 1), fetch(1, 1)}}},
		Feeds: []record.Feed{{
			Detail: "ops",
			Conns:  []record.Conn{{Error: "Unavailable", Ended: at(25)}, {First: 4, Ended: at(41)}},
			Changes: []record.Change{
				{Rev: 100, Delta: 1, At: at(2)},
				{Repo: 1, Rev: 200, Delta: 7, At: at(2)},
				{Commit: true, Since: 100, Rev: 110, Delta: 10, At: at(11)},
				{Commit: true, Since: 110, Rev: 120, Delta: 100, At: at(21), Undone: true},
				{Commit: true, Since: 110, Rev: 120, Delta: 100, At: at(26)},
				{Commit: true, Since: 120, Rev: 130, Delta: ^record.Digest(9), At: at(31)},
			},
		}},
		Reads: []record.Read{
			statusRead:  {Call: call(22), Kind: record.RepoStatus, Rev: 120},
			latestRead:  {Call: call(10.5), Kind: record.LatestCommit, Rev: 100},
			recordRead:  {Call: call(12), Kind: record.GetRecord, Path: "like", Digest: 10},
			exportRead:  {Call: call(12), Kind: record.Export, Rev: 110, Digest: 11},
			listingRead: {Call: call(42), Kind: record.Listing, Rev: 130, Final: true},
			{Call: call(42), Kind: record.Listing, Repo: 1, Rev: 200, Final: true},
		},
		CountReads: []record.CountRead{{Call: call(22), Counts: record.Counts{8}}, {Call: call(30.5), Counts: record.Counts{7}}},
		Tallies:    []record.Tally{{Key: "likes post", Count: 7}},
	}
}

func broken(rec *record.Record, marks ...Mark) []Rule {
	return slices.Sorted(maps.Keys(Judge(rec, marks).Violations))
}

func TestSoundRecordPasses(t *testing.T) {
	report := Judge(sound(), nil)
	require.Empty(t, report.Violations)
	require.Equal(t, 3, report.Windows[0].Timed)
	require.Equal(t, time.Second, report.Windows[0].Max)
	require.Equal(t, 1.0, report.PeakUse)
}

func TestEachBreachIsCaught(t *testing.T) {
	type rec = record.Record
	for name, c := range map[string]struct {
		rule  Rule
		plant func(*rec)
	}{
		"forged commit in a feed":  {Invented, func(r *rec) { r.Feeds[0].Changes[3].Rev = 115 }},
		"forged commit in a read":  {Invented, func(r *rec) { r.Reads[statusRead].Rev = 125 }},
		"an op is left out":        {WrongState, func(r *rec) { r.Feeds[0].Changes[2].Delta = 0 }},
		"export of two revisions":  {WrongState, func(r *rec) { r.Reads[exportRead].Digest = 111 }},
		"record that never was":    {WrongState, func(r *rec) { r.Reads[recordRead].Digest = 99 }},
		"record before its commit": {WrongState, func(r *rec) { r.Reads[recordRead].Call = call(5) }},
		"count applied twice":      {WrongCount, func(r *rec) { r.CountReads[0].Counts[0]++ }},
		"count behind the feed":    {WrongCount, func(r *rec) { r.CountReads[0].Counts[0]-- }},
		"count misses a delete":    {WrongCount, func(r *rec) { r.CountReads[0].Call = call(32) }},
		"final count is off":       {WrongCount, func(r *rec) { r.Tallies[0].Count++ }},
		"cursor ahead of events":   {FeedChain, func(r *rec) { r.Feeds[0].Changes[2].Undone = true; r.Feeds[0].ByAck = true }},
		"repeat after a move":      {FeedChain, func(r *rec) { r.Feeds[0].Changes[3].Undone = false }},
		"gap":                      {FeedChain, func(r *rec) { r.Feeds[0].Changes = slices.Delete(r.Feeds[0].Changes, 4, 5) }},
		"swap": {FeedChain, func(r *rec) {
			changes := r.Feeds[0].Changes
			changes[4], changes[5] = changes[5], changes[4]
		}},
		"commit that skips one": {FeedChain, func(r *rec) {
			r.Feeds[0].Changes[3] = record.Change{Commit: true, Undone: true, Since: 110, Rev: 130, Delta: 90, At: at(31)}
		}},
		"cursor refused":          {FeedEnded, func(r *rec) { r.Feeds[0].Conns[0].Error = "InvalidCursor" }},
		"last commit never fed":   {Unsettled, func(r *rec) { r.Feeds[0].Changes = r.Feeds[0].Changes[:5] }},
		"repo ends behind":        {Unsettled, func(r *rec) { r.Reads[listingRead].Rev = 120 }},
		"repo is not listed":      {Unsettled, func(r *rec) { r.Reads = r.Reads[:listingRead+1] }},
		"count is not given":      {Unsettled, func(r *rec) { r.Totals["followers busy"] = 0 }},
		"never caught up":         {Unsettled, func(r *rec) { r.Settled = 0 }},
		"slow commit":             {Late, func(r *rec) { r.Feeds[0].Changes[5].At = at(35.1) }},
		"stale replica":           {WentBack, func(r *rec) { r.Reads[statusRead].Rev = 110 }},
		"repo is forgotten":       {WentBack, func(r *rec) { r.Reads[statusRead].Rev = 0 }},
		"record is forgotten":     {WentBack, func(r *rec) { r.Reads[recordRead].Digest = 0 }},
		"deleted record returns":  {WentBack, func(r *rec) { r.Reads[recordRead].Call = call(32) }},
		"a read saw it first":     {WentBack, func(r *rec) { r.Reads[exportRead].Call = call(10.2) }},
		"refused request":         {OverLimit, func(r *rec) { r.Servers[0].Requests[1].Status = 429 }},
		"rebuilt from the host":   {Refetched, func(r *rec) { r.Servers[0].Requests = append(r.Servers[0].Requests, fetch(1, 9)) }},
		"export that ended early": {Malformed, func(r *rec) { r.Failures = []record.Failure{{Malformed: true}} }},
		"fault did not fire":      {Vacuous, func(r *rec) { r.Faults["drop"] = 0 }},
		"nothing was counted":     {Vacuous, func(r *rec) { r.CountReads = nil }},
		"a node was never asked":  {Vacuous, func(r *rec) { r.Nodes = append(r.Nodes, "b") }},
	} {
		t.Run(name, func(t *testing.T) {
			r := sound()
			c.plant(r)
			require.Contains(t, broken(r), c.rule)
		})
	}
}

func TestWhatIsAllowed(t *testing.T) {
	t.Run("a repeat, without a cursor", func(t *testing.T) {
		r := sound()
		r.Feeds[0].ByAck, r.Feeds[0].Changes[3].Undone = true, false
		require.Empty(t, broken(r))
	})
	t.Run("lag, only where none is promised", func(t *testing.T) {
		r := sound()
		r.Feeds[0].Changes[5].At = at(39)
		require.Empty(t, broken(r, Mark{At: at(29)}))
		require.Empty(t, broken(r, Mark{At: at(34)}))
		require.Equal(t, []Rule{Late}, broken(r, Mark{At: at(36)}))
		require.Equal(t, []Rule{Late}, broken(r, Mark{At: at(29), MaxLag: 5 * time.Second}))
	})
	t.Run("going back, only across a restore", func(t *testing.T) {
		r := sound()
		r.Reads[statusRead].Call, r.Reads[statusRead].Rev = call(25), 110
		require.Empty(t, broken(r, Mark{At: at(24), Restore: true}))
		require.Equal(t, []Rule{WentBack}, broken(r, Mark{At: at(24)}))
		require.Equal(t, []Rule{WentBack}, broken(r, Mark{At: at(20), Restore: true}))
	})
}

func TestParseMarks(t *testing.T) {
	marks, err := ParseMarks("\n2 - all are down\r\n1.5 5s kill\n3 restore back\n")
	require.NoError(t, err)
	require.Equal(t, []Mark{
		{At: 1.5e9, Name: "kill", MaxLag: 5 * time.Second}, {At: 2e9, Name: "all are down"}, {At: 3e9, Name: "back", Restore: true},
	}, marks)
	_, err = ParseMarks("1 soon kill")
	require.ErrorContains(t, err, "line 1")
}
