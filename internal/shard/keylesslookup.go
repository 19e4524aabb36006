package shard

import (
	"context"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// overtakenPoll is how often a lookup that has not been sent checks whether the export has brought the key.
const overtakenPoll = 20 * time.Millisecond

// lookAhead resolves a DID that waits for the export. Nothing depends on such a lookup, so nothing is
// written before its answer, and one that is lost or overtaken is not made up for.
func (l *Leader) lookAhead(did string) (failed bool, err error) {
	keyless := func(r *repo) bool { return r.Class == actor.Keyless && !r.LookingUp }
	needed, err := l.awaitBudget(l.ctx, did, false, keyless)
	if err != nil || !needed {
		return false, err
	}
	l.env.lookups.unsent.Add(1)
	unsent, sent := context.WithCancel(l.ctx)
	defer sent()
	context.AfterFunc(unsent, func() { l.env.lookups.unsent.Add(-1) })

	var before actor.Repo
	if _, err := l.call(did, func(r *repo) { before, needed = r.Repo, keyless(r) }); err != nil || !needed {
		return false, err
	}
	// An answer must not pass for that of a lookup which was asked for after it began.
	unchanged := func(r *repo) bool { return keyless(r) && r.Lookups == before.Lookups }

	var watching sync.WaitGroup
	ctx, callOff := context.WithCancel(l.ctx)
	defer callOff()
	watching.Go(func() {
		for syncx.Sleep(unsent, overtakenPoll) {
			_, _ = l.call(did, func(r *repo) { // It fails only once the lead is over.
				if !unchanged(r) {
					callOff()
				}
			})
		}
	})
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { sent() }}
	answer, failure := l.resolveAndPay(httptrace.WithClientTrace(ctx, trace), &before, false)
	sent()
	watching.Wait()

	_, err = l.call(did, func(r *repo) {
		if !unchanged(r) || ctx.Err() != nil {
			return
		}
		asked := r.BeginLookup()
		if r.EndLookup(false); failure == nil {
			failure = r.Resolved(l.world(), asked, answer)
		}
		if failed = failure != nil; failed {
			r.LookupFailed(l.world(), failure)
		}
	})
	return failed, err
}
