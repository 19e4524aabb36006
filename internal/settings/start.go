package settings

import (
	"context"
	"errors"
	"time"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
)

// evidence is what some nodes know of their mirror's settings. A start cannot rely on the first
// shard, which may have no leader until this node serves.
type evidence struct {
	Scope   scopeEvidence
	Filters []collections.Filter // that it has ever had
	// Taking is set while some node may yet carry out its list of exclusions.
	Taking bool `cbor:",omitempty"`
}

// CheckStart refuses a node whose settings contradict its mirror's. One that has a refusal already does not wait to be sure of more.
func (s *Service) CheckStart(ctx context.Context, refusal error) error {
	refusal = errors.Join(refusal, s.checkScope(ctx))
	return errors.Join(refusal, s.checkCollections(ctx, refusal != nil))
}

// tellNewcomer gathers what CheckStart would find on a node that joined now. It gives no lists of collections unless it has them all.
func (s *Service) tellNewcomer(ctx context.Context) evidence {
	found, _ := s.askNodes(ctx)
	ctx, cancel := context.WithTimeout(ctx, time.Second) // The first shard may be waiting for the newcomer.
	defer cancel()
	first, err := s.history.Call(ctx, 0, none{})
	if err != nil {
		return evidence{Scope: found.Scope}
	}
	found.Filters = append(found.Filters, first.Had...)
	return found
}

// checkJoin is CheckStart for an empty node that is no member yet.
func (s *Service) checkJoin(found evidence) error {
	found.Scope.add(s.scopeBy(s.storedHeader))
	refusal := errors.Join(s.judgeScope(found.Scope), s.remove(firstStartFile)) // It founds nothing, even in a founder's place.
	if s.cfg.NamesCollections && len(found.Filters) > 0 && !hasFilter(found.Filters, s.cfg.Collections) {
		refusal = errors.Join(refusal, otherCollections(found.Filters[0], s.cfg.Collections))
	}
	return refusal
}

// askNodes also reports whether most of them have answered.
func (s *Service) askNodes(ctx context.Context) (found evidence, most bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	peers, answered := s.survey.CallNodes(ctx, none{}), 0
	for _, peer := range peers {
		if peer.Err == nil {
			found.Scope.add(peer.Resp.Scope)
			found.Filters = append(found.Filters, peer.Resp.Filters...)
			found.Taking = found.Taking || peer.Resp.Taking
			answered++
		}
	}
	return found, 2*answered > len(peers)
}

// local reads a shard as this node's disk has it, however far behind that is.
func (s *Service) local(shard int) store.View {
	return store.View{Shard: store.Shard(shard), Reader: s.cfg.DB}
}
