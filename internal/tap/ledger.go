package tap

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/syncx"
)

const (
	// storeAfter gathers doubts for one write, and spaces the tries of one that fails.
	storeAfter = 200 * time.Millisecond
	// doubtsAtOnce keeps a write, and a row, under a megabyte.
	doubtsAtOnce = 1024
	// doubtBytes is about the memory of one.
	doubtBytes = 200
	// unpinned is the position of a doubt that holds no saved position back.
	unpinned = math.MaxUint64
	// lastStorePatience is how long a stopping node waits for its doubts to be stored.
	lastStorePatience = 2 * time.Second
)

// mostDoubts is the number at which no shard is read until some are stored.
var mostDoubts = int64(heldBytes / 4 / doubtBytes)

// doubt is what one copy of an event said, and until when it may be applied.
type doubt struct {
	did   string
	said  store.Said
	until time.Time
	at    uint64 // the event's position in the log, or unpinned
}

// ledger has a node's doubts until their shards have stored them. It outlasts hubs and connections.
type ledger struct {
	// stores reports whether shards can. Until then, see oldformat7.go.
	stores  func() bool
	shardOf func(did string) int
	put     func(ctx context.Context, shard int, d []store.Doubt) (more bool, _ error)
	count   atomic.Int64

	mu      sync.Mutex
	doubts  map[int][]doubt
	storing map[int]bool
	// start has keep called for a shard. It is nil once the ledger is closed.
	start func(shard int)
	stop  context.CancelFunc
	done  sync.WaitGroup
}

func (l *ledger) open() {
	var ctx context.Context
	ctx, l.stop = context.WithCancel(context.Background())
	l.doubts, l.storing = map[int][]doubt{}, map[int]bool{}
	l.start = func(shard int) { l.done.Go(func() { l.keep(ctx, shard) }) }
}

func (l *ledger) close() {
	l.mu.Lock()
	l.start = nil
	l.mu.Unlock()
	defer l.stop()
	defer time.AfterFunc(lastStorePatience, l.stop).Stop()
	l.done.Wait()
}

// add has a shard written to soon, even without a doubt.
func (l *ledger) add(shard int, doubts ...doubt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubts[shard] = append(l.doubts[shard], doubts...)
	if l.count.Add(int64(len(doubts))); l.start != nil && !l.storing[shard] {
		l.storing[shard] = true
		l.start(shard)
	}
}

// report doubts a copy that the hub may know nothing of. A fault may also have left the app with a handle's earlier verdict.
func (l *ledger) report(event []byte, until time.Time, fault bool) {
	if l.stores() && l.count.Load() < 2*mostDoubts {
		did, said := parseEvent(event)
		said.Undone = fault && said.Status == "active"
		l.add(l.shardOf(did), doubt{did, said, until, unpinned})
	}
}

func (l *ledger) full() bool { return l.count.Load() >= mostDoubts }

func (l *ledger) unstoredFrom(shard int) (at uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	at = unpinned
	for i := range l.doubts[shard] {
		at = min(at, l.doubts[shard][i].at)
	}
	return at
}

// keep writes to a shard until it has all its doubts, and has logged the mends that are due.
func (l *ledger) keep(ctx context.Context, shard int) {
	for syncx.Sleep(ctx, storeAfter) {
		more, err := l.store(ctx, shard, time.Now())
		for more && err == nil {
			more, err = l.store(ctx, shard, time.Now())
		}
		l.mu.Lock()
		going := len(l.doubts[shard]) > 0
		l.storing[shard] = going
		if l.mu.Unlock(); !going {
			return
		}
	}
}

// store makes one write, and reports whether a whole further one is due.
func (l *ledger) store(ctx context.Context, shard int, now time.Time) (more bool, _ error) {
	l.mu.Lock()
	batch := l.doubts[shard][:min(len(l.doubts[shard]), doubtsAtOnce)]
	l.mu.Unlock()
	type row struct {
		did  string
		wait time.Duration
	}
	var req []store.Doubt
	rows := map[row]int{}
	for _, d := range batch {
		r := row{d.did, (max(d.until.Sub(now), 0) + storeAfter - 1).Truncate(storeAfter)}
		i, ok := rows[r]
		if !ok {
			i, rows[r] = len(rows), len(rows)
			req = append(req, store.Doubt{DID: d.did, Wait: r.wait})
		}
		if said := &req[i].Said; len(*said) == 0 || (*said)[len(*said)-1] != d.said {
			*said = append(*said, d.said)
		}
	}
	more, err := l.put(ctx, shard, req)
	if err != nil {
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.doubts[shard] = l.doubts[shard][len(batch):]; len(l.doubts[shard]) < doubtsAtOnce {
		l.doubts[shard] = slices.Clone(l.doubts[shard])
	}
	l.count.Add(-int64(len(batch)))
	return more || len(l.doubts[shard]) >= doubtsAtOnce, nil
}
