package resync

import (
	"cmp"
	"errors"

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

func (j *Job) askHost(state *actor.State) (actor.Claim, actor.Party, error) {
	if state.Loaded() && state.Active() && state.Heard == "" && !state.Omitted() {
		if status, byExport, answered := j.turn.StillActive(j.ctx, j.did, state.Rev); answered && byExport {
			return ClaimOf(status), actor.ByExport, nil
		} else if answered {
			return ClaimOf(status), actor.ByHost, nil
		}
	}
	status, err := j.turn.Status(j.ctx, j.did, state.Claimed)
	other, silent := ClaimOf(status), errors.Is(err, hosts.ErrNoAnswer)
	if (silent || err == nil && other.Active) && state.RefusalIsOld(j.shard.World(), other.Rev) {
		if export, err := j.exports(state, other); err == nil && export.Active {
			return export, actor.ByExport, nil
		}
	}
	// A host that is not listed would never leave an account out.
	omitted := state.Loaded() && (state.Omitted() || j.shard.World().Chosen)
	if !silent && (!omitted || !hosts.IsEvasion(err)) {
		return other, actor.ByHost, err
	}
	// Only the export can show whether it serves the account, or at which commit.
	inDoubt := !other.Active || !state.Active() || state.Heard != ""
	if inDoubt && !state.Refused(j.shard.World(), other.Rev) {
		export, failure := j.exports(state, other)
		if errors.Is(err, hosts.ErrWebPage) && export.Status == actor.Deleted && !state.SaidDeleted {
			if !omitted {
				return other, actor.ByHost, err // Nothing bears the export out.
			} else if !j.lacksItAlone(state) {
				return actor.Claim{Status: actor.Deactivated}, actor.ByHost, nil // The host may be unwell, and a purge cannot be undone.
			}
		}
		passedOn := other.Redirected && other.Status == actor.Deleted && export.Redirected && !export.Active && state.SaidDeleted
		if omitted && (passedOn || !other.Redirected && hosts.IsEvasion(failure)) {
			if claim, is := j.disowned(state, passedOn); is {
				return claim, actor.ByOmission, nil
			}
		}
		if silent && !errors.Is(failure, hosts.ErrNoAnswer) || failure == nil {
			return export, actor.ByExport, failure
		}
	}
	if !silent {
		return other, actor.ByHost, err
	}
	return state.Hearsay(other), actor.ByHearsay, nil
}

// exports asks for the start of the export, and adds what the host has said of its commit.
func (j *Job) exports(state *actor.State, said actor.Claim) (actor.Claim, error) {
	export, err := j.turn.Exports(j.ctx, j.did, state.Rev)
	export.Rev, export.Head = said.Rev, cmp.Or(said.Head, export.Head)
	return ClaimOf(export), err
}

// disowned reports whether a host that evades every question about an account does so only for those
// that it no longer has. If it has no other, its listing's word is taken. passedOn says that it redirects the
// questions to a server which bears out an announced deletion. That server must have the host's other accounts.
func (j *Job) disowned(state *actor.State, passedOn bool) (actor.Claim, bool) {
	claim, news := state.Disowned()
	if !news {
		return claim, false
	}
	others, err := j.turn.ServesOthers(j.ctx, j.did, !state.Omitted())
	sound := others.Served && (passedOn || !others.Redirected) || others.None && !passedOn && !others.Redirected
	return claim, err == nil && sound && (state.Omitted() || others.Whole)
}

// lacksItAlone reports whether a host's listing leaves an account out, while the host serves another.
func (j *Job) lacksItAlone(state *actor.State) bool {
	others, err := j.turn.ServesOthers(j.ctx, j.did, !state.Omitted())
	return err == nil && others.Served && !others.Redirected && (state.Omitted() || others.Whole)
}

// confirmsLoss reports whether a host that has no export of an account says nothing else of it either.
// One that still has a status for it, or gives a web page, may be failing, and its word purges nothing.
func (j *Job) confirmsLoss() bool {
	status, err := j.turn.Status(j.ctx, j.did, false)
	return errors.Is(err, hosts.ErrNoAnswer) && !errors.Is(err, hosts.ErrWebPage) || err == nil && ClaimOf(status).Status == actor.Deleted
}

// verdict takes the word of the host, or of what stands in for it, unless the repo
// has changed since epoch.
func (j *Job) verdict(state *actor.State, epoch uint64, claim actor.Claim, by actor.Party, err error) func(*actor.Repo) {
	notTheHosts := err == nil && by != actor.ByHearsay && !claim.TakenDown()
	switch {
	case err != nil:
	case !claim.Active && claim.Status == actor.Deleted && state.Loaded():
		// The old home of a migrated account says the same. A changed host moves the epoch.
		err = j.shard.Refresh(j.ctx, j.did, true)
	case claim.Active && state.Upstream:
		var takedown actor.Claim
		if takedown, err = j.relayTakedown(state); takedown.TakenDown() {
			claim, by = takedown, actor.ByRelay
		}
	}
	return func(r *actor.Repo) {
		switch w := j.shard.World(); {
		case r.Epoch != epoch:
			return
		case err == nil:
			r.Decided(w, claim, by)
		case r.Check:
			r.CheckFailed(w, err)
		default:
			r.FetchFailed(w, err, true)
		}
		if notTheHosts {
			r.NotTakenDownByHost()
		}
	}
}
