package shard

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
)

// owedAtOnce is how many repos a Refill watches.
const owedAtOnce = 4096

// Refill goes through a recovered shard's repos once, after the hosts have been listed. It is past a repo when it has seen
// that one owe nothing, or keep failing while its host is up, or belong to a host that is gone.
type Refill struct {
	l       *Leader
	after   string // the last DID that it has come to
	scanned bool
	owed    map[string]actor.Time // since when each has been watched with its host up

	// Missed counts the repos that it is past though they owe something. Example names one.
	Missed  int
	Example string
}

// BeginRefill returns once the shard has its place in the streams, so that it misses nothing that a later listing lacks.
func (l *Leader) BeginRefill() *Refill {
	select {
	case <-l.placed:
	case <-l.ctx.Done():
	}
	return &Refill{l: l, owed: map[string]actor.Time{}}
}

// Question has a host asked about each repo that is loaded from it.
func (f *Refill) Question(ctx context.Context, host string) error {
	return f.l.eachOfHost(ctx, host, func(uint32) bool { return true }, func(r *repo) { r.ListingUnreliable() })
}

// Advance returns nil once it is past the last repo, and otherwise says what it waits for.
func (f *Refill) Advance(ctx context.Context, reachOf func(names []string) (map[string]hosts.Reach, error)) error {
	if err := f.l.log.Settle(ctx); err != nil {
		return err
	}
	for {
		if err := f.scan(); err != nil {
			return err
		}
		watched := len(f.owed)
		example, err := f.drop(reachOf)
		switch {
		case err != nil || f.scanned && len(f.owed) == 0:
			return err
		case f.scanned || 2*len(f.owed) > watched:
			return fmt.Errorf("at least %d repos have yet to be fetched, such as %s", len(f.owed), example)
		}
	}
}

func (f *Refill) scan() error {
	if f.scanned || len(f.owed) == owedAtOnce {
		return nil
	}
	w := f.l.world()
	err := f.l.view.States(f.after, func(did string, s *actor.State) bool {
		if f.after = did; s.Owed(w) {
			f.owed[did] = w.Now
		}
		return len(f.owed) < owedAtOnce
	})
	f.scanned = err == nil && len(f.owed) < owedAtOnce
	return err
}

// drop stops watching the repos that it can, and describes one of the rest.
func (f *Refill) drop(reachOf func([]string) (map[string]hosts.Reach, error)) (example string, err error) {
	w, byHost := f.l.world(), map[string][]*actor.Repo{}
	for did := range f.owed {
		r := &actor.Repo{DID: did}
		if r.State, err = f.l.state(did); err != nil {
			return "", err
		} else if r.Owed(w) {
			byHost[r.Host] = append(byHost[r.Host], r)
		} else {
			delete(f.owed, did)
		}
	}
	reaches, err := reachOf(slices.Collect(maps.Keys(byHost)))
	if err != nil {
		return "", err
	}
	for host, repos := range byHost {
		for _, r := range repos {
			if reaches[host] == hosts.Down {
				f.owed[r.DID] = w.Now
			}
			if reaches[host] == hosts.Gone || r.KeepsFailing(w, f.owed[r.DID]) {
				delete(f.owed, r.DID)
				f.Missed, f.Example = f.Missed+1, r.DID
			} else {
				example = r.DID + " " + host
			}
		}
	}
	return example, nil
}
