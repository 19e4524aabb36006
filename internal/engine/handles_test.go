package engine

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
	"github.com/larkfeed/atmirror/internal/testenv"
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

// sharedHandle returns a world in which each lookup of a handle names another account, and a way to ask a node for it.
func sharedHandle(t *testing.T) (*world, func(*world) string) {
	var lookups atomic.Int32
	var checkers sync.Map
	w := newWorld(t, small(3, 1), quiet, func(c *Config) {
		c.Shards = 1
		c.Register = func(n *Node) {
			checker := handles.NewChecker(handles.Config{TrustFor: time.Hour, Lookup: func(context.Context, string) (string, error) {
				return fmt.Sprintf("did:web:a%d.example.com", lookups.Add(1)), nil
			}})
			n.ShareHandles(checker)
			checkers.Store(n, checker)
		}
	})
	return w, func(w *world) string {
		checker, _ := checkers.Load(w.node)
		did, err := checker.(*handles.Checker).Ask(t.Context(), handles.Question{Handle: "name.example.com", Expected: "*"})
		require.NoError(t, err)
		return did
	}
}

func TestReadsOfAHandleWithoutAnOwnerShareTheirLookups(t *testing.T) {
	w, ask := sharedHandle(t)
	w.unlead(0)
	require.Eventually(t, func() bool { return !w.node.cluster.Led(0) }, testenv.Patience, 10*time.Millisecond)
	answers, began := map[string]bool{}, time.Now()
	for range 100 {
		answers[ask(w)] = true
	}
	require.LessOrEqual(t, len(answers), 1+int(time.Since(began)/standInFor))
}

func TestANodeThatHasJustStartedAsksAHandlesOwner(t *testing.T) {
	w, ask := sharedHandle(t)
	nodes := w.trio()
	answers := []string{ask(w)}
	for i, node := range nodes {
		node.start()
		answers = append(answers, ask(node), ask(nodes[(i+1)%3]))
	}
	require.IsNonDecreasing(t, answers)
}
