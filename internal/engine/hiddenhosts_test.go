package engine

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestAnOrderAboutAHostIsFinishedWithoutItsCaller(t *testing.T) {
	w := newWorld(t, small(14, 24), quiet)
	w.converge()
	host := w.net.Hosts()[0].URL
	for _, hidden := range []bool{true, false} {
		w.unlead(2)
		caller, hangUp := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- w.node.HideHosts(caller, []string{host}, hidden) }()
		w.eventually(func() error {
			hosts, err := w.node.HiddenHosts(t.Context())
			return unless(err == nil && hosts[host] == hidden, "the first shard lacks the order")
		})
		hangUp()
		require.ErrorIs(t, <-done, context.Canceled)
		if hidden {
			w.start()
		}
		w.node.cluster.Replicas().SetCanLead(true)
		inShard := 0
		for _, repo := range w.repos() {
			if repo.State().Host == 0 {
				w.awaitRepo(repo.DID(), func(info query.RepoInfo) bool { return (info.Status == actor.Blocked) == hidden })
				if w.node.cluster.ShardOf(repo.DID()) == 2 {
					inShard++
				}
			}
		}
		require.Positive(t, inShard)
	}
}
