package hosts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/sweep"
)

// A shard that has lost its repos gets them back from one more listing of every host and relay.

// Relisting is how far that has come among one owner's hosts.
type Relisting struct {
	// Awaited counts the hosts that have yet to be listed, and Example names one, if possible one that fails.
	Awaited int
	Example string
	// Missed are the hosts that are not awaited and have not been listed, though the shard may have had repos of theirs.
	Missed []string
	// Unlistable are the hosts that must be asked about each repo.
	Unlistable []string
	// These count the relays by the state of their lists of repos.
	RelaysRead, RelaysReading int
}

// Relisted reports on the hosts that a shard owns. The first call with a key has them all listed again.
// forgotten says that the shard may itself have lost which of them had repos.
func (s *Service) Relisted(ctx context.Context, shard int, key string, forgotten bool) (Relisting, error) {
	return atOwner(s, confirmed(func(o *owner, ctx context.Context, key string) (Relisting, error) {
		return o.relisted(ctx, key, forgotten)
	}))(ctx, shard, key)
}

func (o *owner) relisted(ctx context.Context, key string, forgotten bool) (r Relisting, _ error) {
	since, ordered := o.relistings.Load(key)
	if !ordered {
		since = time.Now()
		time.Sleep(time.Millisecond) // A listing that begins in the same tick of the clock would not count.
		if _, err := o.force(ctx, ""); err != nil {
			return r, err
		}
		o.relistings.Store(key, since)
	}
	for name, h := range o.hosts() {
		switch coverage, held := h.CoverageSince(since.(time.Time), forgotten); {
		case name == o.s.cfg.Seed || o.s.Banned(name) || coverage == sweep.Covered:
		case coverage == sweep.Awaited:
			if r.Awaited++; r.Example == "" || h.Status().Err != nil {
				r.Example = name
			}
		case o.s.cfg.Chosen: // No listing adds a repo, so each answers for itself.
			r.Unlistable = append(r.Unlistable, name)
		default:
			if coverage == sweep.Unlistable && h.Worth() == sweep.Vouched {
				r.Unlistable = append(r.Unlistable, name)
			}
			if held {
				r.Missed = append(r.Missed, name)
			}
		}
	}
	for _, relay := range o.relays {
		if whole, failing := relay.listed(); whole {
			r.RelaysRead++
		} else if !failing {
			r.RelaysReading++
		}
	}
	return r, nil
}

// Reach is whether a host's repos can be fetched.
type Reach uint8

// The kinds of reach.
const (
	Up   Reach = iota
	Down       // it may come back
	Gone       // or banned
)

// Reaches reports on some of the hosts that a shard owns.
func (s *Service) Reaches(ctx context.Context, shard int, names []string) (map[string]Reach, error) {
	return atOwner(s, (*owner).reaches)(ctx, shard, names)
}

func (o *owner) reaches(ctx context.Context, names []string) (map[string]Reach, error) {
	statuses, err := o.describe(ctx, names)
	reaches, known := map[string]Reach{}, o.hosts()
	for name, status := range statuses {
		coverage := sweep.Awaited
		if h := known[name]; h != nil {
			coverage, _ = h.CoverageSince(time.Now(), true) // Some repo names it.
		}
		if coverage == sweep.Gone || o.s.Banned(name) {
			reaches[name] = Gone
		} else if o.desk.Standing(name).Down || status.Error != "" && coverage != sweep.Unlistable {
			reaches[name] = Down
		}
	}
	return reaches, err
}

// Regain gives an owner back the hosts that it may have lost: those that the relays list, and those that repos name, each
// with whether one of its repos is loaded. It fails unless some relay's list could be read.
func (s *Service) Regain(ctx context.Context, shard int, loaded map[string]bool) error {
	var found []finding
	add := func(host string, t tie) {
		if name, err := Name(host); err == nil && s.cluster.ShardOf(name) == shard && s.cfg.lists() {
			found = append(found, finding{name, t, noShard})
		}
	}
	for host, isLoaded := range loaded {
		if add(host, named); isLoaded {
			add(host, held)
		}
	}
	if s.cfg.Discover && len(s.relays) > 0 {
		var errs []error
		for _, relay := range s.relays {
			pages, err := s.eachHostOf(ctx, relay, false, func(bool) {}, func(host string, _ client.ListedHost) { add(host, relayed) })
			if pages == 0 && IsNoMethod(err) { // It is a host itself.
				add(relay, relayed)
				err = nil
			}
			errs = append(errs, err)
		}
		if !slices.Contains(errs, nil) {
			return fmt.Errorf("no relay lists its hosts: %w", errors.Join(errs...))
		}
	}
	_, err := s.add.Call(ctx, shard, found)
	return err
}
