package settings

import (
	"context"
	"errors"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
)

// evidence is what some nodes know of their mirror's settings. A start cannot rely on the first
// shard, which may have no leader until this node serves.
type evidence struct {
	Scope   scopeEvidence
	Filters []collections.Filter // that it has ever had
}

// CheckStart refuses a node whose settings contradict its mirror's. One that has a refusal already does not wait to be sure of more.
func (s *Service) CheckStart(ctx context.Context, refusal error) error {
	refusal = errors.Join(refusal, s.checkScope(ctx))
	return errors.Join(refusal, s.checkCollections(ctx, refusal != nil))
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
			answered++
		}
	}
	return found, 2*answered > len(peers)
}

// local reads a shard as this node's disk has it, however far behind that is.
func (s *Service) local(shard int) store.View {
	return store.View{Shard: store.Shard(shard), Reader: s.cfg.DB}
}
