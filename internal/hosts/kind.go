package hosts

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/syncx"
)

// A relay's takedown holds wherever the account lives. A source that is only a host has no say over an account
// that has left it. Anybody can name a relay as their host for a moment, so a source must prove to be a host.

const (
	// viewPatience is how long a node that has started holds up one account to learn whether a source is a host.
	viewPatience = 5 * time.Second
	// So many of a source's accounts are looked up, this often once they have shown something.
	sampled     = 9
	sampleEvery = time.Hour
)

// Residence is what a DID says of a server.
type Residence uint8

// A host's accounts are residents, and a relay's are strangers.
const (
	Unresolved Residence = iota // the lookup has failed
	Resident                    // it names the server as its host
	Stranger                    // it names another, and is not known ever to have named this one
	Departed                    // it has named the server before
	Unknown                     // it does not exist, which shows nothing
)

// of allows for a did:web's having no log. One that a source lists as inactive is taken to have lived there.
func (r Residence) of(row Listed) Residence {
	if r == Stranger && !row.Active && strings.HasPrefix(row.DID, "did:web:") {
		return Departed
	}
	return r
}

// KnownHost reports whether a source of the stream is only a host. Either the operator says so, or it lists no other
// hosts, its accounts live there, and it answers getRepo itself. A relay can pass the first and the last.
// On a node that has just started, it waits a moment for what was found before.
func (s *Service) KnownHost(source string) bool {
	return slices.Contains(s.cfg.AreHosts, source) || s.mayBeHost(source) && (s.Relay(source).Exports || s.views[source].exports.Load())
}

func (s *Service) mayBeHost(source string) bool {
	v := s.views[source]
	select {
	case <-v.seen:
	default:
		defer time.AfterFunc(viewPatience, v.markSeen).Stop()
		<-v.seen
	}
	state := s.Relay(source)
	return state.ListsNone && !state.ListsOthers && state.Houses
}

// IsHost is KnownHost that asks the source if need be, about an account that it has spoken of.
// A source that cannot show that it is a host counts as a relay.
func (s *Service) IsHost(ctx context.Context, source, did string) bool {
	if !s.KnownHost(source) && s.mayBeHost(source) {
		ctx, cancel := context.WithTimeout(ctx, relayProbe)
		defer cancel()
		if body, err := s.getRepo(ctx, &call{class: Repair}, source, did, 0); err == nil {
			body.Close()
		}
	}
	return s.KnownHost(source)
}

// sampleAccounts keeps Houses up to date. A sample changes nothing if its failed lookups could have turned it.
func (r *relay) sampleAccounts(ctx context.Context) {
	if slices.Contains(r.o.s.cfg.AreHosts, r.name) {
		return
	}
	for wait := firstRelayRetry; !r.get().ListsOthers && syncx.Sleep(ctx, relayPoll/4); {
		if !r.get().ListsNone {
			continue
		}
		if houses, shown := r.sample(ctx); shown {
			r.update(func(s *RelayState) { s.Houses = houses })
			syncx.Sleep(ctx, sampleEvery)
		} else {
			syncx.Sleep(ctx, wait)
			wait = min(2*wait, maxRelayRetry)
		}
	}
}

// sample judges the source by where some accounts from the start of its list live.
func (r *relay) sample(ctx context.Context) (houses, shown bool) {
	s := r.o.s
	page, err := s.listRepos(ctx, r.name, "", Hot)
	if err != nil {
		return false, false
	}
	rows, count := page.Repos, map[Residence]int{}
	rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	lookUp := func(active bool) {
		left := sampled
		for _, row := range rows {
			if row.Active == active && left > 0 {
				left--
				count[s.cfg.Residence(ctx, row.DID, r.name).of(row)]++
			}
		}
	}
	if lookUp(true); count[Resident]+count[Stranger]+count[Unresolved] > 0 {
		houses = count[Resident] > count[Stranger]+count[Unresolved]
		return houses, houses || count[Stranger] >= max(1, count[Resident]+count[Unresolved])
	}
	// Nobody active lives there or is foreign to it, as at a host that all have left. Its former accounts can
	// then speak for it. They never speak against it, since an account that is moving in has yet to name it.
	clear(count) // A relay too lists as active one that has once named it.
	lookUp(false)
	houses = count[Resident]+count[Departed] > count[Stranger]+count[Unresolved]
	return houses, houses
}
