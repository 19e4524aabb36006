package tap

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/handles"
	"github.com/larkfeed/atmirror/internal/query"
)

const (
	checksAtOnce = 256
	// checkPatience is how long a handle without a verdict holds its shard's saved position.
	checkPatience = time.Minute
	// leastCheckPatience is what a hub gives one that has had that time under another.
	leastCheckPatience = 2 * time.Second
)

// newChecker returns the channel's own, so that a backfill's checks and those of reads cannot crowd each other out.
// The hub bounds its lookups, so it has no rate.
func newChecker(cfg handles.Config) *handles.Checker {
	cfg.TrustFor, cfg.Rate = 24*time.Hour, 0
	return handles.NewChecker(cfg)
}

// checkHandles makes a hub's checks until it stops.
func (s *Service) checkHandles(h *hub) {
	for running := make(chan struct{}, checksAtOnce); ; {
		running <- struct{}{}
		c, state := h.queue.nextCheck(h.ctx)
		if c == nil {
			return
		}
		h.done.Go(func() {
			defer func() { <-running }()
			switch verified, err := s.checkHandle(h.ctx, state); {
			case h.ctx.Err() != nil:
				h.queue.locked(func() { h.queue.dueLocked(rechecks, c) }) // for the next hub
			case errors.Is(err, errClaimOver):
				h.queue.abandon(c)
			case err != nil:
				h.queue.recheck(c)
			default:
				h.queue.decide(c, verified)
			}
		})
	}
}

var errClaimOver = errors.New("the account no longer shows this handle")

func (s *Service) checkHandle(ctx context.Context, c uncheckedHandle) (verified bool, _ error) {
	if c.loose { // The hub may be far behind the log, and the account erased.
		asking, cancel := context.WithTimeout(ctx, lookPatience)
		defer cancel()
		if repo, err := s.node.Repo(asking, c.did); err != nil && !errors.Is(err, query.ErrUnknownRepo) {
			return false, err
		} else if !repo.Active || !strings.EqualFold(repo.Handle, c.handle) {
			return false, errClaimOver
		}
	}
	return s.handles.Check(ctx, c.did, c.handle)
}
