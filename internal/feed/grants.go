package feed

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/larkfeed/atmirror/internal/changelog"
)

const (
	// A grant is sized to take about so long. Live changes in its shard wait for the repos that are
	// held already. Those still to be loaded come singly, between the live changes.
	historyGrantFor = time.Second
	futureGrantFor  = 4 * time.Second
	minGrant        = 2
	maxGrant        = 1024
	// A grant that came to less than smallGrantBytes has waited for its turns, which a smaller one would too.
	smallGrantBytes = 32 << 10
	// futureBytes is about the most that a consumer is granted, in all shards, of repos that have yet to be loaded.
	// They may all come at once, and its live changes then wait for them.
	futureBytes = 16 << 20

	// A repo that is granted before it is loaded takes a page of its own, which costs several times as much as the repo.
	// So while a shard keeps up briskLoads a second, they gather for gatherFor, and are granted together. No change of one waits for that.
	briskLoads = 8
	gatherFor  = 500 * time.Millisecond
	// A long load pauses for seconds in each shard, and a grant ahead that was made meanwhile would last for hundreds of pages.
	mostBrisk = 10
)

// loadPace follows how fast a shard downloads repos. New accounts do not count, since each should come as its first commit.
type loadPace struct {
	downloads uint32
	at        time.Time
	brisk     int // rises with each brisk second, and falls with each other
}

// isBrisk takes the tail's count. One burst is not enough.
func (p *loadPace) isBrisk(downloads uint32) bool {
	if elapsed := time.Since(p.at); elapsed >= time.Second {
		if float64(downloads-p.downloads) >= briskLoads*elapsed.Seconds() {
			p.brisk = min(p.brisk+1, mostBrisk)
		} else {
			p.brisk = max(p.brisk-int(elapsed/time.Second), 0)
		}
		p.downloads, p.at = downloads, time.Now()
	}
	return p.brisk > 1
}

// hasGathered reports whether a grant is due, with so many repos loaded since the last.
func (r *Reader[T]) hasGathered(l *shardFeed, waiting uint32) bool {
	has := l.req.From.Loads
	return has <= l.loads && (waiting >= l.grant || time.Since(l.grantedAt) >= gatherFor || r.sub.shared.tails[l.shard].changedLoad.Load() >= has)
}

// nextGrant sizes a grant by how the last one went.
func (l *shardFeed) nextGrant() uint32 {
	history, usual := l.req.From.Loads < l.loads, futureGrantFor
	if history {
		usual = historyGrantFor
	}
	switch took := time.Since(l.grantedAt); {
	case took < usual/8 && history && l.grantBytes < leastPageBytes: // Each grant waits for Raft, which is most of a narrow filter's time.
		return l.grant * 16
	case took < usual/8:
		return l.grant * 4
	case took < usual/2, history && l.grantBytes < smallGrantBytes/2:
		return l.grant * 2
	case took > 2*usual && (!history || l.grantBytes > smallGrantBytes):
		return l.grant / 2
	}
	return l.grant
}

// futureRepos is a shard's share of futureBytes.
func (r *Reader[T]) futureRepos() uint32 {
	repoBytes := max(r.readBytes/max(r.readRepos, 1), 1)
	return uint32(min(futureBytes/len(r.sub.feeds)/repoBytes, maxGrant))
}

// askForRepos has a shard feed that is at the end of its log granted more, if it is running out.
func (r *Reader[T]) askForRepos(l *shardFeed) {
	has, gathers := l.req.From.Loads, !r.sub.history && l.pace.isBrisk(r.sub.shared.tails[l.shard].downloads.Load())
	if r.sub.name == "" || l.req.From.Log < l.granted.Load() || has > l.loads+l.grant/2 {
		return
	}
	from := min(has, l.loads)
	waiting := l.loads - from
	if gathers && !r.hasGathered(l, waiting) {
		return
	}
	if !l.grantedAt.IsZero() && from > l.grantFrom {
		r.readRepos, r.readBytes = r.readRepos+int(from-l.grantFrom), r.readBytes+l.grantBytes
	}
	if !gathers {
		l.grant = max(min(l.nextGrant(), maxGrant, waiting+r.futureRepos()), minGrant)
	} else if waiting >= l.grant {
		l.grant = max(min(l.nextGrant(), maxGrant, 2*waiting), minGrant)
	}
	l.grantedAt, l.grantFrom, l.grantBytes = time.Now(), from, 0
	upTo := from + l.grant
	if gathers && waiting > 0 {
		upTo = min(upTo, l.loads)
	} else if gathers { // The load may have ended.
		upTo = from + minGrant
	}
	if len(l.req.Filter.DIDs) > 0 {
		upTo = changelog.AllLoads // Only a few of them can be its own.
	}
	if r.sub.history {
		if upTo, l.end = l.loads, l.loads; has >= upTo {
			return
		}
	}
	l.grantTo = upTo
	l.granted.Store(math.MaxUint64)
	req := l.req
	r.sub.done.Go(func() {
		position, err := r.sub.service.node.Grant(r.sub.ctx, l.shard, r.sub.name, upTo)
		if errors.Is(err, changelog.ErrUnknownConsumer) { // Only a position can tell a drop from a loss.
			_, judged := r.sub.service.node.ReadChanges(r.sub.ctx, l.shard, req)
			err = cmp.Or(judged, err)
		}
		if err != nil {
			r.sub.stop(fmt.Errorf("shard %d: %w", l.shard, err))
		}
		l.granted.Store(position)
		l.makeDue()
	})
}
