package permit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror/internal/hosts/limiter/budget"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// rig is three nodes, one shard and hosts that allow limit requests a second.
// It runs on synctest's clock.
type rig struct {
	ctx     context.Context
	wg      sync.WaitGroup
	brokers [3]*Broker
	limit   int

	mu      sync.Mutex
	rng     *rand.Rand
	leader  *Desk
	reaches [3]*Desk // by node
	saved   map[string]*Saved
	lossy   bool // calls are lost, or run twice
	dead    bool // the hosts
	// Until thaws, the hosts take in no request, or with onlyFirst none that node 0 sent.
	thaws     time.Time
	onlyFirst bool
	calls     int
	used      map[string]int // by host and second
	refused   int
	served    [3][priority.NumClasses]int
}

func withRig(t *testing.T, limit int, fn func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		r := &rig{ctx: ctx, limit: limit, rng: rand.New(rand.NewPCG(1, 2)), saved: map[string]*Saved{}, used: map[string]int{}}
		r.elect(0, 1, 2)
		for node := range r.brokers {
			r.brokers[node] = NewBroker(func(string) int { return 0 }, Timed(func(_ context.Context, reqs map[int]TimedRequest) (map[int]TimedReply, error) {
				return r.send(node, reqs[0])
			}))
			r.wg.Go(func() { r.brokers[node].Run(ctx) })
		}
		defer r.wg.Wait()
		defer cancel()
		fn(t, r)
	})
}

// elect makes a new leader, which the given nodes find. The old one is not told.
func (r *rig) elect(nodes ...int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.leader != nil {
		maps.Copy(r.saved, r.leader.Unsaved())
	}
	d := NewDesk(1, func(string) bool { return false })
	for host, s := range r.saved {
		if s != nil {
			d.Restore(host, *s)
		}
	}
	r.leader = d
	for _, node := range nodes {
		r.reaches[node] = d
	}
	r.wg.Go(func() {
		d.KeepLease(r.ctx, func(context.Context) error {
			time.Sleep(3 * time.Millisecond)
			r.mu.Lock()
			defer r.mu.Unlock()
			if r.leader != d {
				return errors.New("deposed")
			}
			return nil
		})
	})
}

func (r *rig) send(node int, req TimedRequest) (map[int]TimedReply, error) {
	time.Sleep(time.Millisecond)
	r.mu.Lock()
	r.calls++
	d, fault := r.reaches[node], -1
	if r.lossy {
		fault = r.rng.IntN(100)
	}
	r.mu.Unlock()
	switch fault {
	case 0:
		return nil, errors.New("request lost")
	case 1:
		d.ExchangeTimed(req)
		return nil, errors.New("reply lost")
	case 2:
		d.ExchangeTimed(req)
	}
	return map[int]TimedReply{0: d.ExchangeTimed(req)}, nil
}

// demand keeps one request of a class waiting at a node.
func (r *rig) demand(node int, host string, class priority.Class) {
	r.wg.Go(func() {
		for {
			p, err := r.brokers[node].Acquire(r.ctx, host, budget.Repo, class, true)
			if err != nil {
				return
			}
			r.mu.Lock()
			stall := max(0, time.Until(r.thaws))
			if r.onlyFirst && node != 0 {
				stall = 0
			}
			r.mu.Unlock()
			r.wg.Go(func() {
				time.Sleep(stall)
				outcome, headers := r.serve(node, host, class)
				time.Sleep(20 * time.Millisecond)
				p.Report(outcome, headers, stall+20*time.Millisecond)
				p.Finish(budget.Finish{Outcome: outcome, Took: stall + 20*time.Millisecond})
			})
		}
	})
}

func (r *rig) serve(node int, host string, class priority.Class) (budget.Outcome, budget.Headers) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dead {
		return budget.Failed, budget.Headers{}
	}
	second := time.Now().Unix()
	key := fmt.Sprint(host, " ", second)
	r.used[key]++
	h := budget.Headers{Limit: r.limit, Remaining: max(0, r.limit-r.used[key]), Window: time.Second, Reset: second + 1, ResetIn: 2 * time.Second}
	if r.used[key] > r.limit {
		r.refused++
		return budget.Refused, h
	}
	r.served[node][class]++
	return budget.Succeeded, h
}

// measure runs for d, and returns the requests served, in all and in detail.
func (r *rig) measure(d time.Duration) (total int, served [3][priority.NumClasses]int) {
	r.mu.Lock()
	r.served, r.calls = served, 0
	r.mu.Unlock()
	time.Sleep(d)
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, byClass := range r.served {
		for _, n := range byClass {
			total += n
		}
	}
	return total, r.served
}

// read returns one of the rig's counters, which the brokers go on changing.
func read(r *rig, counter *int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return *counter
}

func TestUrgencyHoldsAcrossNodesAndNodesShareAlike(t *testing.T) {
	withRig(t, 50, func(t *testing.T, r *rig) {
		for range 8 {
			r.demand(0, "h", priority.Backfill)
			r.demand(1, "h", priority.Backfill)
		}
		r.measure(3 * time.Second)
		total, served := r.measure(20 * time.Second)
		assert.GreaterOrEqual(t, total, 970)
		assert.InDelta(t, served[0][priority.Backfill], served[1][priority.Backfill], 100)

		for range 20 {
			time.Sleep(137 * time.Millisecond)
			start := time.Now()
			p, err := r.brokers[2].Acquire(r.ctx, "h", budget.Repo, priority.Repair, false)
			require.NoError(t, err)
			assert.Less(t, time.Since(start), 300*time.Millisecond)
			p.Return()
		}

		for range 16 {
			r.demand(2, "h", priority.Repair)
		}
		total, served = r.measure(20 * time.Second)
		t.Logf("repairs got %d of %d", served[2][priority.Repair], total)
		assert.Greater(t, served[2][priority.Repair], total*8/10)
		assert.Greater(t, served[0][priority.Backfill], 10)
		assert.Zero(t, read(r, &r.refused))
	})
}

func TestP6ADeposedOwnerAndItsSuccessorNeverBothGrant(t *testing.T) {
	withRig(t, 50, func(t *testing.T, r *rig) {
		for i := range 24 {
			r.demand(i%3, "h", priority.Class(i%4))
		}
		r.measure(3 * time.Second)
		for i := range 30 {
			r.elect(i%3, (i+1)%3) // The third node stays with an old owner.
			total, _ := r.measure(3*time.Second + time.Duration(i)*37*time.Millisecond)
			require.Greater(t, total, 50)
		}
		assert.Zero(t, read(r, &r.refused))
	})
}

func TestP6RequestsThatWaitAtAStalledHostStillCount(t *testing.T) {
	for _, c := range []struct {
		name                string
		onlyFirst, failover bool
	}{{"all wait", false, false}, {"one node's wait", true, false}, {"all wait through a failover", false, true}, {"one node's wait through a failover", true, true}} {
		t.Run(c.name, func(t *testing.T) {
			withRig(t, 50, func(t *testing.T, r *rig) {
				for i := range 24 {
					r.demand(i%3, "h", priority.Class(i%4))
				}
				for i := range time.Duration(12) {
					r.measure(3*time.Second + i*83*time.Millisecond)
					stall := time.Second + i*1700*time.Millisecond
					r.mu.Lock()
					r.thaws, r.onlyFirst = time.Now().Add(stall), c.onlyFirst
					r.mu.Unlock()
					if r.measure(stall / 3); c.failover {
						r.elect(0, 1, 2)
					}
					r.measure(stall*2/3 + 3*time.Second)
					total, _ := r.measure(4 * time.Second)
					require.Zero(t, read(r, &r.refused), "a stall of %v", stall)
					require.GreaterOrEqual(t, total, 150, "after a stall of %v", stall)
				}
			})
		})
	}
}

func TestALostCallLeavesNoRequestCountedForEver(t *testing.T) {
	withRig(t, 50, func(t *testing.T, r *rig) {
		r.demand(1, "h", priority.Backfill)
		r.measure(3 * time.Second)
		stuck := Want{Host: "h", Route: budget.Repo, Unanswered: 40}
		for seq := range uint64(100) {
			req := Request{Node: 7, Seq: seq + 1}
			if seq == 0 {
				req.Wants = []Want{stuck}
			}
			if seq != 50 { // That one said that they had ended.
				r.leader.Exchange(req)
			}
			if seq%50 == 20 {
				r.measure(0)
			}
			time.Sleep(maxPoll)
			if served := read(r, &r.served[1][priority.Backfill]); seq == 49 {
				assert.LessOrEqual(t, served, 40)
			} else if seq == 99 {
				assert.Greater(t, served, 100)
			}
		}
	})
}

func TestLostAndRepeatedCallsStrandNobody(t *testing.T) {
	withRig(t, 50, func(t *testing.T, r *rig) {
		r.mu.Lock()
		r.lossy = true
		r.mu.Unlock()
		for node := range 3 {
			r.demand(node, "h", priority.Backfill)
		}
		r.measure(time.Minute)
		total, served := r.measure(10 * time.Second)
		assert.Greater(t, total, 350)
		for node := range 3 {
			assert.Greater(t, served[node][priority.Backfill], 50)
		}
		assert.Zero(t, read(r, &r.refused))
	})
}

func TestAThousandHostsCostFewCalls(t *testing.T) {
	withRig(t, 10, func(t *testing.T, r *rig) {
		for i := range 1000 {
			r.demand(i%3, fmt.Sprint(i), priority.Backfill)
		}
		r.measure(2 * time.Second)
		total, _ := r.measure(2 * time.Second)
		assert.Greater(t, total, 19_000)
		assert.LessOrEqual(t, read(r, &r.calls), 3*2*int(time.Second/minPoll)+3)
		assert.Zero(t, read(r, &r.refused))
	})
}

func TestOnlyThePatientWaitForAHostThatIsDown(t *testing.T) {
	withRig(t, 50, func(t *testing.T, r *rig) {
		r.dead = true
		r.demand(0, "h", priority.Backfill)
		r.measure(time.Minute)
		_, err := r.brokers[1].Acquire(r.ctx, "h", budget.Repo, priority.Repair, false)
		require.ErrorAs(t, err, new(*DownError))
		r.mu.Lock()
		r.dead = false
		r.mu.Unlock()
		total, _ := r.measure(time.Minute)
		assert.Greater(t, total, 100)
	})
}
