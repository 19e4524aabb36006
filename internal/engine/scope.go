package engine

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
)

// scopePatience bounds a new node's wait for its peers to say what they mirror.
const scopePatience = 3 * time.Second

var (
	errChosenMirror = errors.New("this mirror holds only chosen repos, and without --dids or --chosen it would fetch the whole network: " +
		"give one of those again, or --whole-network to change that (in Go: DIDs, Chosen or WholeNetwork)")
	errUnknownScope = errors.New("this mirror's data does not say whether it holds the whole network or chosen repos: " +
		"start it once with --whole-network, or else with --dids or --chosen (in Go: WholeNetwork, DIDs or Chosen)")
)

// scopeEvidence is what some nodes know of the repos that their cluster mirrors.
type scopeEvidence struct{ Chosen, Whole, Unrecorded bool }

func (e *scopeEvidence) add(other scopeEvidence) {
	*e = scopeEvidence{e.Chosen || other.Chosen, e.Whole || other.Whole, e.Unrecorded || other.Unrecorded}
}

// evidenceIn reads a shard's header. Format 1 did not record the scope, but
// only a mirror of the whole network read the directory's export.
func evidenceIn(h store.Header) scopeEvidence {
	switch {
	case h.Scope == store.ChosenRepos:
		return scopeEvidence{Chosen: true}
	case h.Scope == store.WholeNetwork || h.DirectoryRead || h.Directory != "":
		return scopeEvidence{Whole: true}
	}
	return scopeEvidence{Unrecorded: h.Format != 0}
}

// localScope is what this node's setting and shards say. A header that cannot be read says nothing.
func (n *Node) localScope(context.Context, none) (scopeEvidence, error) {
	found := scopeEvidence{Chosen: n.cfg.Chosen}
	for s := range n.Shards() {
		if header, err := n.local(s).Header(); err == nil {
			found.add(evidenceIn(header))
		}
	}
	return found, nil
}

// checkScope refuses to mirror the whole network where that would be a change that nobody asked for.
func (n *Node) checkScope(ctx context.Context) error {
	if n.cfg.Chosen || n.cfg.WholeNetwork {
		return nil
	}
	found, _ := n.localScope(ctx, none{})
	if !found.Chosen && !found.Whole {
		ctx, cancel := context.WithTimeout(ctx, scopePatience)
		defer cancel()
		for _, peer := range n.calls.scope.CallNodes(ctx, none{}) {
			found.add(peer.Resp)
		}
	}
	if found.Chosen {
		return errChosenMirror
	} else if found.Unrecorded && !found.Whole {
		return errUnknownScope
	}
	return nil
}

// describeScope says what this node was told to mirror.
func (n *Node) describeScope() string {
	scope := "the whole network"
	if n.cfg.Chosen {
		scope = "chosen repos"
	}
	if kept := n.localCollections(); len(kept) > 0 {
		scope += " (" + strings.Join(kept, ", ") + ")"
	}
	return scope
}

// chosenCounter returns a way to count a host's repos, or nil in a mirror of the whole network.
func (n *Node) chosenCounter() func(context.Context, string) (int64, error) {
	if !n.cfg.Chosen {
		return nil
	}
	return func(ctx context.Context, host string) (int64, error) {
		p, err := n.Progress(ctx, host)
		return p.Hosts[host].Known, err
	}
}
