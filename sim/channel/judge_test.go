package channel

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim"
)

func TestJudgeCatchesWrongEvents(t *testing.T) {
	net, err := sim.Start(t.Context(), sim.Config{Seed: 1, Repos: sim.ReposConfig{Count: 1, MaxRecords: 20}})
	require.NoError(t, err)
	defer net.Close()
	repo := net.Repo(0)
	records, _ := repo.Records(repo.State().Rev)
	var events []string
	for r := range records {
		_, rkey, _ := strings.Cut(string(r.Path), "/")
		text, err := json.Marshal(map[string]any{"record": map[string]any{
			"live": false, "did": repo.DID(), "collection": r.Collection, "rkey": rkey, "action": "create", "cid": r.CID.String(),
			"record": map[string]string{"text": string(r.Text), "subject": string(r.Subject)},
		}})
		require.NoError(t, err)
		events = append(events, string(text))
	}
	passes := func(last ...string) bool {
		j := NewJudge(net)
		for _, e := range append(events[1:len(events):len(events)], last...) {
			j.Take([]byte(e), time.Now())
		}
		_, violations := j.Violations()
		return violations == 0 && j.Converged() == nil
	}
	with := func(old, new string) string { return strings.Replace(events[0], old, new, 1) }
	require.True(t, passes(events[0], events[0]))
	require.False(t, passes(), "lost")
	require.False(t, passes(events[0], with(`"rkey":"`, `"rkey":"x`)), "extra")
	require.False(t, passes(with(`"cid":"`, `"cid":"x`)), "wrong CID")
	require.False(t, passes(with(`"text":"`, `"text":"x`)), "wrong text")
	require.False(t, passes(with(`"live":false`, `"live":true`)), "not a commit")
}

func TestCommitsThatNeverCameCountAsLate(t *testing.T) {
	now := time.Now()
	lags := []Lag{{At: now.Add(-time.Second)}} // of the rate before
	for i := range 99 {
		lags = append(lags, Lag{now, time.Duration(i) * time.Second})
	}
	require.Equal(t, 98.0, *summarize(lags, now, 100).P99)
	require.Nil(t, summarize(lags[:99], now, 100).P99)
}
