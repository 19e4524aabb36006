package shard

import (
	"cmp"
	"context"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/hosts"
	"github.com/larkfeed/atmirror/internal/identity"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/shard/vouching"
	"github.com/larkfeed/atmirror/internal/verify"
)

// Exported is an entry of the directory's export, in a form fit to send.
type Exported struct {
	_            struct{} `cbor:",toarray"`
	DID          string
	Seq          int64
	Key          []byte
	Host, Handle string
	Gone         bool
	Repeated     bool
	Earlier      bool
	Made         actor.Time
}

// Export takes this shard's entries from a run of the directory's export. See [vouching.Evidence.Take].
func (l *Leader) Export(ctx context.Context, entries []Exported, read, partial bool) error {
	var newest *actor.Time
	if last := len(entries) - 1; last >= 0 && !entries[last].Earlier {
		newest = &entries[last].Made
	}
	return l.Directory.Take(ctx, len(entries), newest, read, partial, func() error { return l.takeExport(ctx, entries) })
}

func (l *Leader) takeExport(ctx context.Context, entries []Exported) error {
	dids := make([]string, len(entries))
	for i, e := range entries {
		dids[i] = e.DID
	}
	take := func(i int, r *actor.Repo) {
		e := entries[i]
		id := l.identityOf(identity.Doc{Key: verify.Key(e.Key), Host: e.Host, Handle: e.Handle, Gone: e.Gone})
		r.Exported(l.world(), actor.Entry{Identity: id, Seq: e.Seq, Repeated: e.Repeated, Made: e.Made})
	}
	if !l.world().AwaitsExport() {
		return l.bulkEvents(ctx, sched.Keys, len(dids), func(i int) string { return dids[i] }, take, nil)
	}
	// On the first reading nearly every entry is news, and trying each in turn
	// would leave the export slower than the lookups that it is to spare.
	return l.each(l.giveWay(ctx, sched.Keys, len(dids)), dids, func(i int, r *repo) { take(i, &r.Repo) })
}

func (p hostPort) Keys() hosts.KeySupply {
	switch w := p.l.world(); {
	case p.l.Directory.IsQuick():
		return hosts.KeysPour
	case !w.Chosen && !w.AwaitsExport():
		return hosts.KeysAreIn
	}
	return hosts.KeysTrickle
}

// Strained reports whether one of the shard's replicas cannot take backfill now.
func (l *Leader) Strained() bool { return l.log.Strain() != "" }

// fetchWorld is the world in which exports are checked. They come from the present, so while a stream
// is down or behind, it may hold an event that retires the key. The evidence must then be recent.
func (l *Leader) fetchWorld() actor.World {
	w := l.world()
	w.KeysSince = l.Directory.KeysSince(w.Now)
	for _, s := range l.streams {
		w.KeysSince = max(w.KeysSince, min(s.faults.ownGapAt.Load(), w.Now.Add(-vouching.RecentEvidence)))
	}
	return w
}

// OwnDelay is how long the oldest event in hand has waited for this node. A wait for the export would be the same on any other.
func (l *Leader) OwnDelay() time.Duration {
	now := time.Now()
	return max(0, min(now.Sub(cmp.Or(l.Oldest(), now)), now.Sub(l.Directory.HeldUntil())))
}

func (l *Leader) streamsAreCurrent() bool {
	for _, s := range l.streams {
		if sub := s.sub.Load(); sub == nil || !(*sub).Current() || s.slow() {
			return false
		}
	}
	return true
}
