package query

import (
	"cmp"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/collections"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
	"github.com/larkfeed/atmirror/internal/version"
)

// An app read has the gaps of a recent census, and those that each of its shards has in the very snapshot that is read.
// So a gap that has opened since the census costs no further round to learn of. See journal/whole-answers.md.

// gapsTold stands beside the gaps that a shard was asked for, so that none differs from no word.
const gapsTold Gaps = 1 << 31

// gapsWanted asks a shard for its own gaps.
type gapsWanted struct {
	// Changes counts the changes of collections that the caller knows of.
	Changes uint64
}

// gapsAsk is part of a request. Before version 7, it reaches only the caller's own node.
type gapsAsk struct {
	Gaps *gapsWanted `cbor:",omitempty"`
	here *gapsWanted
}

// answer is the shard's part, and 0 if nothing was asked.
func (a gapsAsk) answer(v store.View) (Gaps, error) {
	wanted := cmp.Or(a.here, a.Gaps)
	if wanted == nil {
		return 0, nil
	}
	brief, err := layers.Recall(v, readBrief)
	if err != nil {
		return 0, err
	}
	return brief.gaps(wanted.Changes) | gapsTold, nil
}

// askGaps comes before an app read, and noteTold after it.
func (q *Service) askGaps(ctx context.Context, readsFirstShard bool) (ask gapsAsk) {
	r := notesOf(ctx)
	if r == nil {
		return ask
	}
	c := q.censusAfter(time.Time{})
	if r.note(c.gaps); c.gaps&gapUnknown != 0 {
		return ask
	}
	r.noteKept(&c.kept.Collections)
	if ask.here = (&gapsWanted{c.kept.Changes}); q.cluster.ActiveVersion() >= version.Seventh {
		ask.Gaps = ask.here
	}
	// An order for more collections may have returned since the census. It reaches the first shard first.
	if !readsFirstShard && len(c.kept.Collections) > 0 && !c.kept.Changing && !r.sawFirst.Load() {
		if first, err := readShard(ctx, q.gate, q.calls.progress, 0, nil); err != nil {
			r.note(gapUnknown)
		} else {
			r.note(first.gaps(c.kept.Changes) &^ gapAccounts)
		}
	}
	r.sawFirst.Store(true)
	return ask
}

// noteTold notes what the shards of a read have answered. For one that was not reached by the question, a new census stands in.
func (q *Service) noteTold(ctx context.Context, ask gapsAsk, told []Gaps) {
	var gaps Gaps
	all := true
	for _, g := range told {
		gaps, all = gaps|g, all && g&gapsTold != 0
	}
	if !all && ask.here != nil {
		gaps |= q.appGaps()
	}
	notesOf(ctx).note(gaps &^ gapsTold)
}

// noteGaps comes before a listing of repos, so that a gap which closes meanwhile is noted.
func (q *Service) noteGaps(ctx context.Context) {
	r := notesOf(ctx)
	if r == nil {
		return
	}
	c := q.censusAfter(time.Time{})
	if r.note(c.gaps); c.gaps == 0 { // That there are none, only a new one can show.
		r.note(q.Gaps())
	}
}

// noteLosses also follows a read, which may have waited for a recovery.
func (q *Service) noteLosses(ctx context.Context, shards iter.Seq[int]) {
	for s := range shards {
		if q.cluster.Recovered(s).Accepted {
			notesOf(ctx).note(gapLoss)
		}
	}
}

// gapNotes has the gaps of one request's reads.
type gapNotes struct {
	gaps atomic.Uint32
	// sawFirst is set once the first shard has told its own.
	sawFirst atomic.Bool
	// kept is the first list of collections that the request has gone by.
	kept            atomic.Pointer[collections.Filter]
	keptUnconfirmed atomic.Bool
}

type gapNotesKey struct{}

// NotingGaps is for the reads of a request that may not come to ForRequest.
func NotingGaps(ctx context.Context) context.Context {
	return context.WithValue(ctx, gapNotesKey{}, new(gapNotes))
}

func notesOf(ctx context.Context) *gapNotes {
	if r := requestOf(ctx); r != nil {
		return &r.gapNotes
	}
	notes, _ := ctx.Value(gapNotesKey{}).(*gapNotes)
	return notes
}

func (r *gapNotes) note(gaps Gaps) {
	if r != nil {
		r.gaps.Or(uint32(gaps))
	}
}

// GapsOf returns those of the reads that were made with a context from ForRequest or NotingGaps.
func GapsOf(ctx context.Context) Gaps {
	if r := notesOf(ctx); r != nil {
		return Gaps(r.gaps.Load())
	}
	return 0
}
