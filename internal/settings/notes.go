package settings

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/orders"
	"github.com/larkfeed/atmirror/internal/version"
)

// IsOn asks the first shard.
func (s *Service) IsOn(ctx context.Context, f orders.Flag) (bool, error) {
	known, err := s.Known(ctx, f.Orders())
	return known.IsOn(f), err
}

// TurnOn gives the flag a new place even if it is on, since some shard may have lost its opposite.
func (s *Service) TurnOn(ctx context.Context, f orders.Flag) error {
	if err := s.Gather(ctx); err != nil {
		return err
	}
	known, err := s.Known(ctx, f.Orders())
	if err != nil {
		return err
	}
	return s.Merge(ctx, []orders.Order{orders.Give(known[f.Off.Key()], f.On, time.Now())})
}

// NoteLostTracks has a mirror of chosen repos mark its answers.
func (s *Service) NoteLostTracks(ctx context.Context) error {
	if !s.cfg.Chosen {
		return nil
	}
	s.cfg.Logger.Warn("the mirror may have lost tracks, so answers carry the reason `loss`: track again what is missing, and then run `atmirror cluster recover --all-tracked`")
	return s.TurnOn(ctx, orders.LostTracks)
}

// NoteSchedule is called by the node that keeps it.
func (s *Service) NoteSchedule(ctx context.Context) error {
	if on, err := s.IsOn(ctx, orders.Scheduled); on || err != nil || s.cfg.Cluster.ActiveVersion() < version.Seventh {
		return err
	}
	return s.TurnOn(ctx, orders.Scheduled)
}

// OthersFolder is for a node that has no schedule. It returns the folder in which others keep the orders, or "".
func (s *Service) OthersFolder(ctx context.Context) (string, error) {
	here := orders.Set{}
	for shard := range s.cfg.Cluster.Shards() {
		known, _ := s.local(shard).KnownOrders(orders.Scheduled.Orders()) // A row that cannot be read says nothing.
		here.Add(known)
	}
	if !here.IsOn(orders.Scheduled) {
		return "", nil
	}
	asking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var silence error
	for _, node := range s.folder.CallNodes(asking, none{}) {
		if silence = errors.Join(silence, node.Err); node.Resp != "" {
			return node.Resp, nil
		}
	}
	if silence != nil {
		return "", fmt.Errorf("this node has no --backup-to, and one that may have it does not answer: %w", silence)
	}
	return "", s.TurnOn(ctx, orders.Scheduled.Opposite())
}
