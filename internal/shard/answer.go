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
	"github.com/larkfeed/atmirror/internal/version"
)

// headBytes of an export hold its commit, if the host sends that first, as nearly all do.
const headBytes = 256 << 10

// resolve reads a DID's log or else its document, and whatever the repo, as it was, needs to put that in order.
func (l *Leader) resolve(ctx context.Context, r *actor.Repo, urgent bool) (actor.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(r))
	defer cancel()
	l.env.Stats.Lookups.Add(1)
	a := actor.Answer{Began: l.clock.now()}
	if a.Log, a.LogFailed = l.readLog(ctx, r, urgent); len(a.Log) > 0 {
		a.Identity = a.Log[len(a.Log)-1].Identity
	} else if doc, err := l.env.Resolver.Resolve(ctx, r.DID, urgent); err == nil || errors.Is(err, identity.ErrNotFound) {
		a.Identity = l.identityOf(doc)
	} else {
		return a, err
	}
	if op, sought := r.SoughtInExport(l.world(), &a); sought {
		a.Export = l.searchExport(ctx, r.DID, op)
	}
	if host := r.Witness(l.world(), &a); host != "" {
		head, err := l.headAt(ctx, host, r)
		_, refused := errors.AsType[*hosts.RepoError](err)
		a.Head, a.Refused = head, refused
	}
	a.Deleted = r.Loaded() && (a.Host == "" || r.Host == "") && !a.Gone && l.jobs.RelaysKnowOfDeletion(ctx, r.DID, &r.State)
	return a, nil
}

// identityOf takes a key of an unsupported kind for none while the cluster's version cannot store it.
func (l *Leader) identityOf(doc identity.Doc) actor.Identity {
	if doc.Key.Unsupported() && l.log.Version() < version.Seventh {
		doc.Key = ""
	}
	return actor.Identity(doc)
}

func (l *Leader) searchExport(ctx context.Context, did string, op actor.Operation) actor.ExportWord {
	switch has, err := l.env.Resolver.Exports(ctx, did, identity.Doc(op.Identity), op.Made.Std()); {
	case has:
		return actor.ExportHas
	case err == nil:
		return actor.ExportLacks
	case errors.Is(err, identity.ErrExportEnds):
		return actor.ExportEnds
	default:
		l.logger.Debug("the export could not be searched for an operation", "did", did, "err", err)
		return actor.ExportUnknown
	}
}

// readLog leaves time for the document, should the log hang.
func (l *Leader) readLog(ctx context.Context, r *actor.Repo, urgent bool) (log []actor.Operation, failed bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*timeoutOf(r)/3)
	defer cancel()
	ops, err := l.env.Resolver.Operations(ctx, r.DID, urgent)
	if err != nil {
		l.logger.Debug("a DID's log could not be read", "did", r.DID, "err", err)
		return nil, true
	}
	for _, op := range ops {
		log = append(log, actor.Operation{Identity: l.identityOf(op.Doc), Made: max(actor.At(op.Made), 0), Nullified: op.Nullified})
	}
	return log, false
}

// headAt returns the signed commit at which a host has a repo.
func (l *Leader) headAt(ctx context.Context, host string, r *actor.Repo) (*verify.Commit, error) {
	read := func(since atp.Rev, limit int64) (*verify.Commit, error) {
		body, err := l.env.Hosts.Export(ctx, host, r.DID, since)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		x, done := l.jobs.Peek()
		defer done()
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
