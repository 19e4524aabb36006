package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster"
	"github.com/larkfeed/atmirror/internal/shard"
	"github.com/larkfeed/atmirror/internal/store"
)

// ErrLogGone reports a position that a log no longer has, or never had.
var ErrLogGone = errors.New("the log does not hold this position")

// LogItem is one item of a log.
type LogItem = store.LogItem

// LogPage is a run of one shard's log.
type LogPage struct {
	Items []LogItem
	// After is the position before the first item, and Head the end of the log.
	After, Head uint64
}

type logCalls struct {
	ack     *cluster.Method[ackRequest, none]
	readLog *cluster.Method[logRequest, LogPage]
}

type ackRequest struct {
	Name     string
	Position uint64
}

type logRequest struct {
	App      appRef
	After    uint64
	MaxBytes int
	Wait     time.Duration
}

func (n *Node) registerLogCalls() logCalls {
	return logCalls{
		ack: onLeader(n, "consumer.ack", func(ctx context.Context, l *shard.Leader, r ackRequest) error {
			return l.Ack(ctx, r.Name, r.Position-min(r.Position, n.logShift()))
		}),
		readLog: cluster.Register(n.cluster, "log.read", cluster.AnyReplica, n.tailShiftedLog),
	}
}

// tailShiftedLog is tailLog in the positions that readers see.
func (n *Node) tailShiftedLog(ctx context.Context, s int, r logRequest) (LogPage, error) {
	shift := n.logShift()
	if r.After != 0 && r.After <= shift {
		return LogPage{}, fmt.Errorf("%w: it is from before a restore", ErrLogGone)
	}
	r.After -= min(r.After, shift)
	page, err := n.tailLog(ctx, s, r)
	page.After, page.Head = page.After+shift, page.Head+shift
	for i := range page.Items {
		page.Items[i].End += shift
	}
	return page, err
}

// logEnd says where a log ends until the shard changes. It saves a reader that
// has just had everything from looking again at once.
type logEnd struct {
	changed <-chan struct{}
	head    uint64
}

// tailLog waits for items. What a replica has applied is committed, so items
// need no barrier. Saying that there are none, or that the position is wrong,
// does: a node that is cut off must fall silent.
func (n *Node) tailLog(ctx context.Context, s int, r logRequest) (page LogPage, err error) {
	read := func(v store.View) (err error) {
		page, err = n.readLog(v, r)
		return err
	}
	if err := n.keepUp(ctx, s); err != nil {
		return page, err
	}
	timeout := time.NewTimer(r.Wait)
	defer timeout.Stop()
	key := appKey{r.App, store.Shard(s)}
	for waiting := r.After != 0; waiting; {
		changed := n.cluster.Replicas().Changed(uint16(s))
		if end, _ := n.logEnds.Load(key); end != (logEnd{changed, r.After}) {
			if err = n.committed(s, read); err != nil {
				n.logEnds.Delete(key)
				break
			} else if len(page.Items) > 0 {
				n.logEnds.Store(key, logEnd{changed, page.Head})
				return page, nil
			}
		}
		select {
		case <-changed:
		case <-timeout.C:
			waiting = false
		case <-ctx.Done():
			return LogPage{}, ctx.Err()
		}
	}
	err = n.current(ctx, s, read)
	return page, err
}

func (n *Node) readLog(v store.View, r logRequest) (LogPage, error) {
	if id, known := n.appIDs.Load(appKey{r.App, v.Shard}); known && r.After != 0 {
		if items, head, ok := v.TailLog(id.(uint32), r.After, r.MaxBytes); ok {
			return LogPage{items, r.After, head}, nil
		}
	}
	a, err := n.findApp(v, r.App)
	if err != nil {
		return LogPage{}, err
	}
	page := LogPage{After: cmp.Or(r.After, max(a.Acked, a.Start))}
	if page.Head, err = v.LogHead(a); err != nil {
		return LogPage{}, err
	}
	switch {
	case a.Dropping:
		return LogPage{}, ErrUnknownConsumer
	case a.Lapsed:
		return LogPage{}, fmt.Errorf("%w: the consumer fell too far behind; drop it and start again", ErrLogGone)
	case n.restoredSince(a):
		return LogPage{}, ErrRestored
	case page.After < a.Start:
		return LogPage{}, fmt.Errorf("%w: it is older than what is kept", ErrLogGone)
	case page.After > page.Head:
		return LogPage{}, fmt.Errorf("%w: it is past the end", ErrLogGone)
	case page.After == page.Head:
		return page, nil
	}
	page.Items, err = v.ReadLog(a.ID, page.After, min(r.MaxBytes, maxPageBytes), true)
	if errors.Is(err, store.ErrLogPosition) {
		err = fmt.Errorf("%w: it is inside an item", ErrLogGone)
	}
	return page, err
}

// ReadLog returns a consumer's items after a position in one shard, waiting a
// while if there are none. Position 0 stands for the last acknowledgement.
func (n *Node) ReadLog(ctx context.Context, name string, shard int, after uint64, maxBytes int, wait time.Duration) (LogPage, error) {
	return n.calls.readLog.Call(ctx, shard, logRequest{appRef{Name: name, Consumer: true}, after, maxBytes, wait})
}

// Log returns the app's items after a position in one shard, waiting a while if
// there are none. Position 0 stands for the oldest item that is kept.
func (r *Reader) Log(ctx context.Context, shard int, after uint64, maxBytes int, wait time.Duration) (LogPage, error) {
	ref, err := r.app(ctx)
	if err != nil {
		return LogPage{}, err
	} else if shard < 0 || shard >= r.n.Shards() {
		return LogPage{}, fmt.Errorf("%w shard %d", ErrInvalid, shard)
	}
	return r.n.calls.readLog.Call(ctx, shard, logRequest{ref, after, maxBytes, wait})
}

// AckLog records a consumer's position in each shard. Zeros are left out.
func (n *Node) AckLog(ctx context.Context, name string, positions []uint64) error {
	reqs := map[int]ackRequest{}
	for s, position := range positions {
		if position != 0 {
			reqs[s] = ackRequest{name, position}
		}
	}
	_, err := n.calls.ack.CallEach(ctx, reqs)
	return err
}
