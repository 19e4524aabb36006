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

// Indexes into the reads that full adds.
const (
	listRead = iota + listingRead + 2
	searchRead
	hiddenRead
	shownRead
	purgedRead
	blockedRead
)

// full adds the other clients to sound. Repo 0's second like is in the filter. Repo 1 is taken down from 10 s to 20 s,
// repo 2 is deleted at 15 s, and the operator hides repo 3 at 14 s.
func full() *record.Record {
	r := sound()
	r.Repos[0].Revs[2].Part, r.Repos[0].Revs[3].Part = 100, 100
	r.Repos[1].Hidden = record.Span{From: at(10), To: at(20), Status: "takendown"}
	r.Repos = append(r.Repos, record.Repo{DID: "deleted", Acted: true, Hidden: record.Span{From: at(15), To: never, Status: "deleted"},
		Revs: []record.Revision{{Rev: 300, Digest: 3}, {Rev: record.Gone, At: at(15), Damaged: true}}})
	r.Feeds[0].Changes = append(r.Feeds[0].Changes,
		record.Change{Repo: 2, Rev: 300, Delta: 3, At: at(2)},
		record.Change{Repo: 2, Hidden: true, Since: 300, Rev: record.Gone, Delta: ^record.Digest(2), At: at(16)})
	r.Feeds = append(r.Feeds, record.Feed{Detail: "ops", Filtered: true, Conns: []record.Conn{{Ended: at(41)}}, Changes: []record.Change{
		{Repo: 1, Notice: true, Hidden: true, At: at(11)},
		{Repo: 1, Notice: true, At: at(21)},
		{Commit: true, Since: 110, Rev: 120, Delta: 100, At: at(21)},
	}})
	r.Reads = append(r.Reads,
		record.Read{Call: call(12), Kind: record.ListRecords, Path: "like", Digest: 10},
		record.Read{Call: call(12), Kind: record.Search, Path: "like", Digest: 10},
		record.Read{Call: call(12), Kind: record.LatestCommit, Repo: 1, Hidden: "takendown"},
		record.Read{Call: call(21), Kind: record.LatestCommit, Repo: 1, Rev: 200},
		record.Read{Call: call(17), Kind: record.LatestCommit, Repo: 2})
	r.Repos = append(r.Repos, record.Repo{DID: "blocked", Acted: true, Order: &record.Order{Given: call(14)},
		Hidden: record.Span{From: at(14), To: never, Status: "takendown"}, Revs: []record.Revision{{Rev: 400, Digest: 4}}})
	r.Reads = append(r.Reads, record.Read{Call: call(14.2), Kind: record.LatestCommit, Repo: 3, Hidden: "takendown"})
	r.Channel = []record.Event{{ID: 1, Rev: 120, Path: 1, Digest: 100, At: at(21)}, {ID: 1, Rev: 120, Path: 1, Digest: 100, At: at(26)}}
	r.Identities = []record.Identity{{Got: "host key", Want: "host key"}}
	r.Lists = []record.List{{Call: call(15), Kind: record.Blocked, Repos: []int32{3}}}
	r.Probes = []record.Probe{{Call: call(1), Claim: record.Ready}}
	return r
}

// rumour falsely announces at 11.5 s that repo 0 is deleted.
func rumour(r *record.Record) {
	r.Repos[0].Hidden = record.Span{From: at(11.5), To: at(11.5), Status: "deleted"}
}

// hideAgain has a feed hide repo 1 for a moment, long after its return.
func hideAgain(r *record.Record) {
	r.Feeds[1].Changes = append(r.Feeds[1].Changes,
		record.Change{Repo: 1, Notice: true, Hidden: true, At: at(30)}, record.Change{Repo: 1, Notice: true, At: at(30.1)})
}

// repairBehindHiding loses repo 0's first commit, and deactivates it from 22 s until it is back. Its second commit waits for the repair.
func repairBehindHiding(r *record.Record, back, repaired float64) {
	r.Repos[0].Revs[1].Damaged, r.Repos[0].Revs[3].Damaged = true, true
	r.Repos[0].Hidden = record.Span{From: at(22), To: at(back), Status: "deactivated"}
	r.Reads = []record.Read{{Call: call(25.2), Kind: record.RepoStatus, Hidden: "deactivated"}}
	for _, feed := range r.Feeds {
		for i, change := range feed.Changes {
			if change.Repo == 0 && change.Commit {
				feed.Changes[i].At = at(repaired)
			}
		}
	}
}

func broken(rec *record.Record, marks ...Mark) []Rule {
	return slices.Sorted(maps.Keys(Judge(rec, marks).Violations))
}

func TestSoundRecordPasses(t *testing.T) {
	report := Judge(full(), nil)
	require.Empty(t, report.Violations)
	require.Equal(t, 5, report.Windows[0].Timed, "three commits, a takedown and a deletion")
	require.Equal(t, time.Second, report.Windows[0].Max)
	require.Equal(t, 1.0, report.PeakUse)
}

func TestEachBreachIsCaught(t *testing.T) {
	type rec = record.Record
	for name, c := range map[string]struct {
		rule  Rule
		plant func(*rec)
	}{
		"listing misses a record":      {WentBack, func(r *rec) { r.Reads[listRead].Digest = 0 }},
		"search misses a post":         {WentBack, func(r *rec) { r.Reads[searchRead].Missed = true }},
		"search finds a deleted post":  {WentBack, func(r *rec) { r.Reads[searchRead].Call = call(32) }},
		"takedown is undone":           {WrongStatus, func(r *rec) { r.Reads[shownRead].Call = call(13) }},
		"deleted account is served":    {WrongStatus, func(r *rec) { r.Reads[purgedRead].Rev = 300 }},
		"hidden before its time":       {WrongStatus, func(r *rec) { r.Reads[hiddenRead].Call = call(5) }},
		"feed hides a sound account":   {WrongStatus, func(r *rec) { r.Feeds[0].Changes[2].Hidden = true }},
		"hidden under another name":    {WrongStatus, func(r *rec) { r.Reads[hiddenRead].Hidden = "suspended" }},
		"deactivated after its purge":  {WrongStatus, func(r *rec) { r.Reads[purgedRead].Hidden = "deactivated" }},
		"hidden late":                  {Late, func(r *rec) { r.Repos[1].Hidden.From = at(5) }},
		"node ends hiding":             {Unsettled, func(r *rec) { r.Reads[listingRead+1].Hidden = "takendown" }},
		"feed ends hiding":             {Unsettled, func(r *rec) { r.Feeds[1].Changes[1].Hidden = true }},
		"purged late":                  {Unsettled, func(r *rec) { r.Feeds[0].Changes[7].At = at(616) }},
		"never purged":                 {Unsettled, func(r *rec) { r.Feeds[0].Changes = r.Feeds[0].Changes[:7] }},
		"purge leaves a record":        {WrongState, func(r *rec) { r.Feeds[0].Changes[7].Delta = 0 }},
		"purge on a rumour":            {Invented, func(r *rec) { r.Repos[2].Revs = r.Repos[2].Revs[:1] }},
		"old key is kept":              {Unsettled, func(r *rec) { r.Identities[0].Got = "host old" }},
		"filter lets an op through":    {WrongState, func(r *rec) { r.Feeds[1].Changes[2].Delta += 10 }},
		"filter drops a last match":    {Unsettled, func(r *rec) { r.Feeds[1].Changes = r.Feeds[1].Changes[:2] }},
		"filter drops a match":         {FeedChain, func(r *rec) { r.Feeds[1].Changes[2] = record.Change{Since: 120, Rev: 130, At: at(31)} }},
		"channel loses an event":       {WrongChannel, func(r *rec) { r.Channel = nil }},
		"channel reuses an id":         {WrongChannel, func(r *rec) { r.Channel[1].Rev = 130 }},
		"channel goes back":            {WrongChannel, func(r *rec) { r.Channel[1].ID, r.Channel[1].Rev = 2, 110 }},
		"forged commit on the channel": {Invented, func(r *rec) { r.Channel[0].Rev = 115 }},

		"read hides for too long":     {StillHidden, func(r *rec) { r.Reads[hiddenRead].Call = call(25.1) }},
		"feed hides for too long":     {StillHidden, func(r *rec) { r.Feeds[1].Changes[1].At = at(25.1) }},
		"migration hides for long":    {StillHidden, func(r *rec) { r.Repos[1].Hidden.To = at(10) }},
		"hidden a second time":        {StillHidden, func(r *rec) { hideAgain(r) }},
		"not found on a rumour":       {WentBack, func(r *rec) { rumour(r); r.Reads[recordRead].Digest = 0 }},
		"repo not found on a rumour":  {WentBack, func(r *rec) { rumour(r); r.Reads[statusRead].Rev = 0 }},
		"called deleted on a rumour":  {WrongStatus, func(r *rec) { rumour(r); r.Reads[recordRead].Hidden = "deleted" }},
		"search hides for too long":   {WentBack, func(r *rec) { rumour(r); r.Reads[searchRead].Missed, r.Reads[searchRead].Call = true, call(17) }},
		"repair late after a return":  {Late, func(r *rec) { repairBehindHiding(r, 31, 36.1) }},
		"repair late before a hiding": {Late, func(r *rec) { repairBehindHiding(r, 31, 32); r.Repos[0].Hidden.From = at(25.1) }},
		"node is not ready":           {Unready, func(r *rec) { r.Unready = []int{0} }},

		"forged commit in a feed":         {Invented, func(r *rec) { r.Feeds[0].Changes[3].Rev = 115 }},
		"forged commit in a read":         {Invented, func(r *rec) { r.Reads[statusRead].Rev = 125 }},
		"an op is left out":               {WrongState, func(r *rec) { r.Feeds[0].Changes[2].Delta = 0 }},
		"export of two revisions":         {WrongState, func(r *rec) { r.Reads[exportRead].Digest = 111 }},
		"record that never was":           {WrongState, func(r *rec) { r.Reads[recordRead].Digest = 99 }},
		"record before its commit":        {WrongState, func(r *rec) { r.Reads[recordRead].Call = call(5) }},
		"count applied twice":             {WrongCount, func(r *rec) { r.CountReads[0].Counts[0]++ }},
		"count behind the feed":           {WrongCount, func(r *rec) { r.Repos[1].Revs[0].Counts[0], r.CountReads[0].Counts[0] = 0, 6 }},
		"count misses a delete":           {WrongCount, func(r *rec) { r.CountReads[0].Call = call(32) }},
		"hidden account is counted":       {WrongCount, func(r *rec) { r.CountReads[0] = record.CountRead{Call: call(19), Counts: record.Counts{7}} }},
		"returned account is not counted": {WrongCount, func(r *rec) { r.CountReads[1] = record.CountRead{Call: call(35), Counts: record.Counts{6}} }},
		"final count is off":              {WrongCount, func(r *rec) { r.Tallies[0].Count++ }},
		"cursor ahead of events":          {FeedChain, func(r *rec) { r.Feeds[0].Changes[2].Undone = true; r.Feeds[0].ByAck = true }},
		"repeat after a move":             {FeedChain, func(r *rec) { r.Feeds[0].Changes[3].Undone = false }},
		"gap":                             {FeedChain, func(r *rec) { r.Feeds[0].Changes = slices.Delete(r.Feeds[0].Changes, 4, 5) }},
		"swap": {FeedChain, func(r *rec) {
			changes := r.Feeds[0].Changes
			changes[4], changes[5] = changes[5], changes[4]
		}},
		"commit that skips one": {FeedChain, func(r *rec) {
			r.Feeds[0].Changes[3] = record.Change{Commit: true, Undone: true, Since: 110, Rev: 130, Delta: 90, At: at(31)}
		}},
		"cursor refused":        {FeedEnded, func(r *rec) { r.Feeds[0].Conns[0].Error = "InvalidCursor" }},
		"last commit never fed": {Unsettled, func(r *rec) { r.Feeds[0].Changes = r.Feeds[0].Changes[:5] }},
		"repo ends behind":      {Unsettled, func(r *rec) { r.Reads[listingRead].Rev = 120 }},
		"repo is not listed":    {Unsettled, func(r *rec) { r.Reads = r.Reads[:listingRead+1] }},
		"count is not given":    {Unsettled, func(r *rec) { r.Totals["followers busy"] = 0 }},
		"never caught up":       {Unsettled, func(r *rec) { r.Settled = 0 }},
		"commit lost in a gap": {Unsettled, func(r *rec) {
			r.Repos[1].Revs = append(r.Repos[1].Revs, record.Revision{Rev: 210, At: at(35), Digest: 7, Damaged: true})
		}},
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
			r := full()
			c.plant(r)
			require.Contains(t, broken(r), c.rule)
		})
	}
}

func TestWhatIsAllowed(t *testing.T) {
	t.Run("a repeat, without a cursor", func(t *testing.T) {
		r := full()
		r.Feeds[0].ByAck, r.Feeds[0].Changes[3].Undone = true, false
		require.Empty(t, broken(r))
	})
	t.Run("deactivated, until the purge", func(t *testing.T) {
		r := full()
		r.Reads[purgedRead].Call, r.Reads[purgedRead].Hidden = call(15.5), "deactivated"
		require.Empty(t, broken(r))
	})
	t.Run("lag, only where none is promised", func(t *testing.T) {
		r := full()
		r.Feeds[0].Changes[5].At = at(39)
		require.Empty(t, broken(r, Mark{At: at(29)}))
		require.Empty(t, broken(r, Mark{At: at(34)}))
		require.Equal(t, []Rule{Late}, broken(r, Mark{At: at(36)}))
		require.Equal(t, []Rule{Late}, broken(r, Mark{At: at(29), MaxLag: 5 * time.Second}))
	})
	t.Run("a repair that waits for its account's return", func(t *testing.T) {
		r := full()
		repairBehindHiding(r, 31, 35.9)
		require.NotContains(t, broken(r), Late)
	})
	t.Run("hiding on a rumour, for a while", func(t *testing.T) {
		r := full()
		rumour(r)
		r.Reads[recordRead].Hidden, r.Reads[searchRead].Missed = "deactivated", true
		require.Empty(t, broken(r))
	})
	t.Run("hiding for longer, only until the next promise", func(t *testing.T) {
		r := full()
		r.Reads[hiddenRead].Call = call(34)
		require.Empty(t, broken(r, Mark{At: at(24)}, Mark{At: at(30), MaxLag: 5 * time.Second}))
		require.Equal(t, []Rule{StillHidden}, broken(r, Mark{At: at(24)}, Mark{At: at(28), MaxLag: 5 * time.Second}))
		require.Equal(t, []Rule{StillHidden}, broken(r, Mark{At: at(26)}))
	})
	t.Run("going back, only across a restore", func(t *testing.T) {
		r := full()
		r.Reads[statusRead].Call, r.Reads[statusRead].Rev = call(25), 110
		require.Equal(t, []Rule{WentBack}, broken(r, Mark{At: at(24)}))
		r.Restarts = []record.Restart{{At: at(25)}}
		require.Empty(t, broken(r, Mark{At: at(24), Restore: true}))
		require.Equal(t, []Rule{WentBack}, broken(r, Mark{At: at(20), Restore: true}))
	})
}

func TestEachConsumerIsTimed(t *testing.T) {
	// The filtered consumer gets repo 0's second commit at 21 s. The other gets it, and the third, at the time given.
	delayed := func(detail string, seconds float64) *record.Record {
		r := full()
		r.Feeds[0].Detail = detail
		for i := 3; i <= 5; i++ {
			r.Feeds[0].Changes[i].At = max(r.Feeds[0].Changes[i].At, at(seconds))
		}
		return r
	}
	require.Empty(t, broken(delayed("heads", 25.9)))
	require.Equal(t, []Rule{FeedLate}, broken(delayed("heads", 26.1)))
	require.Empty(t, broken(delayed("heads", 26.1), Mark{At: at(25)}), "no lag is promised")

	r := delayed("ops", 28)
	r.Feeds[0].Conns[1].At = at(26.9)
	require.Equal(t, []Rule{FeedLate}, broken(r))
	r.Feeds[0].Conns[1].At = at(27.1)
	report := Judge(r, nil)
	require.Empty(t, report.Violations, "it took 2.1 s to move")
	require.Equal(t, 7*time.Second, report.Windows[0].Delays[0].Max)

	r = delayed("heads", 28)
	r.Feeds[0].Changes[0].At, r.Feeds[0].Changes[2].At = at(27), at(27)
	require.NotContains(t, broken(r), FeedLate, "its snapshot came after the commits")
}

func TestARestoreMustStopEveryConsumer(t *testing.T) {
	restore := Mark{At: at(24), Restore: true}
	r := full()
	require.Equal(t, []Rule{NotRefused}, broken(r, restore), "the channel went on")
	r.Restarts = []record.Restart{{At: at(25)}}
	require.Equal(t, []Rule{FeedEnded}, broken(r), "there was no restore")
	r.Restarts[0].Highest = 1
	require.Equal(t, []Rule{WrongChannel}, broken(r, restore), "an id came again")
	r.Restarts[0].Highest = 0

	r.Feeds[0].Conns[1].At = at(25)
	require.Equal(t, []Rule{NotRefused}, broken(r, restore), "the feed went on")
	r.Feeds[0].Conns[0].Error, r.Feeds[0].Conns[1].Fresh = "Restored", true
	require.NotContains(t, broken(r, restore), NotRefused)
	require.Contains(t, broken(r), FeedEnded, "there was no restore")
}

func TestParseMarks(t *testing.T) {
	marks, err := ParseMarks("\n2 - all are down\r\n1.5 5s kill\n3 restore back\n4 away a:1\n")
	require.NoError(t, err)
	require.Equal(t, []Mark{
		{At: 1.5e9, Name: "kill", MaxLag: 5 * time.Second}, {At: 2e9, Name: "all are down"}, {At: 3e9, Name: "back", Restore: true},
		{At: 4e9, Name: "a:1", Note: Away},
	}, marks)
	_, err = ParseMarks("1 soon kill")
	require.ErrorContains(t, err, "line 1")
}
