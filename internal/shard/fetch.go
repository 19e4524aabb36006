package shard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// sinceRecords is the size from which a repair first asks only for what is new.
// Below it the whole export is no larger than a few packets' worth of waiting.
const sinceRecords = 500

// sinceTries bounds the extra requests that one torn export may cost.
const sinceTries = 3

// confirmedFor is how long a leader fetches without proof that it still leads. No successor starts sooner.
const confirmedFor = 1500 * time.Millisecond

// confirmLately keeps a leader that was paused, and deposed meanwhile, from fetching what its successor has.
func (l *Leader) confirmLately(ctx context.Context) error {
	if at := l.confirmedAt.Load(); at != nil && time.Since(*at) < confirmedFor {
		return nil
	}
	began := time.Now()
	err := l.lead.Confirm(ctx)
	if err == nil {
		l.confirmedAt.Store(&began)
	}
	return err
}

// fetch downloads the repo and lands it. It returns what the queue is to make
// of a failure.
func (j *job) fetch(state *actor.State) func(*repo) {
	l := j.l
	if l.confirmLately(j.ctx) != nil {
		return func(*repo) {}
	}
	x := verify.NewExport(verify.Spool{FS: l.env.TempFS, Dir: l.env.TempDir})
	defer x.Close()
	err := verify.ErrIncomplete
	if state.Records >= sinceRecords && !state.Forced && !state.Damaged && len(l.env.Collections) == 0 {
		err = j.fetchFrom(x, state.Rev, state)
	}
	if (errors.Is(err, verify.ErrIncomplete) || refusesSince(err)) && j.ctx.Err() == nil {
		err = j.fetchFrom(x, 0, state)
	}
	if verdict, ok := errors.AsType[*hosts.RepoError](err); ok && j.host != l.env.Seed {
		claim := claimOf(verdict.Status())
		if claim.Status != actor.Deleted || !state.Loaded() || j.confirmsLoss() {
			return j.verdict(state, j.attempt.Epoch, claim, actor.ByExport, nil)
		}
	}
	stats := &l.env.Stats
	switch {
	case err == nil && j.first:
		stats.Loads.Add(1)
	case err == nil:
		stats.Repairs.Add(1)
	case j.ctx.Err() == nil:
		stats.Failures.Add(1)
	}
	stats.Records.Add(j.records)
	return func(r *repo) {
		stuck, hopeless := irreparable(err)
		switch w := l.world(); {
		case err == nil || r.Void(j.attempt):
		case r.Damaged && stuck:
			l.logger.Error("a damaged repo could not be repaired", "did", j.did, "err", err)
			r.Irreparable(w, err, hopeless)
		case errors.Is(err, actor.ErrNotNewer):
			r.NotNewer(w, j.attempt, err)
		case j.broken(err, state):
			l.logger.Debug("an export is broken", "did", j.did, "host", j.host, "err", err)
			r.ExportBroken(w, err)
		default:
			l.logger.Debug("a fetch failed", "did", j.did, "host", j.host, "err", err)
			l.reportDamage(j.did, err)
			r.FetchFailed(w, err, j.transient(err))
			if _, ok := errors.AsType[*appError](err); ok {
				r.park(err)
			}
		}
	}
}

// fetchFrom downloads the blocks written after since, or all of them, and lands them.
func (j *job) fetchFrom(x *verify.Export, since atp.Rev, state *actor.State) error {
	head, err := j.download(x, since)
	switch {
	case since != 0 && head.CID == atp.SumCID(atp.CodecCBOR, []byte(state.Commit)):
		return actor.ErrNotNewer // The host names our commit, and need not send it.
	case err != nil:
		return err
	case state.Damaged:
		return j.repair(x, head, state)
	}
	// A host may ignore since. Then its reply is whole, and needs nothing of ours.
	if err = j.land(x, head); since != 0 && errors.Is(err, verify.ErrIncomplete) {
		if err = j.addOwn(x); err == nil {
			err = j.land(x, head)
		}
	}
	if torn := errors.Is(err, verify.ErrIncomplete); torn || errors.Is(err, verify.ErrSignature) {
		err = j.mend(x, head, state, torn, err)
	}
	return err
}

// addOwn adds the blocks of the copy that we hold, its tree rebuilt. Should
// that fail, the result is ErrIncomplete, and the host has to send them.
func (j *job) addOwn(x *verify.Export) error {
	release, err := j.l.env.Pacer.core(j.ctx, j.class)
	if err != nil {
		return err
	}
	defer release()
	snapshot := j.l.env.DB.NewSnapshot()
	defer snapshot.Close()
	v := store.View{Shard: j.l.shard, Reader: snapshot}
	s, err := v.State(j.did)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() { w.CloseWithError(v.Export(w, j.did, &s)) })
	defer writing.Wait()
	defer r.Close()
	defer context.AfterFunc(j.ctx, func() { r.Close() })()
	if _, err := x.Add(r); err != nil {
		return fmt.Errorf("%w: our own copy could not stand in: %v", verify.ErrIncomplete, err) //nolint:errorlint // It is not the host's failure.
	}
	return nil
}

// refusesSince reports whether a host may have failed only on that parameter.
func refusesSince(err error) bool {
	reply, ok := errors.AsType[*hosts.HTTPError](err)
	return ok && (reply.LacksMethod() || reply.Code == http.StatusInternalServerError)
}

// transient reports whether the same request may well succeed soon. A commit
// that arrived intact and is unsound stays so, until its key changes; and
// nothing need announce that of a did:web.
func (j *job) transient(err error) bool {
	if reply, ok := errors.AsType[*hosts.HTTPError](err); ok {
		return reply.Code != http.StatusNotImplemented
	}
	if errors.Is(err, verify.ErrSignature) {
		return strings.HasPrefix(j.did, "did:web:")
	}
	return !errors.Is(err, verify.ErrMalformed) && !errors.Is(err, verify.ErrLimit) && !errors.Is(err, hosts.ErrRefused)
}

// broken reports whether the host sent an export, and the fault is in that. A
// loaded did:web's key is looked up again by itself.
func (j *job) broken(err error, state *actor.State) bool {
	return j.received && (errors.Is(err, verify.ErrIncomplete) || errors.Is(err, actor.ErrFuture) ||
		errors.Is(err, verify.ErrSignature) && state.Loaded() && j.transient(err))
}

// download adds the host's export to x, and returns its commit, or at
// least the CID of one that the export names and lacks.
func (j *job) download(x *verify.Export, since atp.Rev) (verify.Commit, error) {
	body, err := j.turn.GetRepo(j.ctx, j.did, since)
	if err != nil {
		return verify.Commit{}, err
	}
	before := x.Size()
	j.received = true
	root, err := x.Add(body)
	j.l.env.Stats.FetchedBytes.Add(x.Size() - before)
	if body.Close(); errors.Is(err, verify.ErrMalformed) {
		return verify.Commit{}, fmt.Errorf("%w: the reply is garbled: %v", verify.ErrIncomplete, err) //nolint:errorlint // It says nothing of the repo.
	} else if err != nil {
		return verify.Commit{}, err
	}
	head, err := x.Commit(root)
	head.CID = root
	return head, err
}

// land publishes a commit whose blocks are in x. A signature that fails earns
// one fresh lookup.
func (j *job) land(x *verify.Export, c verify.Commit) error {
	b := j.snapshot(x, c)
	if j.class != actor.Repair && x.Size() <= hurryBytes {
		var done func()
		b.patience, done = j.l.env.Pacer.patience(j.ctx, j.awaited)
		defer done()
	}
	err := j.l.runBulk(j.ctx, b)
	if errors.Is(err, verify.ErrSignature) || errors.Is(err, actor.ErrNoKey) {
		if err = j.l.refresh(j.ctx, j.did, true); err == nil {
			err = j.l.runBulk(j.ctx, b)
		}
	}
	return err
}

// mend lands an export that was overtaken while it was sent: writes took away
// blocks that it had yet to send, or the key that signed it was retired. A busy
// repo that takes long to send is overtaken every time, so asking again is no
// cure. But each later revision is the surviving blocks plus those of the
// commits since, and we have been keeping these. The earliest revision that is
// complete and signed is landed; the inbox replays the rest.
func (j *job) mend(x *verify.Export, head verify.Commit, state *actor.State, torn bool, failure error) error {
	j.borrowFrom(x, state)
	try := func(c verify.Commit) (settled bool) {
		var refusal error
		if _, err := j.l.call(j.did, func(r *repo) { refusal = r.Admit(j.l.world(), j.attempt, c) }); err != nil || refusal != nil {
			return false
		}
		if whole, err := x.Complete(c.Data); err != nil || !whole {
			return false
		}
		failure = j.land(x, c)
		return true
	}
	var after store.InboxKey
	for tries := 0; j.ctx.Err() == nil; tries++ {
		commits := []verify.Commit{head}
		if err := j.eachWaiting(x, state.ID, &after, func(_ *verify.Event, c verify.Commit) { commits = append(commits, c) }); err != nil {
			return err
		}
		for _, c := range commits {
			if c.Rev >= head.Rev && try(c) {
				return failure
			}
		}
		if tries == sinceTries || !torn {
			break
		}
		newer, err := j.download(x, head.Rev)
		if err != nil || newer.Rev <= head.Rev {
			break // Nothing was written, so the export was cut short.
		}
		head = newer
	}
	return failure
}

// borrowFrom lets x fill its holes from our own copy.
func (j *job) borrowFrom(x *verify.Export, state *actor.State) {
	x.Fallback = func(path string, _ atp.CID) []byte {
		own, _ := j.l.view.Record(state.Copy, path, nil) // Whatever comes back is hashed.
		return own.Record
	}
}

// eachWaiting adds to x the blocks of the inbox's frames after a key, and passes
// each frame to fn with its commit.
func (j *job) eachWaiting(x *verify.Export, repoID uint32, after *store.InboxKey, fn func(*verify.Event, verify.Commit)) error {
	if err := j.l.log.settle(j.ctx); err != nil {
		return err
	}
	for {
		rows, err := j.l.view.Inbox(repoID, *after, 256)
		if len(rows) == 0 || err != nil {
			return err
		}
		for _, row := range rows {
			*after = row.Key
			// Blocks are named by their hash, so a bad frame can add nothing false.
			if ev, err := verify.ParseEvent(row.Frame); err == nil {
				if root, err := x.Add(bytes.NewReader(ev.Blocks)); err == nil {
					if c, err := x.Commit(root); err == nil {
						fn(ev, c)
					}
				}
			}
		}
	}
}
