package query

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// chosenVersion is the version of an app that reads go to. It is chosen again
// after ChosenFor, since a newer one may be complete by then, or this one stopped.
type chosenVersion struct {
	ref AppRef
	at  time.Time
	// best is set if it is live, and this node has no newer one. Only a leader with an
	// older program can end that, which is rare, so while reads keep coming none waits for the next choice.
	best bool
}

// ChosenFor is how long reads may go to a version after a newer one is complete.
const ChosenFor = time.Second

// app picks the newest version that this node has and every shard has completed.
func (r *Reader) app(ctx context.Context) (AppRef, error) {
	var own []AppRef
	for _, c := range r.q.cfg.Apps {
		if c.Name == r.name {
			own = append(own, c)
		}
	}
	if len(own) == 0 {
		return AppRef{}, fmt.Errorf("%w app %q: this program does not have it", ErrInvalid, r.name)
	} else if len(own) == 1 {
		return own[0], nil // Each shard says if it is loading.
	}
	stored, _ := r.q.versions.Load(r.name)
	last, known := stored.(chosenVersion)
	if known && time.Since(last.at) < ChosenFor {
		return last.ref, nil
	} else if !last.best {
		return r.choose(ctx, own)
	} else if time.Since(last.at) > 2*ChosenFor {
		ctx, cancel := context.WithTimeout(ctx, stoppedPatience)
		defer cancel()
		if ref, err := r.choose(ctx, own); err == nil {
			return ref, nil
		}
	}
	if r.q.versions.CompareAndSwap(r.name, last, chosenVersion{last.ref, time.Now(), true}) {
		r.q.rankings.keepers.Go(func() { // They end with the service.
			ctx, cancel := context.WithTimeout(r.q.rankings.ctx, stoppedAfter)
			defer cancel()
			_, _ = r.choose(ctx, own) // Without an answer, the choice stands.
		})
	}
	return last.ref, nil
}

// choose first asks only the shards that have a leader, since one that has stopped must not hold up the reads of others.
func (r *Reader) choose(ctx context.Context, own []AppRef) (AppRef, error) {
	all := slices.Collect(r.q.allShards)
	if led := slices.DeleteFunc(slices.Clone(all), func(s int) bool { return !r.q.gate.led(s) }); len(led) > 0 && len(led) < len(all) {
		if ref, err := r.chooseBy(ctx, led, own); err == nil {
			return ref, nil
		}
	}
	if err := r.q.gate.await(ctx, r.q.allShards); err != nil {
		return AppRef{}, err
	}
	return r.chooseBy(ctx, nil, own)
}

// chooseBy asks some shards, or with none all.
func (r *Reader) chooseBy(ctx context.Context, some []int, own []AppRef) (AppRef, error) {
	asked := r.q.allShards
	if some != nil {
		asked = slices.Values(some)
	}
	shards, err := watched(ctx, r.q.gate, asked, func(ctx context.Context) ([][]appStatus, error) {
		if some != nil {
			return r.q.calls.apps.CallSome(ctx, some, none{})
		}
		return r.q.calls.apps.CallAll(ctx, none{})
	})
	if err != nil {
		return AppRef{}, err
	}
	for _, v := range slices.Backward(versionsIn(shards)) {
		// A version's promotion is the only word that it is complete in a shard that was not asked.
		complete := !v.Loading && (v.building == 0 || some == nil)
		if ref := (AppRef{Name: v.Name, Version: v.Version}); complete && slices.Contains(own, ref) {
			newest := !slices.ContainsFunc(own, func(other AppRef) bool { return other.Version > ref.Version })
			r.q.versions.Store(r.name, chosenVersion{ref, time.Now(), v.Live && newest})
			return ref, nil
		}
	}
	return AppRef{}, ErrLoading
}
