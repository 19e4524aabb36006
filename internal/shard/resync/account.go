package resync

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
)

// The steps of a job that ask about the account. What each answer may do is the actor's business.

// ClaimOf puts an answer in the actor's terms.
func ClaimOf(s hosts.RepoStatus) actor.Claim {
	if s.Missing {
		s.Status = actor.Deleted
	}
	return actor.Claim{Active: s.Active, Status: s.Status, Rev: s.Rev, Head: s.Head, Redirected: s.Redirected}
}

// check asks the host for the account's status.
func (j *Job) check(state *actor.State) func(*actor.Repo) {
	var epoch uint64
	if err := j.shard.Call(j.did, func(r *actor.Repo) { epoch, *state = r.Epoch, r.State }); err != nil || state.Host != j.host {
		return func(*actor.Repo) {}
	}
	claim, by, err := j.askHost(state)
	return j.verdict(state, epoch, claim, by, err)
}

func replyOf(s hosts.RepoStatus, err error) actor.Reply {
	return actor.Reply{Claim: ClaimOf(s), Err: err, Silent: errors.Is(err, hosts.ErrNoAnswer), Evasive: hosts.IsEvasion(err)}
}

func (j *Job) askHost(state *actor.State) (actor.Claim, actor.Party, error) {
	if state.NeedsOnlyConfirming() {
		if status, byExport, answered := j.turn.StillActive(j.ctx, j.did, state.Rev); answered && byExport {
			return ClaimOf(status), actor.ByExport, nil
		} else if answered {
			return ClaimOf(status), actor.ByHost, nil
		}
	}
	status := replyOf(j.turn.Status(j.ctx, j.did, state.Claimed))
	if state.NeedsHead(status) {
		status = replyOf(j.turn.Status(j.ctx, j.did, true))
	}
	if w := j.shard.World(); state.NeedsExportsWord(w, status) {
		export := replyOf(j.turn.Exports(j.ctx, j.did, state.Rev))
		export.Rev, export.Head = status.Rev, cmp.Or(status.Head, export.Head)
		if claim, news := state.Disowned(w, status, export); news && j.answersForOthers(state, status.Redirected) {
			return claim, actor.ByOmission, nil
		} else if state.ExportDecides(w, status, export) {
			return export.Claim, actor.ByExport, export.Err
		}
	}
	if status.Silent {
		return state.Hearsay(status.Claim), actor.ByHearsay, nil
	}
	return status.Claim, actor.ByHost, status.Err
}

// answersForOthers reports whether a host that evades every question about an account does so only for those
// that it no longer has. If it has no other, its listing's word is taken. passedOn says that it redirects the
// questions. The other server must then have the host's other accounts.
func (j *Job) answersForOthers(state *actor.State, passedOn bool) bool {
	chosen := j.shard.World().Chosen
	others, err := j.turn.ServesOthers(j.ctx, j.did, chosen && !state.Omitted())
	if hosts.IsNoMethod(err) {
		return !passedOn && j.servesNeighbour()
	}
	sound := others.Served && (passedOn || !others.Redirected) || others.None && !passedOn && !others.Redirected
	return err == nil && sound && (state.Omitted() || chosen && others.Whole)
}

// servesNeighbour stands in for ServesOthers at a host that has no listing.
func (j *Job) servesNeighbour() bool {
	did := j.shard.Neighbour(j.host, j.did)
	if did == "" {
		return false
	}
	export, _ := j.turn.Exports(j.ctx, did, 0) // No failure comes with Active.
	return export.Active && !export.Redirected
}

// unwellTries is how many checks, about a quarter of an hour's, a host may answer with nothing but a denial of the export before that counts.
const unwellTries = 11

var errUnresolved = errors.New("its host does not have it, and its DID could not be looked up")

// weighDenial follows a host's word that it lacks a loaded account. It reports whether the host's own listing agrees.
// If only the export has been denied, the host must also serve another account's.
func (j *Job) weighDenial(state *actor.State, by actor.Party, witnessed bool) (unlisted bool, err error) {
	w := j.shard.World()
	mayBeUnwell := by == actor.ByExport && state.Active() && state.CheckFailures < unwellTries
	if mayBeUnwell || state.SeeksWitness(w, by) {
		swept := state.Omissions > 0
		others, err := j.turn.ServesOthers(j.ctx, j.did, !swept && w.Chosen)
		if err != nil && mayBeUnwell && !hosts.IsNoMethod(err) {
			return false, fmt.Errorf("its host denies the export, and its listing fails: %w", err)
		}
		unlisted = err == nil && !others.Redirected && (swept || others.Whole) && (others.Served || by != actor.ByExport)
	}
	if unlisted || witnessed || state.DenialMatters(w) {
		// The old home of a migrated account says the same. A changed host moves the epoch.
		if err := j.shard.Refresh(j.ctx, j.did, true); err != nil {
			return false, fmt.Errorf("%w: %w", errUnresolved, err)
		}
	}
	return unlisted, nil
}

// confirmsLoss says whose word it is that a host has no export of an account. One that still has a status for it is only failing.
func (j *Job) confirmsLoss() (actor.Party, bool) {
	status, err := j.turn.Status(j.ctx, j.did, false)
	if err != nil {
		return actor.ByExport, errors.Is(err, hosts.ErrNoAnswer)
	}
	return actor.ByHost, ClaimOf(status).Status == actor.Deleted
}

// verdict takes the word of the host, or of what stands in for it, unless the repo
// has changed since epoch.
func (j *Job) verdict(state *actor.State, epoch uint64, claim actor.Claim, by actor.Party, err error) func(*actor.Repo) {
	cleared := false
	switch {
	case err != nil:
	case !claim.Active && claim.Status == actor.Deleted && state.Loaded():
		claim.Deleted = state.MayBeArriving() && j.shard.RelaysKnowOfDeletion(j.ctx, j.did, state)
		claim.Unlisted, err = j.weighDenial(state, by, claim.Deleted)
	case claim.Active && state.Takedowns != "":
		var takedown actor.Claim
		if takedown, err = j.relayTakedown(state); takedown.TakenDown() {
			claim, by = takedown, actor.ByRelay
		}
		cleared = claim.Active
	}
	return func(r *actor.Repo) {
		switch w := j.shard.World(); {
		case r.Epoch != epoch:
		case err == nil:
			if cleared {
				r.NoRelayObjects(w)
			}
			r.Decided(w, claim, by)
		case errors.Is(err, errUnresolved):
			r.DeniedUnresolved(w, err)
		case j.step == check:
			r.CheckFailed(w, err)
		default:
			r.FetchFailed(w, err, true)
		}
	}
}
