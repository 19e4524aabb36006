package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
)

func TestNoNodeGoesBackToAHandlesFormerAccount(t *testing.T) {
	const name, ann, bob = "name.example.com", "did:web:ann.example.com", "did:web:bob.example.com"
	var named atomic.Value
	var checkers sync.Map
	named.Store(ann)
	w := newWorld(t, small(3, 1), quiet, func(c *Config) {
		c.Register = func(n *Node) {
			checker := handles.NewChecker(handles.Config{TrustFor: time.Hour, Lookup: func(context.Context, string) (string, error) { return named.Load().(string), nil }})
			n.ShareHandles(checker)
			checkers.Store(n, checker)
		}
	})
	resolve := func(w *world) string {
		checker, _ := checkers.Load(w.node)
		did, err := handles.Accounts{Checker: checker.(*handles.Checker), Repo: func(context.Context, string) (query.RepoInfo, error) {
			return query.RepoInfo{Active: true, Loaded: true, Handle: name}, nil
		}}.Resolve(t.Context(), name)
		require.NoError(t, err)
		return did
	}
	nodes := w.trio()
	require.Equal(t, ann, resolve(nodes[0]))
	named.Store(bob)
	require.IsNonDecreasing(t, []string{resolve(nodes[1]), resolve(nodes[2]), resolve(nodes[0])})
}
