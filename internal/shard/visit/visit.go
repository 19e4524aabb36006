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

const (
	// A page ends after pageRepos, or after pageDue that are due: progress is told by pages, and a thousand can take minutes.
	pageRepos, pageDue = 1000, 10
	// idlePause follows a page with nothing to do, as most are when a pass is repeated.
	idlePause = 100 * time.Millisecond
)

// Place is a DID up to which no work is left, and the number of repos up to there.
type Place struct {
	After   string
	Scanned uint32
}

// Pass is the work to do.
type Pass struct {
	// From is where an earlier pass had come to, perhaps under another leader.
	From Place
	// Wanted ends the pass early once it is false.
	Wanted func() bool
	// Due picks the repos, and Do works on one. It says why that is still to be done, or returns "".
	Due func(*actor.State) bool
	Do  func(did string) (problem string)
	// Progress hears of a new place about once a second. What it logs follows the work before that place.
	Progress func(Place) error
}

// page is some repos, of which left are still due.
type page struct {
	end  Place
	left atomic.Int32
}

// Run makes one pass. If any repo is left, it says which and why.
func (p Pass) Run(ctx context.Context, view store.View) (problem string, err error) {
	var left atomic.Pointer[string]
	left.Store(new(""))
	var workers errgroup.Group
	workers.SetLimit(8)
	var unfinished []*page
	read, done, told := p.From, p.From, p.From
	progress := rate.Sometimes{Interval: time.Second}
	for more := true; more && err == nil && ctx.Err() == nil && p.Wanted(); {
		var dids []string
		before := read.Scanned
		dids, read, err = p.read(view, read)
		more = read.Scanned-before == pageRepos || len(dids) == pageDue
		this := &page{end: read}
		unfinished = append(unfinished, this)
		for _, did := range dids {
			this.left.Add(1)
			workers.Go(func() error {
				if problem := p.Do(did); problem != "" {
					left.Store(&problem)
				} else {
					this.left.Add(-1)
				}
				return nil
			})
		}
		if more && len(dids) == 0 {
			syncx.Sleep(ctx, idlePause)
		}
		for len(unfinished) > 0 && unfinished[0].left.Load() == 0 {
			done, unfinished = unfinished[0].end, unfinished[1:]
		}
		if more && err == nil && done != told {
			progress.Do(func() { told, err = done, p.Progress(done) })
		}
	}
	err = errors.Join(err, workers.Wait(), ctx.Err())
	return *left.Load(), err
}

// read returns the repos that are due in the page after a place.
func (p Pass) read(view store.View, at Place) (dids []string, end Place, err error) {
	end = at
	err = view.States(at.After, func(did string, s *actor.State) bool {
		if p.Due(s) {
			dids = append(dids, did)
		}
		end = Place{did, end.Scanned + 1}
		return end.Scanned-at.Scanned < pageRepos && len(dids) < pageDue
	})
	return dids, end, err
}
