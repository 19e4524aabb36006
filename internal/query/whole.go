package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// An answer is whole, or says that it is not. Here is what makes a read fail or wait, and in gaps.go what it may
// go without. See journal/whole-answers.md.

const (
	whyReturning = "the apps are being given its records again"
	returnPoll   = 20 * time.Millisecond
)

var errReturning = fmt.Errorf("%s%.0w", whyReturning, rpc.ErrRetry)

// lost returns an ErrLoading while a shard lacks what it had, unless the operator has accepted that.
func (q *Service) lost(shard int) error {
	if err := q.cluster.CheckWhole(shard); err != nil {
		return fmt.Errorf("%w%.0w", err, ErrLoading)
	}
	return nil
}

// unlessLost keeps a shard from denying a repo that it may have lost.
func (q *Service) unlessLost(shard int, err error) error {
	if errors.Is(err, ErrUnknownRepo) || errors.Is(err, ErrNotLoaded) {
		return cmp.Or(q.lost(shard), err)
	}
	return err
}

// returning reports whether an account is back, and some app is about to get its records. If an app has failed on it, that may take for ever.
func returning(s *actor.State) bool {
	return s.Served() && (s.Skipped != "" || s.Withdraw) && !s.Damaged && !s.Parked() && s.ParkFailures == 0
}

// ShownRepo is Repo for a client, to whom no account is shown before the apps have it, or denied because it was lost.
func (q *Service) ShownRepo(ctx context.Context, did string) (RepoInfo, error) {
	for shard := q.cluster.ShardOf(did); ; {
		info, err := q.Repo(ctx, did)
		if err = q.checkShown(shard, info, err); !errors.Is(err, errReturning) {
			return info, err
		} else if !syncx.Sleep(ctx, returnPoll) {
			return RepoInfo{}, fmt.Errorf("%s: %w", whyReturning, ctx.Err())
		}
	}
}

// checkShown gives a read of a repo the error that a client is to get.
func (q *Service) checkShown(shard int, info RepoInfo, err error) error {
	switch {
	case err != nil:
		return q.unlessLost(shard, err)
	case info.Active && !info.Loaded:
		return q.lost(shard)
	case info.Why == whyReturning:
		return errReturning
	}
	return nil
}
