package clickhouse

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// checkNoneAbandoned is for a sink that stops without having made the last commit. It refuses
// a batch that another has left, unless that one shows by a further commit that it is still at work.
func (d *database) checkNoneAbandoned(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*renewEvery)
	defer cancel()
	for seen := uint64(0); ; {
		var stored state
		last, err := d.lastCommit(ctx)
		if err == nil && last.Number > 0 {
			err = json.Unmarshal([]byte(last.State), &stored)
		}
		switch {
		case err != nil && seen == 0:
			return fmt.Errorf("the sink has stopped, and cannot tell whether an earlier one has left a batch half published: %w", err)
		case err != nil:
			return errHalfPublished
		case len(stored.Batches) == 0, stored.Writer != "" && seen > 0 && last.Number > seen:
			return nil
		case stored.Writer == "" || !syncx.Sleep(ctx, renewEvery/10):
			return errHalfPublished
		}
		seen = last.Number
	}
}
