package sim

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	indigoid "github.com/bluesky-social/indigo/atproto/identity"
	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/sim/wire"
)

func TestIndigoAcceptsStreamAndExports(t *testing.T) {
	cfg := small()
	cfg.Repos.Active = 40 // with repo 7, whose key is P-256
	cfg.Traffic = []Phase{{Rate: 20000, For: Duration(50 * time.Millisecond)}}
	cfg.Faults = []Fault{{Kind: "big-commit", Share: 0.01}, {Kind: "empty-commit", Count: 3}, {Kind: "create", Count: 3}}
	n := mustStart(t, cfg)
	for i := range n.NumRepos() {
		requireExportIsTruth(t, n.Repo(i))
	}
	stream := subscribe(t, n.RelayURL(), "")
	require.NoError(t, n.Play(t.Context()))

	dir := indigoid.NewCacheDirectory(resolver(n), 1000, time.Hour, time.Hour, time.Hour)
	held, commits, seq := map[string]string{}, 0, int64(0)
	for _, m := range stream.drain(n) {
		require.Greater(t, m.Seq, seq)
		if seq = m.Seq; m.kind != "#commit" {
			continue
		}
		commit, err := verifyCommit(t.Context(), dir, m)
		require.NoError(t, err)
		commits++

		var again bytes.Buffer
		require.NoError(t, commit.MarshalCBOR(&again))
		require.Equal(t, again.Bytes(), m.body, "the encoding is not canonical")

		r, ok := n.Lookup(commit.Repo)
		require.True(t, ok)
		rev, _ := ParseRev(commit.Rev)
		event, ok := r.Commit(rev)
		require.True(t, ok)
		if since, seen := held[commit.Repo]; seen {
			require.Equal(t, since, *commit.Since)
			require.Equal(t, since, event.Since.String())
		}
		held[commit.Repo] = commit.Rev
		require.Len(t, event.Ops, len(commit.Ops))
		for i, op := range commit.Ops {
			require.Equal(t, event.Ops[i].Path+event.Ops[i].Action, op.Path+op.Action)
		}
	}
	require.Equal(t, 1000+3+9, commits)
	for i := range n.NumRepos() {
		requireExportIsTruth(t, n.Repo(i))
	}
}

func TestIdleExportsAreTruth(t *testing.T) {
	cfg := small()
	cfg.Repos.MaxRecords = 5000
	n := mustStart(t, cfg)
	for i := range n.NumRepos() {
		r := n.Repo(i)
		requireExportIsTruth(t, r)
		commit, _ := r.Head()
		require.Equal(t, commit.String(), decode[object](t, get(t, r.url("getLatestCommit")))["cid"])
		require.Nil(t, n.existing(i), "serving a repo should not give it state")

		idle := get(t, r.url("getRepo")).body
		n.account(i)
		require.Equal(t, idle, get(t, r.url("getRepo")).body)
	}
}

func TestRecordsAreCanonicalAndInTheDataModel(t *testing.T) {
	n := mustStart(t, small())
	r := n.Active()[0]
	records, _ := r.Records(r.State().Rev)
	collections := map[string]bool{}
	for record := range records {
		fields, err := atdata.UnmarshalCBOR(record.Bytes)
		require.NoError(t, err)
		require.Equal(t, record.Collection, fields["$type"])
		collections[record.Collection] = true
		switch subject := fields["subject"].(type) {
		case string:
			require.Equal(t, subject, string(record.Subject))
		case object:
			require.Equal(t, subject["uri"], string(record.Subject))
		}
		if text, ok := fields["text"]; ok {
			require.Equal(t, text, string(record.Text))
		}
		var value any
		require.NoError(t, cbor.Unmarshal(record.Bytes, &value))
		again, err := dagCBOR.Marshal(value)
		require.NoError(t, err)
		require.Equal(t, again, record.Bytes)
	}
	require.Len(t, collections, 5)
}

// TestDiffAgreesWithRecords compares Diff with the naive difference of the records, between every two revisions.
func TestDiffAgreesWithRecords(t *testing.T) {
	cfg := small()
	cfg.Repos.ActiveRecords, cfg.Repos.Active = 20, 40
	n := mustStart(t, cfg)
	r := mustInject(t, n, Fault{Kind: "rewrite", Repo: "3", Count: 30})
	mustInject(t, n, Fault{Kind: "rollback", Repo: "3", For: 1})
	awaitUndone(n)
	mustInject(t, n, Fault{Kind: "sync-reset", Repo: "3", Count: 5})
	requireExportIsTruth(t, r)

	base, _ := r.Base()
	states := map[Rev]map[string]string{0: {}, base: trueRecords(t, r, base)}
	for _, e := range r.History(0) {
		states[e.Rev] = trueRecords(t, r, e.Rev)
	}
	for from, before := range states {
		for to, after := range states {
			union := maps.Clone(before)
			maps.Copy(union, after)
			var want []Op
			for _, path := range slices.Sorted(maps.Keys(union)) {
				op := Op{Action: "update", Path: path, CID: wire.Sum([]byte(after[path])), Prev: wire.Sum([]byte(before[path]))}
				switch {
				case before[path] == after[path]:
					continue
				case before[path] == "":
					op.Action, op.Prev = "create", CID{}
				case after[path] == "":
					op.Action, op.CID = "delete", CID{}
				}
				want = append(want, op)
			}
			got, ok := r.Diff(from, to)
			require.True(t, ok)
			require.Equal(t, want, got)
		}
	}
	_, ok := r.Diff(base, base+1)
	require.False(t, ok)
}
