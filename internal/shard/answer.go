package shard

import (
	"context"
	"errors"
	"io"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/verify"
)

// headBytes of an export hold its commit, if the host sends that first, as nearly all do.
const headBytes = 256 << 10

// resolve reads a DID's document, and whatever else the repo, as it was, needs to place that.
func (l *Leader) resolve(ctx context.Context, r *actor.Repo, urgent bool) (a actor.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	l.env.Stats.Lookups.Add(1)
	doc, err := l.env.Resolver.Resolve(ctx, r.DID, urgent)
	a.Identity = actor.Identity(doc)
	if err != nil && !errors.Is(err, identity.ErrNotFound) {
		// A directory can fail to make one DID's document, and still have its log.
		if r.LookupFailures == 0 && r.Strikes == 0 {
			return a, err
		} else if a.Log = l.readLog(ctx, r.DID, urgent); a.Log == nil || len(a.Log.Ops) == 0 {
			return a, err
		}
		a.Identity = a.Log.Ops[len(a.Log.Ops)-1]
	} else if r.NeedsLog(l.world(), a.Identity) {
		a.Log = l.readLog(ctx, r.DID, urgent)
	}
	held, host, search := r.Contested(l.world(), a)
	if search && r.OperatedAt != 0 {
		if a.Stands, err = l.exports(ctx, r, identity.Doc(held), a); err != nil {
			a.SearchFailed = true
			l.logger.Debug("the export could not be searched for an operation", "did", r.DID, "err", err)
		}
	}
	if host != "" && !a.Stands {
		a.Head, err = l.headAt(ctx, host, r)
		_, a.Refused = errors.AsType[*hosts.RepoError](err)
	}
	return a, nil
}

// exports reports whether the directory's export has the operation that is held, which an answer contests.
func (l *Leader) exports(ctx context.Context, r *actor.Repo, held identity.Doc, a actor.Answer) (bool, error) {
	stands, err := l.env.Resolver.Exports(ctx, r.DID, held, r.OperatedAt.Std())
	if !errors.Is(err, identity.ErrDatedEarlier) {
		return stands, err
	} else if r.ExportLacksHeld(l.world(), a) {
		return false, nil
	}
	from, until := r.HeldDates(l.world())
	stands, err = l.env.Resolver.ExportsUndated(ctx, r.DID, held, r.OperatedAt.Std(), from.Std(), until.Std())
	if errors.Is(err, identity.ErrExportEnds) && r.TrustsExportsEnd(l.world()) {
		return false, nil
	}
	return stands, err
}

// readLog returns nil if it fails.
func (l *Leader) readLog(ctx context.Context, did string, urgent bool) *actor.Log {
	states, made, err := l.env.Resolver.Log(ctx, did, urgent)
	if err != nil {
		l.logger.Debug("a DID's log could not be read", "did", did, "err", err)
		return nil
	}
	log := &actor.Log{Made: max(actor.At(made), 0)}
	for _, state := range states {
		log.Ops = append(log.Ops, actor.Identity(state))
	}
	return log
}

// headAt returns the signed commit at which a host has a repo.
func (l *Leader) headAt(ctx context.Context, host string, r *actor.Repo) (*verify.Commit, error) {
	read := func(since atp.Rev, limit int64) (*verify.Commit, error) {
		body, err := l.env.Hosts.Export(ctx, host, r.DID, since)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		x := verify.NewExport(l.jobs.Spool)
		defer x.Close()
		root, _ := x.Add(io.LimitReader(body, limit)) // The commit is named by its hash, and nothing else is needed.
		head, err := x.Commit(root)
		if err != nil {
			return nil, errNoHead
		}
		return &head, nil
	}
	head, err := read(0, headBytes)
	if errors.Is(err, errNoHead) {
		return read(r.Rev, 1<<62)
	}
	return head, err
}

var errNoHead = errors.New("the export has no commit")
