package engine

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// scopePatience bounds a new node's wait for its peers to say what they mirror.
const scopePatience = 3 * time.Second

var (
	errChosenMirror = errors.New("this mirror holds only chosen repos, and without --dids or --chosen it would fetch the whole network: " +
		"give one of those again, or --whole-network to change that (in Go: DIDs, Chosen or WholeNetwork)")
	errUnknownScope = errors.New("this mirror's data does not say whether it holds the whole network or chosen repos: " +
		"start it once with --whole-network, or else with --dids or --chosen (in Go: WholeNetwork, DIDs or Chosen)")
	errMixedScope = errors.New("some of this cluster's nodes are set to mirror chosen repos, and some the whole network: " +
		"give this node the others' setting, or stop them all before you change it")
)

// scopeEvidence is what some nodes know of the repos that their cluster mirrors.
type scopeEvidence struct {
	Chosen, Whole, Unrecorded bool // by their shards
	ToldChosen, ToldWhole     bool // by their settings
}

func (e *scopeEvidence) add(other scopeEvidence) {
	*e = scopeEvidence{e.Chosen || other.Chosen, e.Whole || other.Whole, e.Unrecorded || other.Unrecorded,
		e.ToldChosen || other.ToldChosen, e.ToldWhole || other.ToldWhole}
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

// localScope is what this node's setting and shards say.
func (n *Node) localScope(context.Context, none) (scopeEvidence, error) {
	return n.scopeBy(n.lastHeader), nil
}

// scopeBy reads each shard's header in some way. One that cannot be read says nothing.
func (n *Node) scopeBy(read func(shard int) (store.Header, error)) scopeEvidence {
	found := scopeEvidence{ToldChosen: n.cfg.Chosen, ToldWhole: !n.cfg.Chosen}
	for s := range n.Shards() {
		if header, err := read(s); err == nil {
			found.add(evidenceIn(header))
		}
	}
	return found
}

func (n *Node) storedHeader(s int) (store.Header, error) { return n.local(s).Header() }

// lastHeader is a shard's header as of the end of its log. After a crash the last entries take an election,
// which a start cannot wait for: it may need trust-disk, and so the node's routes.
func (n *Node) lastHeader(s int) (store.Header, error) {
	for batch := range n.cluster.Replicas().Unreplayed(uint16(s)) {
		if header, found := store.Shard(s).HeaderIn(batch); found {
			return header, nil
		}
	}
	return n.storedHeader(s)
}

// checkScope refuses a change of scope that nobody asked for, or that only some of the nodes were asked for.
func (n *Node) checkScope(ctx context.Context) error {
	found, asked := n.scopeBy(n.lastHeader), n.cfg.Chosen || n.cfg.WholeNetwork
	if asked {
		found.add(n.scopeBy(n.storedHeader)) // The log's end may yet be given up, and the setting is then a change.
	}
	switch {
	case asked && (n.cfg.Chosen && found.Whole || n.cfg.WholeNetwork && found.Chosen):
		// Its shards are about to change, so it must know that its peers want that too.
		for !n.askScope(ctx, &found) {
			n.cfg.Logger.Info("waiting for most of the nodes, to change the scope with them")
			if !syncx.Sleep(ctx, time.Second) {
				return ctx.Err()
			}
		}
	case !found.Chosen && !found.Whole:
		n.askScope(ctx, &found)
	default:
		n.keepsScope = true
	}
	switch mixed := found.ToldChosen && found.ToldWhole; {
	case n.cfg.Chosen && mixed && found.Whole, n.cfg.WholeNetwork && mixed && (found.Chosen || !found.Whole):
		return errMixedScope
	case asked:
	case found.Chosen || found.ToldChosen && !found.Whole:
		return errChosenMirror
	case found.ToldChosen:
		return errMixedScope
	case found.Unrecorded && !found.Whole:
		return errUnknownScope
	}
	return nil
}

// scopeHasChanged reports whether the cluster has changed a shard's scope while this node was away.
func (n *Node) scopeHasChanged(s int) bool {
	header, err := n.storedHeader(s)
	return err == nil && n.keepsScope && header.Scope != 0 && (header.Scope == store.ChosenRepos) != n.cfg.Chosen
}

// askScope adds what the peers know, and reports whether most of the nodes have answered.
func (n *Node) askScope(ctx context.Context, found *scopeEvidence) bool {
	ctx, cancel := context.WithTimeout(ctx, scopePatience)
	defer cancel()
	peers, answered := n.calls.scope.CallNodes(ctx, none{}), 0
	for _, peer := range peers {
		if peer.Err == nil {
			found.add(peer.Resp)
			answered++
		}
	}
	return 2*answered > len(peers)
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
