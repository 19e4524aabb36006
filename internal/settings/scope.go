package settings

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// These refuse a start.
var (
	ErrChosenMirror = errors.New("this mirror holds only chosen repos, and without --dids or --chosen it would fetch the whole network: " +
		"give one of those again, or --whole-network to change that (in Go: DIDs, Chosen or WholeNetwork)")
	ErrUnknownScope = errors.New("this mirror's data does not say whether it holds the whole network or chosen repos: " +
		"start it once with --whole-network, or else with --dids or --chosen (in Go: WholeNetwork, DIDs or Chosen)")
	ErrMixedScope = errors.New("some of this cluster's nodes are set to mirror chosen repos, and some the whole network: " +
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

// scopeBy reads each shard's header in some way. One that cannot be read says nothing.
func (s *Service) scopeBy(read func(shard int) (store.Header, error)) scopeEvidence {
	found, restored := scopeEvidence{ToldChosen: s.cfg.Chosen, ToldWhole: !s.cfg.Chosen}, s.cfg.RestoredScope()
	for shard := range s.cfg.Cluster.Shards() {
		// One that has witnesses is about to take their scope.
		if header, err := read(shard); err == nil && s.cfg.Cluster.WitnessesFor(shard) == nil {
			header.Scope = cmp.Or(restored, header.Scope)
			found.add(evidenceIn(header))
		}
	}
	return found
}

func (s *Service) storedHeader(shard int) (store.Header, error) { return s.local(shard).Header() }

// lastHeader is a shard's header as of the end of its log. After a crash the last entries take an election,
// which a start cannot wait for: it may need trust-disk, and so the node's routes.
func (s *Service) lastHeader(shard int) (store.Header, error) {
	for batch := range s.cfg.Cluster.Replicas().Unreplayed(uint16(shard)) {
		if header, found := store.Shard(shard).HeaderIn(batch); found {
			return header, nil
		}
	}
	return s.storedHeader(shard)
}

// checkScope refuses a change of scope that nobody asked for, or that only some of the nodes were asked for.
func (s *Service) checkScope(ctx context.Context) error {
	found, asked := s.scopeBy(s.lastHeader), s.cfg.Chosen || s.cfg.WholeNetwork
	if asked {
		found.add(s.scopeBy(s.storedHeader)) // The log's end may yet be given up, and the setting is then a change.
	}
	switch {
	case asked && (s.cfg.Chosen && found.Whole || s.cfg.WholeNetwork && found.Chosen):
		// Its shards are about to change, so it must know that its peers want that too.
		for !s.askScope(ctx, &found) {
			s.cfg.Logger.Info("waiting for most of the nodes, to change the scope with them")
			if !syncx.Sleep(ctx, time.Second) {
				return ctx.Err()
			}
		}
	case !found.Chosen && !found.Whole:
		s.askScope(ctx, &found)
	default:
		s.keepsScope = true
	}
	return s.judgeScope(found)
}

func (s *Service) judgeScope(found scopeEvidence) error {
	asked := s.cfg.Chosen || s.cfg.WholeNetwork
	switch mixed := found.ToldChosen && found.ToldWhole; {
	case s.cfg.Chosen && mixed && found.Whole, s.cfg.WholeNetwork && mixed && (found.Chosen || !found.Whole):
		return ErrMixedScope
	case asked:
	case found.Chosen || found.ToldChosen && !found.Whole:
		return ErrChosenMirror
	case found.ToldChosen:
		return ErrMixedScope
	case found.Unrecorded && !found.Whole:
		return ErrUnknownScope
	}
	return nil
}

// ScopeHasChanged reports whether the cluster has changed a shard's scope while this node was away.
func (s *Service) ScopeHasChanged(shard int) bool {
	header, err := s.storedHeader(shard)
	return err == nil && s.keepsScope && header.Scope != 0 && (header.Scope == store.ChosenRepos) != s.cfg.Chosen
}

// askScope adds what the peers know, and reports whether most of the nodes have answered.
func (s *Service) askScope(ctx context.Context, found *scopeEvidence) bool {
	peers, most := s.askNodes(ctx)
	found.add(peers.Scope)
	return most
}

// DescribeScope says what this node was told to mirror.
func (s *Service) DescribeScope() string {
	scope := "the whole network"
	if s.cfg.Chosen {
		scope = "chosen repos"
	}
	if kept := s.localCollections(); len(kept) > 0 {
		scope += " (" + strings.Join(kept, ", ") + ")"
	}
	return scope
}
