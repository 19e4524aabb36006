package hosts

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// The stream tells only of new records in the signal collection. So each relay's owner also reads its list of the
// repos that have one: at the first start, after each gap, and by the clock, for a loss that nothing has revealed.

const (
	// The rest between two readings is the longer of these.
	signalRest        = 5 * time.Minute
	signalRestPerPage = time.Second
)

// SignalListing is how far a relay's list of the repos with the signal collection has been read.
type SignalListing struct {
	Collection string `cbor:"1,keyasint,omitempty"`
	// Gaps is RelayState.Gaps as of the start of the reading.
	Gaps   uint64 `cbor:"2,keyasint,omitempty"`
	Cursor string `cbor:"3,keyasint,omitempty"`
	Pages  int    `cbor:"4,keyasint,omitempty"`
	// EndedAt is in Unix seconds, and zero until then.
	EndedAt int64 `cbor:"5,keyasint,omitempty"`
	Failing bool  `cbor:"6,keyasint,omitempty"`
}

// CheckSignal refuses a signal collection that is no collection's name.
func CheckSignal(collection string) error {
	if collection != "" && !atp.ValidNSID(collection) {
		return fmt.Errorf("the signal collection %.100q is not one name, like xyz.statusphere.status", collection)
	}
	return nil
}

// listed reports whether the relay has named all the repos that the mirror wants from it since the last gap, or else fails to.
func (r *relay) listed() (whole, failing bool) {
	state, cfg := r.get(), &r.o.s.cfg
	if at := state.Signal; cfg.Signal != "" {
		return at.Collection == cfg.Signal && at.EndedAt != 0 && at.Gaps == state.Gaps, at.Failing
	}
	return state.read() || !cfg.Discover, state.Failing
}

// followSignal keeps tracking the repos that the relay lists under the signal collection.
func (r *relay) followSignal(ctx context.Context) {
	s, retries := r.o.s, syncx.Doubling(firstRetry, maxRelayRetry)
	for s.cfg.Signal != "" && ctx.Err() == nil {
		at := r.get().Signal
		if other := at.Collection != s.cfg.Signal; other || at.EndedAt != 0 {
			if !other {
				r.restAfter(ctx, at)
			}
			at = SignalListing{Collection: s.cfg.Signal, Gaps: r.get().Gaps}
		}
		if err := r.readSignalled(ctx, at); err == nil {
			retries.Reset()
		} else if ctx.Err() == nil {
			r.update(func(state *RelayState) { state.Signal.Failing = true })
			s.log.Warn("cannot list the relay's repos by collection; will keep trying, and meanwhile find only those that write to it",
				"relay", r.name, "collection", at.Collection, "err", err)
			syncx.Sleep(ctx, retries.NextBackOff())
		}
	}
}

// restAfter returns when the next reading is due.
func (r *relay) restAfter(ctx context.Context, last SignalListing) {
	rest := max(signalRest, time.Duration(last.Pages)*signalRestPerPage)
	resting, cancel := context.WithTimeout(ctx, rest-max(0, time.Since(time.Unix(last.EndedAt, 0))))
	defer cancel()
	for r.get().Gaps == last.Gaps {
		if !r.gap.Wait(resting) {
			return
		}
	}
	syncx.Sleep(ctx, gapDelay)
}

// readSignalled tracks the repos in the rest of the list.
func (r *relay) readSignalled(ctx context.Context, at SignalListing) error {
	s := r.o.s
	// A record that is made between a page and the start of the stream would be in neither.
	if err := s.cfg.Relayed(ctx, r.name, nil, false, 0); err != nil {
		return err
	}
	for seen := map[string]bool{"": true, at.Cursor: true}; at.EndedAt == 0; seen[at.Cursor] = true {
		page, err := s.ListByCollection(ctx, r.name, at.Collection, at.Cursor)
		dids, next := make([]string, len(page.Repos)), page.Cursor
		for i, row := range page.Repos {
			dids[i] = row.DID
		}
		if client.HasStatus(err, http.StatusBadRequest) {
			r.update(func(state *RelayState) { state.Signal = SignalListing{} }) // It may no longer know the cursor.
		}
		if err == nil {
			err = s.cfg.Signalled(ctx, dids)
		}
		if err != nil {
			return err
		}
		if at.Cursor, at.Pages, at.Failing = next, at.Pages+1, false; seen[next] || at.Pages >= sweep.MaxPages {
			at.EndedAt = time.Now().Unix()
		}
		r.update(func(state *RelayState) { state.Signal = at })
	}
	return nil
}
