package resync

import (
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
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/apps"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/verify"
)

// sinceRecords is the size from which a repair first asks only for what is new.
// Below it the whole export is no larger than a few packets' worth of waiting.
const sinceRecords = 500

// A downloaded repo whose commits are waiting is a repair after hurryAfter. One over hurryBytes would be late anyway.
const hurryAfter, hurryBytes = time.Second, 64 << 20

// A first load of up to lightBytes, or about 100 records, waits for a core once between its reply and its publication.
const lightBytes = 32 << 10

// confirmedFor is how long a leader fetches without proof that it still leads. No successor starts sooner.
const confirmedFor = 1500 * time.Millisecond

// confirmLately keeps a leader that was paused, and deposed meanwhile, from fetching what its successor has.
func (s *Shard) confirmLately(ctx context.Context) error {
	if at := s.confirmedAt.Load(); at != nil && time.Since(*at) < confirmedFor {
		return nil
	}
	began := time.Now()
	err := s.Log.Lead.Confirm(ctx)
	if err == nil {
		s.confirmedAt.Store(&began)
	}
	return err
}

// fetch downloads the repo and lands it. It returns what the queue is to make
// of a failure.
func (j *Job) fetch(state *actor.State) func(*actor.Repo) {
	s := j.shard
	if s.confirmLately(j.ctx) != nil {
		return func(*actor.Repo) {}
	}
	err := j.withExport(state, func(x *verify.Export) error {
		err := verify.ErrIncomplete
		if (state.Records >= sinceRecords || state.RefusedRecords > 0) && !state.Forced && !state.Damaged && s.IsWhole(state) {
			err = j.fetchFrom(x, state.Rev, state)
		}
		if (errors.Is(err, verify.ErrIncomplete) || refusesSince(err)) && j.ctx.Err() == nil {
			err = j.fetchFrom(x, 0, state)
		}
		return err
	})
	if verdict, ok := errors.AsType[*hosts.RepoError](err); ok && j.host != s.Seed {
		claim, by, confirmed := ClaimOf(verdict.Status()), actor.ByExport, true
		if claim.Status == actor.Deleted && state.Loaded() {
			by, confirmed = j.confirmsLoss()
		}
		if confirmed {
			return j.verdict(state, j.attempt.Epoch, claim, by, nil)
		}
	}
	stats := s.Stats
	switch {
	case err == nil && j.first:
		stats.Loads.Add(1)
	case err == nil:
		stats.Repairs.Add(1)
	case j.ctx.Err() == nil && !errors.Is(err, actor.ErrUnchanged):
		stats.Failures.Add(1)
	}
	stats.Records.Add(j.records)
	return func(r *actor.Repo) {
		stuck, hopeless := irreparable(err)
		switch w := s.World(); {
		case err == nil || r.Void(j.attempt):
		case r.Damaged && stuck:
			s.Logger.Error("a damaged repo could not be repaired", "did", j.did, "err", err)
			r.Irreparable(w, err, hopeless)
		case errors.Is(err, actor.ErrNotNewer):
			r.NotNewer(w, j.attempt, err)
			r.Wasted(w, j.sending)
			r.RetryIfCheap(w, j.sent)
		case j.broken(err, state):
			s.Logger.Debug("an export is broken", "did", j.did, "host", j.host, "err", err)
			r.ExportBroken(w, err)
			r.Wasted(w, j.sending)
			r.RetryIfCheap(w, j.sent)
		default:
			s.Logger.Debug("a fetch failed", "did", j.did, "host", j.host, "err", err)
			s.ReportDamage(j.did, err)
			if r.FetchFailed(w, err, j.transient(err)); !j.received {
				r.Wasted(w, 0)
			}
			if _, ok := errors.AsType[*apps.Error](err); ok {
				s.Park(r, err)
			}
		}
	}
}

// fetchFrom downloads the blocks written after since, or all of them, and lands them.
func (j *Job) fetchFrom(x *verify.Export, since atp.Rev, state *actor.State) error {
	head, err := j.download(x, since)
	switch {
	case since != 0 && head.CID == atp.SumCID(atp.CodecCBOR, []byte(state.Commit)):
		return actor.ErrUnchanged // The host names our commit, and need not send it.
	case err != nil:
		return err
	case state.Damaged:
		return j.repair(x, head, state)
	case state.Forced || state.Lacks():
		j.awaitStream(head)
	}
	// A host may ignore since. Then its reply is whole, and needs nothing of ours.
	if err = j.land(x, head); since != 0 && errors.Is(err, verify.ErrIncomplete) {
		if err = j.addOwn(x); err == nil {
			j.borrowFrom(x, state) // for the refused records, which have no blocks
			err = j.land(x, head)
		}
	}
	if torn := errors.Is(err, verify.ErrIncomplete); torn || errors.Is(err, verify.ErrSignature) {
		err = j.mend(x, head, state, torn, err)
	}
	return err
}

// awaitStream gives the commits that are on their way to a healthy repo the time to apply one by one.
func (j *Job) awaitStream(head verify.Commit) {
	j.shard.Waiters.await(j.ctx, func() bool {
		var awaited bool
		return j.shard.Call(j.did, func(r *actor.Repo) { awaited = r.AwaitsStream(j.shard.World(), &j.attempt, head) }) == nil && awaited
	})
}

// addOwn adds the blocks of the copy that we hold, its tree rebuilt. Should
// that fail, the result is ErrIncomplete, and the host has to send them.
func (j *Job) addOwn(x *verify.Export) error {
	leave, err := sched.Place(j.ctx)
	if err != nil {
		return err
	}
	defer leave()
	snapshot := j.shard.DB.NewSnapshot()
	defer snapshot.Close()
	v := store.View{Shard: j.shard.View.Shard, Reader: snapshot}
	state, err := v.State(j.did)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	var writing sync.WaitGroup
	writing.Go(func() { w.CloseWithError(v.Export(w, j.did, &state)) })
	defer writing.Wait()
	defer r.Close()
	defer context.AfterFunc(j.ctx, func() { r.Close() })()
	if _, err := x.Add(sched.Download(j.ctx, r)); err != nil {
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
func (j *Job) transient(err error) bool {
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
func (j *Job) broken(err error, state *actor.State) bool {
	return j.received && (errors.Is(err, verify.ErrIncomplete) || errors.Is(err, actor.ErrFuture) ||
		errors.Is(err, verify.ErrSignature) && state.Loaded() && j.transient(err))
}

// download adds the host's export to x, and returns its commit, or at
// least the CID of one that the export names and lacks.
func (j *Job) download(x *verify.Export, since atp.Rev) (verify.Commit, error) {
	body, err := j.turn.GetRepo(j.ctx, j.did, since)
	if err != nil {
		return verify.Commit{}, err
	}
	before, began := x.BytesRead(), time.Now()
	j.received = true
	root, err := x.Add(io.MultiReader(io.LimitReader(body, lightBytes), sched.Download(j.ctx, body)))
	sent := x.BytesRead() - before
	j.sending, j.sent = j.sending+time.Since(began), j.sent+sent
	j.shard.Stats.FetchedBytes.Add(sent)
	if body.Close(); err == nil {
		err = sched.Transfer(j.ctx, int(min(sent, lightBytes)))
	}
	if j.light = err == nil && !j.state.Loaded() && x.Size() <= lightBytes; !j.light {
		sched.Done(j.ctx)
	}
	if errors.Is(err, verify.ErrMalformed) {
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
func (j *Job) land(x *verify.Export, c verify.Commit) error {
	if err := j.shard.CheckCommit(c); err != nil {
		return err
	}
	b := j.snapshot(x, c)
	if j.class != actor.Repair && (x.Size() <= hurryBytes || b.Urgent) {
		defer time.AfterFunc(hurryAfter, func() {
			if j.awaited.Wait(j.ctx) {
				sched.Hurry(j.ctx)
			}
		}).Stop()
	}
	err := j.shard.RunBulk(j.ctx, b)
	if errors.Is(err, verify.ErrSignature) || errors.Is(err, actor.ErrNoKey) {
		if err = j.shard.Refresh(j.ctx, j.did, true); err == nil {
			err = j.shard.RunBulk(j.ctx, b)
		}
	}
	return err
}
