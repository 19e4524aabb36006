// Package sink is what the sinks share: following the feed with several workers, trying again,
// and deciding what a refusal or a run of changes means. How a batch commits is left to each database.
package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	firstRetry   = 100 * time.Millisecond
	slowestRetry = 5 * time.Second
	maxWorkers   = 256

	// standbyPoll is how often a second sink looks whether the first has gone.
	standbyPoll = time.Second
)

// Follower is the feed's side of a sink.
type Follower struct {
	Nodes   []string
	Feed    client.Feed
	Workers int          // defaults to 1
	Logger  *slog.Logger // defaults to [slog.Default]
	Limits  Limits
	// HowToEmpty tells a person how to make the database new.
	HowToEmpty string
	// CommitIdle has a batch committed also if its cursor has not moved, for its [Age].
	CommitIdle bool
	// Arrived, if set, is called as changes arrive, ahead of their batch. It must not block.
	Arrived func()
}

type passing struct{ error }

func (p passing) Unwrap() error { return p.error }

// Passing marks a fault that another try may cure.
func Passing(err error) error { return passing{err} }

// Run fills in the defaults, and calls try with each node in turn for as long as its errors are [Passing].
// It returns nil once ctx ends.
func (f *Follower) Run(ctx context.Context, try func(node string) (committed bool, err error)) error {
	if len(f.Nodes) == 0 || f.Feed.Name == "" {
		return errors.New("a sink needs Nodes, and a Feed with a Name")
	}
	if f.Workers = cmp.Or(f.Workers, 1); f.Workers < 1 || f.Workers > maxWorkers || f.Feed.Parts != 0 {
		return fmt.Errorf("a sink has from 1 to %d workers, and divides the feed among them itself", maxWorkers)
	}
	f.Logger = cmp.Or(f.Logger, slog.Default())
	for turn, waits := 0, syncx.Doubling(firstRetry, slowestRetry); ; turn++ {
		committed, err := try(f.Nodes[turn%len(f.Nodes)])
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The error is only that of being stopped.
		}
		if _, ok := errors.AsType[passing](err); !ok {
			return err
		}
		if committed {
			waits.Reset()
		}
		wait := waits.NextBackOff()
		f.Logger.Warn("the sink will try again", "in", wait, "err", err)
		if !syncx.Sleep(ctx, wait) {
			return nil
		}
	}
}

// StandBy waits until take has got the database for this sink.
func (f *Follower) StandBy(ctx context.Context, take func() (bool, error)) error {
	for said := false; ; said = true {
		if taken, err := take(); taken || err != nil {
			return err
		}
		if !said {
			f.Logger.Warn("another sink is writing this feed into this database, so this one stands by", "consumer", f.Feed.Name)
		}
		if !syncx.Sleep(ctx, standbyPoll) {
			return ctx.Err()
		}
	}
}

// WithGrace returns a context that ends some time after ctx.
func WithGrace(ctx context.Context, grace time.Duration) (context.Context, func()) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		syncx.Sleep(lasting, grace)
		cancel()
	})
	return lasting, func() { stop(); cancel() }
}

// placeLost are the refusals after which the stored cursor is of no use.
var placeLost = []string{"InvalidCursor", "Restored", "CursorLapsed", "UnknownConsumer"}

// feedError classifies an error of the client.
func (f *Follower) feedError(node string, err error) error {
	if refusal, refused := errors.AsType[*client.Refusal](err); refused && slices.Contains(placeLost, refusal.Name) {
		return fmt.Errorf("%w. This database cannot go on exactly: to start again, drop the consumer, %s", err, f.HowToEmpty)
	} else if refused && refusal.Name != "TakenOver" || err == nil { // The database settles which of two sinks goes on.
		return err
	}
	return passing{fmt.Errorf("node %s: %w", node, err)}
}
