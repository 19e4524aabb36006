package clickhouse

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/client"
	"github.com/larkfeed/atmirror/client/internal/sink"
)

// bulkOps in one batch are more than the live stream brings, so another batch is likely to be waiting.
const bulkOps = 20_000

// worker writes one part of the feed. In a bulk load it stages a batch while the last is being published.
// It commits only after that, so a successor still finds at most one of its batches to publish.
type worker struct {
	*session
	publishing errgroup.Group
	// stop is called if publishing fails, since no other batch may come to notice.
	stop func()
}

// write makes one batch of some runs of changes. It stages until ctx ends, and commits and publishes until lasting does.
func (w *worker) write(ctx, lasting context.Context, eachRun func(func([]client.Change) error) error, edit func(*state)) error {
	b, ops := w.newBatch(), 0
	err := eachRun(func(changes []client.Change) error {
		for _, c := range changes {
			ops += len(c.Ops)
		}
		// Emptying a repo reads its published records.
		if slices.ContainsFunc(sink.NetRepos(changes), func(r sink.Repo) bool { return r.Emptied }) {
			if err := w.publishing.Wait(); err != nil {
				return err
			}
		}
		return w.stage(ctx, &b, changes)
	})
	if err = cmp.Or(w.publishing.Wait(), err); err != nil {
		return err
	} else if ops < bulkOps || b.Erases { // An erasure is carried out before it is acked.
		return w.finish(lasting, b, edit)
	} else if err := w.commit(lasting, &b, edit); err != nil {
		return err
	}
	w.publishing.Go(func() (err error) {
		if err = w.publish(lasting, b); err != nil {
			w.stop()
		}
		return err
	})
	return nil
}
