package shard

import (
	"context"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/firehose"
	"github.com/larkfeed/atmirror/internal/hoststream"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/verify"
)

// A relay checks that a host speaks only of its own accounts, and adds its own takedowns. On a host's
// stream nobody has. So only the commits and #identity events of its own accounts are taken as they
// are. Anything else counts as a row of its listing, which has no say over another host's account
// or a relay's takedown.

// TakeFromHosts handles frames from hosts' own streams, and returns once their effects are durable.
func (l *Leader) TakeFromHosts(ctx context.Context, frames []hoststream.Frame) ([]hoststream.Use, error) {
	arrived, uses := time.Now(), make([]hoststream.Use, len(frames))
	var dids []string
	var steps []func(*repo)
	l.Directory.AwaitExport(ctx)
	l.Directory.KeepRecent()
	for i, f := range frames {
		ev, err := verify.ParseEvent(f.Data)
		if err != nil || ev.DID == "" {
			l.env.Stats.Rejected.Add(1)
			uses[i].Costly = true
			continue
		}
		dids, steps = append(dids, ev.DID), append(steps, func(r *repo) { uses[i] = r.takeFromHost(f, ev, arrived) })
	}
	err := l.eachLive(ctx, dids, arrived, func(i int, r *repo) { steps[i](r) })
	return uses, err
}

func (r *repo) takeFromHost(f hoststream.Frame, ev *verify.Event, arrived time.Time) hoststream.Use {
	l, w := r.l, r.l.world()
	if w.Chosen && !r.Tracked && r.Rev == 0 || r.Removed() {
		signals := r.Signals(r.commitWorld(), ev)
		if signals {
			r.takeCommit(w, ev, firehose.Frame{Data: f.Data, At: arrived})
		}
		return hoststream.Use{Costly: signals}
	}
	isStatus, known := ev.Kind == verify.KindAccount, r.Known
	row := actor.Claim{Active: ev.Active || !isStatus, Status: ev.Status, Rev: ev.Rev}
	if isStatus && ev.Active && r.Host == f.Host {
		r.Activated(w, min(actor.Time(ev.Date), w.Wall().Add(-time.Since(arrived)))) // A fast clock must not outrank a relay's later event.
	}
	switch {
	case r.Host != f.Host, !known:
		r.Listed(w, f.Host, row)
	case !isStatus, ev.Active && r.Active():
	case f.Replayed && r.Loaded():
		r.ListingUnreliable()
	default:
		r.HostAnnounced(w, row)
	}
	switch {
	case r.Host != f.Host, isStatus:
		return hoststream.Use{Costly: true}
	case ev.Kind == verify.KindIdentity:
		r.announced(w, ev)
		return hoststream.Use{Costly: true}
	case l.env.Hosts.Banned(r.Host), slices.ContainsFunc(l.env.Hosts.Relays(), r.HeldBy):
		return hoststream.Use{}
	}

	var use hoststream.Use
	if r.Served() {
		use.Rev, use.New = l.env.notAhead(ev.Rev), ev.Rev > r.Rev
	}
	l.env.sawCommit(r.Host, 0)
	if ev.Rev > r.Rev && r.Loaded() {
		if f.SinceGap > 0 && r.HasKey(w) {
			r.AfterGap(w, w.Now.Add(-f.SinceGap-time.Since(arrived)))
			use.Costly = !r.HasKey(w)
		}
		r.Unannounced(w, vouching.RecentEvidence) // Relays that fail this host may fail the account's next one too.
	}
	outcome := r.takeCommit(w, ev, firehose.Frame{Data: f.Data, At: arrived})
	unsound := outcome == actor.Reject && !r.Behind // A lax host's commits are rejected too, but they are signed.
	if outcome == actor.Wait {
		unsound = r.Key == "" || !r.Active() || ev.Verify(r.Key) != nil
	}
	if !known || unsound {
		return hoststream.Use{Costly: true}
	}
	if use.Rev != 0 {
		l.env.Cover.FromHost(r.Host, use.Rev, l.env.ageAt(use.Rev, arrived))
	}
	return use
}

// ageAt returns how old a commit was when it arrived, by its host's clock.
func (e *Env) ageAt(rev atp.Rev, arrived time.Time) time.Duration {
	return e.Wall.Agreed().Sub(rev.Time()) - time.Since(arrived)
}

// notAhead caps a revision at about the present, so that one account's fast clock does not outrank its host's later commits.
func (e *Env) notAhead(rev atp.Rev) atp.Rev {
	return min(rev, atp.RevAt(e.Wall.Agreed().Add(time.Second), 0))
}

// noteNamedCommit runs after each step. A commit that the host names and no relay brings is a sign that they have dropped the host.
func (r *repo) noteNamedCommit() {
	if !r.Claimed || r.Hint == r.saved.Hint || !r.Served() {
		return
	}
	l, did, host, hint, missed := r.l, r.DID, r.Host, r.Hint, hoststream.Missed{Held: r.Rev}
	if r.Newest() == hint {
		missed.Named = hint
	}
	named := miss{since: l.clock.now().Add(time.Second)}
	l.env.Sightings.Named(host, missed, func() (missing, mayCome bool) {
		if l.ctx.Err() != nil {
			return false, false
		}
		s, err := l.state(did)
		return err == nil && s.Served() && max(s.Rev, s.Seen) < hint && s.Inbox == 0, l.streamsMayBring(named, host, hint, sparePatience)
	})
}

// SlowToTake reports whether frames from a relay have been waiting for their repos.
func (l *Leader) SlowToTake() bool { return slices.ContainsFunc(l.streams, (*stream).slow) }

// streamsRow is the row, among those of the hosts that the shard owns, that has the places in their streams.
const streamsRow = "streams"

// SavedStreams returns what SaveStreams has last stored, under any leader.
func (l *Leader) SavedStreams() (saved map[string]hoststream.Saved, err error) {
	var row []byte
	err = l.view.HostRows(func(name string, value []byte) {
		if name == streamsRow {
			row = value
		}
	})
	if err == nil && row != nil {
		err = cbor.Unmarshal(row, &saved)
	}
	return saved, err
}

// SaveStreams returns once the places are committed.
func (l *Leader) SaveStreams(ctx context.Context, saved map[string]hoststream.Saved) error {
	row, err := cbor.Marshal(saved)
	if err != nil {
		return err
	}
	return hostPort{l}.Save(ctx, map[string][]byte{streamsRow: row})
}
