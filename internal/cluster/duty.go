package cluster

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// rollCallEvery is how often a node asks whether those on duty are still there.
const rollCallEvery = 200 * time.Millisecond

// Duties deals numbered jobs out evenly over the members, and streams from
// whichever has one. A job goes to the next member while its own is draining,
// stopping, unfit, distant or out of reach, or has declined.
//
// Nothing is agreed: each node goes by the layout and by who answers it. So for
// a moment, or across a partition, a job can have two holders or none.
type Duties[Req any] struct {
	c        *Cluster
	stream   *rpc.Stream[Req]
	roll     *rpc.NodeMethod[struct{}, reluctance]
	answers  atomic.Pointer[rollCall] // the last
	declined atomic.Bool

	mu      sync.Mutex
	present map[NodeID]presence
}

// rollCall has the answers of the members that were asked. The others count as eager.
type rollCall map[NodeID]reluctance

// presence lasts until a member misses a roll call, or becomes more reluctant.
type presence struct {
	ctx context.Context
	end func()
}

// RegisterDuties adds a set of jobs. Call it before Start.
func RegisterDuties[Req any](c *Cluster, name string, handler func(context.Context, Req, io.Writer) error) *Duties[Req] {
	d := &Duties[Req]{
		c: c, present: map[NodeID]presence{},
		stream: rpc.RegisterStream(c.calls, name, rpc.NamedNode, func(ctx context.Context, _ int, req Req, w io.Writer) error {
			return handler(ctx, req, w)
		}),
	}
	d.roll = rpc.RegisterNode(c.calls, name+".roll", func(context.Context, struct{}) (reluctance, error) {
		if c.stopping.Load() || d.declined.Load() {
			return absent, nil
		}
		return reluctanceOf(c.Fitness()), nil
	})
	d.answers.Store(&rollCall{})
	return d
}

// Watch keeps track of who holds the first jobs(), until ctx ends.
func (d *Duties[Req]) Watch(ctx context.Context, jobs func() int) {
	for syncx.Sleep(ctx, rollCallEvery) {
		var asked []NodeID
		for job := range jobs() {
			holder, passed := d.holder(job)
			if holder == 0 {
				d.declined.Store(false)
			}
			asked = append(append(asked, passed...), holder)
		}
		slices.Sort(asked)
		asked = slices.DeleteFunc(slices.Compact(asked), func(id NodeID) bool { return id == 0 })
		callCtx, cancel := context.WithTimeout(ctx, surveyTimeout)
		answers := rollCall{}
		for i, answer := range d.roll.CallEach(callCtx, asked, nothing) {
			if answers[asked[i]] = answer.Resp; answer.Err != nil {
				answers[asked[i]] = absent
			}
		}
		cancel()
		before := *d.answers.Swap(&answers)
		d.mu.Lock()
		for id, answer := range answers {
			if p, ok := d.present[id]; ok && (answer == absent || answer > before[id]) {
				p.end()
				delete(d.present, id)
			}
		}
		d.mu.Unlock()
	}
}

func (d *Duties[Req]) presenceOf(id NodeID) context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	p, ok := d.present[id]
	if !ok {
		p.ctx, p.end = context.WithCancel(d.c.ctx)
		d.present[id] = p
	}
	return p.ctx
}

func (d *Duties[Req]) holder(job int) (holder NodeID, passed []NodeID) {
	return d.c.view.Load().onDuty(job, *d.answers.Load())
}

// onDuty returns a job's holder, or 0, and the reluctant members that were passed in the search.
func (l *layout) onDuty(job int, answers rollCall) (holder NodeID, passed []NodeID) {
	n, least := len(l.Nodes), absent
	for turn := range n {
		if turn > 0 { // One member's jobs go to different stand-ins.
			turn = 1 + (turn-1+job/n)%(n-1)
		}
		switch m := l.Nodes[(job+turn)%n]; {
		case m.Dead || m.Draining:
		case answers[m.ID] == eager:
			return m.ID, passed
		default:
			if passed = append(passed, m.ID); answers[m.ID] < least {
				holder, least = m.ID, answers[m.ID]
			}
		}
	}
	return holder, passed
}

// Decline passes this node's jobs on, until it restarts or no other will have them.
func (d *Duties[Req]) Decline() { d.declined.Store(true) }

// Mine reports whether this node holds a job.
func (d *Duties[Req]) Mine(job int) bool {
	holder, _ := d.holder(job)
	return holder == d.c.id
}

// Open is like [rpc.Stream.Open] on a job's holder, but tries only once. The stream
// breaks when the holder misses a roll call, which is sooner than the transport would notice.
func (d *Duties[Req]) Open(ctx context.Context, job int, req Req) (io.ReadCloser, error) {
	holder, _ := d.holder(job)
	if holder == 0 {
		return nil, errors.New("every node is draining or out of reach")
	}
	ctx, release := syncx.Within(ctx, d.presenceOf(holder))
	body, err := d.stream.OpenOn(ctx, holder, 0, req)
	if err != nil {
		release()
		return nil, err
	}
	return dutyBody{body, release}, nil
}

type dutyBody struct {
	io.ReadCloser
	release func()
}

func (b dutyBody) Close() error {
	defer b.release()
	return b.ReadCloser.Close()
}
