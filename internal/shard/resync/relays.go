package resync

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
)

// The steps of a job that ask the relays whether they have taken the account down.

// relayTakedown returns the word of a relay that has itself taken down an account
// that its host shows, if any has. A relay that gives no answer has lifted nothing,
// but nor has it taken down anything that it has not told of.
func (j *Job) relayTakedown(state *actor.State) (standing actor.Claim, failure error) {
	for _, relay := range j.shard.Hosts.Relays() {
		if relay == j.host || !j.shard.HasSay(relay, state) {
			continue
		}
		doubted := state.DoubtsLifting(j.shard.World(), relay)
		ask := j.askRelay
		if state.Loaded() && !state.HasWordOf(relay) {
			ask = j.askBystander
		}
		switch claim, err := ask(relay, state, actor.Repair); {
		case claim.TakenDown():
			return claim, nil
		case err == nil && doubted:
			standing = actor.Claim{Status: state.TakedownStatus(), Relay: relay, Doubted: true}
		case err == nil || !state.HeldBy(relay), errors.Is(err, hosts.ErrNoAnswer) && state.CarriedBy(relay):
		case errors.Is(err, hosts.ErrNoAnswer):
			standing = actor.Claim{Status: state.TakedownStatus(), Relay: relay}
		default:
			failure = err
		}
	}
	return standing, failure
}

// needsVetting reports whether the relays must be heard before the account is shown.
func (j *Job) needsVetting(s *actor.State) bool {
	if j.vetted || s.Served() {
		return false
	}
	return !j.shard.KnowsBans() || len(j.unheardRelays(s)) > 0
}

// KnowsBans reports whether an account may be shown without waiting for the relays' bans.
func (s *Shard) KnowsBans() bool {
	select {
	case <-s.Hosts.BansKnown():
		return true
	default:
		return false
	}
}

func (j *Job) unheardRelays(s *actor.State) []string {
	if !s.Known && s.Probed {
		return nil // There may be no such account.
	}
	return j.shard.UnheardRelays(s)
}

// UnheardRelays returns those that may have taken down, unknown to us, an account that is about to be loaded, by a fetch or by its first commit.
func (s *Shard) UnheardRelays(state *actor.State) (relays []string) {
	if state.Loaded() || state.Takedowns != "" {
		return nil
	}
	for _, relay := range s.Hosts.Relays() {
		if !state.ClearedBy(relay) && relay != state.Host && s.HasSay(relay, state) && !s.Hosts.Relay(relay).Covered() {
			relays = append(relays, relay)
		}
	}
	return relays
}

// RelaysKnowOfDeletion reports whether a relay has had a deletion from the account's host, which may be its last if it has none.
func (s *Shard) RelaysKnowOfDeletion(ctx context.Context, did string, state *actor.State) bool {
	return slices.ContainsFunc(s.Hosts.Relays(), func(relay string) bool {
		if wasLast := state.Host == "" && state.HasLeft(relay); !wasLast && !s.HasSay(relay, state) {
			return false
		}
		status, err := s.Hosts.AskRelay(ctx, relay, did, actor.Repair)
		return err == nil && !status.Active && !status.Redirected && status.Status == actor.Deleted
	})
}

// vet waits for the relays' bans, and asks those whose takedowns have not been read.
// One that fails holds nothing up for long, and is asked again later.
func (j *Job) vet(state *actor.State) func(*actor.Repo) {
	s := j.shard
	var takedowns []actor.Claim
	select {
	case <-s.Hosts.BansKnown():
	case <-j.ctx.Done():
	}
	for _, relay := range j.unheardRelays(state) {
		switch claim, err := j.askRelay(relay, state, j.class); {
		case claim.TakenDown():
			takedowns = append(takedowns, claim)
		case err != nil && claim.Status != actor.Deleted: // A relay that does not know the account will not list it either.
			s.Hosts.AwaitReading(j.ctx, relay)
		}
	}
	return func(r *actor.Repo) {
		j.vetted = j.ctx.Err() == nil
		for _, takedown := range takedowns {
			r.Relayed(s.World(), takedown)
		}
	}
}

// askRelay also notes what Unheard needs.
func (j *Job) askRelay(relay string, state *actor.State, class actor.Class) (actor.Claim, error) {
	return j.askRelayUntil(j.ctx, relay, state, class)
}

// askBystander does not wait for a slow relay that has told of no takedown. It is asked again later.
func (j *Job) askBystander(relay string, state *actor.State, class actor.Class) (actor.Claim, error) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(j.ctx, patience)
	defer cancel()
	return j.askRelayUntil(ctx, relay, state, class)
}

func (j *Job) askRelayUntil(ctx context.Context, relay string, state *actor.State, class actor.Class) (actor.Claim, error) {
	gaps := j.shard.Hosts.Relay(relay).Gaps
	claim, err := j.shard.AskRelay(ctx, relay, j.did, state, class)
	if !Heard(err) {
		j.unheard = append(j.unheard, relay)
	} else if j.asked == nil {
		j.asked = map[string]uint64{relay: gaps}
	} else {
		j.asked[relay] = gaps
	}
	return claim, err
}

// Heard reports whether AskRelay has had all that the relay will ever say.
func Heard(err error) bool {
	return err == nil || errors.Is(err, hosts.ErrNoAnswer) && !errors.Is(err, hosts.ErrNoMethod)
}

// HasSay reports whether a source's word on an account counts. One that is only a host speaks for its own.
func (s *Shard) HasSay(source string, state *actor.State) bool {
	if s.Hosts.KnownHost(source) {
		return source == state.Host
	}
	return !state.HasLeft(source) || !s.Hosts.CallsItselfHost(source)
}

// AskRelay returns a source's word on an account, if it has a say.
func (s *Shard) AskRelay(ctx context.Context, relay, did string, state *actor.State, class actor.Class) (actor.Claim, error) {
	if !s.HasSay(relay, state) {
		return actor.Claim{}, nil
	}
	status, err := s.Hosts.AskRelay(ctx, relay, did, class)
	claim := ClaimOf(status)
	claim.Relay = relay
	return claim, err
}
