// Package visit goes through all of a shard's repos, for work that each of them needs once.
package visit

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// MaxWait bounds the wait between passes over a shard in which some repo is left.
const MaxWait = time.Minute

// idlePause follows a page with nothing to do. A new leader meets such pages for as far as the last had come.
const idlePause = 100 * time.Millisecond

// Pass is the work to do.
type Pass struct {
	// Wanted ends the pass early once it is false.
	Wanted func() bool
	// Due picks the repos, and Do works on one. It says why that is still to be done, or returns "".
	Due func(*actor.State) bool
	Do  func(did string) (problem string)
	// Progress hears, about once a second, how many repos have been come to.
	Progress func(scanned uint32) error
}

// Run makes one pass. If any repo is left, it says which and why.
func (p Pass) Run(ctx context.Context, view store.View) (problem string, err error) {
	var left atomic.Pointer[string]
	left.Store(new(""))
	var workers errgroup.Group
	workers.SetLimit(8)
	var scanned uint32
	progress := rate.Sometimes{Interval: time.Second}
	for after, more := "", true; more && err == nil && ctx.Err() == nil && p.Wanted(); {
		var dids []string
		seen := 0
		more = false
		err = view.States(after, func(did string, s *actor.State) bool {
			if p.Due(s) {
				dids = append(dids, did)
			}
			seen++
			after, more = did, seen == 1000
			return !more
		})
		for _, did := range dids {
			workers.Go(func() error {
				if problem := p.Do(did); problem != "" {
					left.Store(&problem)
				}
				return nil
			})
		}
		if more && len(dids) == 0 {
			syncx.Sleep(ctx, idlePause)
		}
		if scanned += uint32(seen); more && err == nil {
			progress.Do(func() { err = p.Progress(scanned) })
		}
	}
	err = errors.Join(err, workers.Wait(), ctx.Err())
	return *left.Load(), err
}
