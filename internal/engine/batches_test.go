package engine

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/version"
)

// requireAlone compares an item of a batch with what a call for it alone gives.
func requireAlone[T any](t *testing.T, got query.Result[T], want T, err error) {
	t.Helper()
	if err == nil {
		require.Equal(t, query.Result[T]{Value: want}, got)
		return
	}
	require.EqualError(t, got.Err, err.Error())
	for _, answer := range []error{query.ErrUnknownRepo, query.ErrInactive, query.ErrNotLoaded} {
		require.Equal(t, errors.Is(err, answer), errors.Is(got.Err, answer), "%v", err)
	}
}

// With four nodes, each lacks some shards.
func TestBatchesAgreeWithSingleReadsBeforeAndAfterAnUpgrade(t *testing.T) {
	const likes = "app.bsky.feed.like"
	upTo := func(newest int) func(*Config) {
		return func(c *Config) { c.Versions = version.Range{Oldest: version.Oldest, Newest: newest} }
	}
	var checkers sync.Map
	w := newWorld(t, small(62, 30), quiet, upTo(version.Seventh), func(c *Config) {
		c.Shards, c.Register = 8, func(n *Node) {
			checker := handles.NewChecker(handles.Config{TrustFor: time.Hour, Lookup: func(_ context.Context, handle string) (string, error) {
				return "did:plc:" + strings.TrimSuffix(handle, ".example.com"), nil
			}})
			n.ShareHandles(checker)
			checkers.Store(n, checker)
		}
	})
	nodes, ctx := w.grow(4), t.Context()
	w.converge()
	dids := []string{"did:plc:" + strings.Repeat("a", 24)}
	for _, repo := range w.repos() {
		dids = append(dids, repo.DID())
	}
	require.NoError(t, errors.Join(w.node.Hide(ctx, dids[1:6]), w.node.Erase(ctx, dids[6:9])))

	compare := func(n *Node) {
		reader := n.Reader("ledger")
		var lists []query.RecordList
		var refs []query.RecordRef
		var prefixes []query.Key
		var claims []string
		for i, did := range dids {
			lists = append(lists, query.RecordList{DID: did, Collection: likes, Limit: 1 + i, Reverse: i%2 == 0})
			prefixes = append(prefixes, query.Key{DID: []string{"", did}[i%2], Key: []byte(did + " ")})
			claims = append(claims, strings.TrimPrefix(dids[i&^1], "did:plc:")+".example.com")
		}
		pages, err := reader.RecordLists(ctx, lists)
		require.NoError(t, err)
		for i, l := range lists {
			entries, err := reader.ListRecords(ctx, l.DID, likes, "", l.Limit+1, l.Reverse)
			requireAlone(t, pages[i], query.RecordPage{Entries: entries[:min(l.Limit, len(entries))], More: len(entries) > l.Limit}, err)
			refs = append(refs, query.RecordRef{DID: l.DID, Path: append(entries, atp.Entry{Path: likes + "/none"})[0].Path})
		}
		records, recordsErr := reader.GetRecords(ctx, refs)
		repos, reposErr := reader.Repos(ctx, dids)
		scans, scansErr := reader.ScanEach(ctx, prefixes, query.Range{Limit: 7})
		require.NoError(t, errors.Join(recordsErr, reposErr, scansErr))
		checker, _ := checkers.Load(n)
		verdicts := checker.(*handles.Checker).CheckMany(ctx, dids, claims)
		for i, did := range dids {
			record, err := n.Record(ctx, refs[i])
			requireAlone(t, records[i], record, err)
			repo, err := reader.Repo(ctx, did)
			require.Equal(t, fmt.Sprint(repo.DID, repo.Rev, repo.Active, repo.Handle, err), fmt.Sprint(repos[i].Value.DID, repos[i].Value.Rev, repos[i].Value.Active, repos[i].Value.Handle, repos[i].Err))
			entries, next, err := reader.ScanMany(ctx, prefixes[i:i+1], query.Range{Limit: 7})
			require.NoError(t, err)
			if len(entries) == 0 && scans[i].Next != nil { // It has stopped among the entries of a hidden account.
				_, scans[i].Next, err = reader.ScanMany(ctx, prefixes[i:i+1], query.Range{After: scans[i].Next})
				require.NoError(t, err)
			}
			require.Equal(t, query.IndexPage{Entries: entries, Next: next}, scans[i])
			require.Contains(t, []handles.Verdict{[]handles.Verdict{handles.Verified, handles.Invalid}[i%2], handles.Unchecked}, verdicts[i])
		}
		require.Contains(t, verdicts, handles.Verified)
		require.ErrorIs(t, records[1].Err, query.ErrInactive)
		require.ErrorIs(t, records[6].Err, query.ErrInactive)
	}
	requireCalls := func(n *Node, want int64) {
		usages := maps.Collect(n.cluster.Calls().Usages())
		for _, name := range []string{"repo.infos", "repo.getRecords", "repo.recordLists", "app.scanEach", "handles.askMany"} {
			require.Equal(t, want, min(usages[name].Calls.Load(), 1), name)
		}
	}
	for _, node := range nodes[1:] {
		node.start(upTo(version.Newest))
	}
	w.awaitBalance()
	compare(nodes[1].node)
	requireCalls(nodes[1].node, 0)

	w.start(upTo(version.Newest))
	w.eventually(func() error {
		_, err := w.node.cluster.RaiseVersion(ctx)
		return err
	})
	for _, node := range nodes {
		w.eventually(func() error { return unless(node.node.cluster.ActiveVersion() == version.Newest, "not raised") })
		compare(node.node)
		requireCalls(node.node, 1)
	}
}
