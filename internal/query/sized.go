package query

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/sched"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/version"
)

const (
	// A client is charged readCost times the bytes that it reads: they are decoded, converted and encoded again.
	readCost = 4
	// entryBytes is what an entry of an answer takes beside its contents.
	entryBytes = 128
	// anyRoom is for the program's own reads, which no budget bounds.
	anyRoom = math.MaxInt
)

var errNoRoom = errors.New("the answer does not fit the room that its caller has reserved")

// room is the memory that a caller has reserved for one shard's answer.
type room struct {
	ctx        context.Context
	size, used int
	passed     int
}

// use counts an entry of n bytes. It also fails once the caller has left.
func (r *room) use(n int) error {
	if r.used += n + entryBytes; r.used > r.size {
		return errNoRoom
	}
	return r.pass()
}

// stepRows take under a millisecond, even if each needs a seek.
const stepRows = 16

// pass counts a row. A group may have very many, so it lets more urgent work have the core.
func (r *room) pass() error {
	if r.passed++; r.passed%stepRows == 0 {
		return sched.Step(r.ctx)
	}
	return r.ctx.Err()
}

type sizedRequest[Req any] struct {
	Req  Req
	Room int
	// Joint, if set, lets one shard answer for several, with up to so many items. The others' answers are then empty.
	Joint   int `cbor:",omitempty"`
	gapsAsk `cbor:",omitempty"`
}

// sizedAnswer has no Resp if Used is more than the room.
type sizedAnswer[Resp any] struct {
	Resp Resp
	Used int
	Gaps Gaps `cbor:",omitempty"`
}

// sizedMethod is a read whose answers may be large. Its caller reserves their memory first, so the
// client's budget holds on whichever nodes they are read. A shard whose answer does not fit drops it,
// and is asked again with more room.
type sizedMethod[Req, Resp any] struct {
	gate   *gate
	turns  *turns
	effort effort
	method *rpc.Method[sizedRequest[Req], sizedAnswer[Resp]]
	usual  func(Req) int // the bytes that an answer seldom exceeds
	// marks, if set, notes the mirror's gaps on the caller's request.
	marks *Service
	joint int
	// alike says that all shards have one request, so that each node is sent it once.
	alike bool
}

func registerSized[Req, Resp any](q *Service, name string, e effort, usual func(Req) int, read func(store.View, Req, *room) (Resp, error)) sizedMethod[Req, Resp] {
	return registerPass(q, name, e, usual, func(p *pass, reqs []sizedRequest[Req], answers []sizedAnswer[Resp]) {
		p.each(func(i int, v store.View) error {
			room := &room{ctx: p.ctx, size: reqs[i].Room}
			resp, err := read(v, reqs[i].Req, room)
			if answers[i].Used = room.used; errors.Is(err, errNoRoom) {
				return nil
			} else if err != nil {
				return err
			}
			answers[i].Resp = resp
			answers[i].Gaps, err = reqs[i].answer(v)
			return err
		})
	})
}

// registerPass is registerSized for a read that goes through the shards by itself.
func registerPass[Req, Resp any](q *Service, name string, e effort, usual func(Req) int, read func(*pass, []sizedRequest[Req], []sizedAnswer[Resp])) sizedMethod[Req, Resp] {
	handler := func(ctx context.Context, shards []int, reqs []sizedRequest[Req]) ([]sizedAnswer[Resp], []error) {
		answers := make([]sizedAnswer[Resp], len(shards))
		if reqs[0].Room != anyRoom && memory.ClaimOf(ctx) == nil { // The client is another node's.
			claim, size := memory.Clients.Open(), 0
			defer claim.Close()
			for _, r := range reqs {
				size += r.Room
			}
			if err := claim.Take(ctx, 2*int64(size)); err != nil { // the answers, and their encoding
				return answers, slices.Repeat([]error{err}, len(shards))
			}
		}
		return answers, q.pass(ctx, shards, e, func(p *pass) { read(p, reqs, answers) })
	}
	return sizedMethod[Req, Resp]{q.gate, q.turns, e, rpc.RegisterJoint(q.cluster.Calls(), name, handler), usual, nil, 0, false}
}

// Call asks one shard.
func (m sizedMethod[Req, Resp]) Call(ctx context.Context, s int, req Req) (Resp, error) {
	resps, err := m.CallEach(ctx, map[int]Req{s: req})
	return resps[s], err
}

// CallEach asks some shards, each with its own request.
func (m sizedMethod[Req, Resp]) CallEach(ctx context.Context, reqs map[int]Req) (map[int]Resp, error) {
	return m.callWithin(ctx, reqs, anyRoom)
}

// jointly returns the method for calls whose requests are alike, and whose answers are merged into up to so many items.
func (m sizedMethod[Req, Resp]) jointly(items int) sizedMethod[Req, Resp] {
	if m.marks.cluster.ActiveVersion() >= version.Seventh {
		m.joint = items
	}
	return m
}

// callWithin is CallEach, but returns memory.ErrTooLarge rather than ask again for more than most bytes.
func (m sizedMethod[Req, Resp]) callWithin(ctx context.Context, reqs map[int]Req, most int) (map[int]Resp, error) {
	if m.effort == costly {
		done, err := m.turns.admit(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	var ask gapsAsk
	told := make([]Gaps, 0, len(reqs))
	if m.marks != nil {
		_, first := reqs[0]
		ask = m.marks.askGaps(ctx, first)
		defer func() {
			m.marks.noteTold(ctx, ask, told)
			m.marks.noteLosses(ctx, maps.Keys(reqs))
		}()
	}
	claim := memory.ClaimOf(ctx)
	asking := make(map[int]sizedRequest[Req], len(reqs))
	for s, req := range reqs {
		size := m.usual(req)
		if claim == nil && most == anyRoom {
			size = anyRoom
		}
		asking[s] = sizedRequest[Req]{req, size, m.joint, ask}
	}
	resps, used := make(map[int]Resp, len(reqs)), 0
	for len(asking) > 0 {
		if m.alike {
			evenRooms(asking)
		}
		var reserved int64 // It means nothing without a claim.
		for _, r := range asking {
			reserved += readCost * int64(r.Room)
		}
		if err := m.gate.reserve(ctx, reserved, maps.Keys(asking)); err != nil {
			return nil, err
		}
		answers, err := watched(ctx, m.gate, maps.Keys(asking), func(ctx context.Context) (map[int]sizedAnswer[Resp], error) {
			return m.send(ctx, asking)
		})
		wanted := 0
		for s, answer := range answers {
			if r := asking[s]; answer.Used > r.Room {
				r.Room = max(4*r.Room, answer.Used+r.Room)
				asking[s], wanted = r, wanted+r.Room
			} else {
				resps[s], used, told = answer.Resp, used+answer.Used, append(told, answer.Gaps)
				delete(asking, s)
			}
		}
		claim.Keep(readCost * int64(used))
		claim.Add(-reserved)
		if err != nil {
			return nil, err
		} else if wanted > 0 && used+wanted > most {
			return nil, memory.ErrTooLarge
		}
	}
	return resps, nil
}

func evenRooms[Req any](asking map[int]sizedRequest[Req]) {
	var largest sizedRequest[Req]
	for _, r := range asking {
		if r.Room >= largest.Room {
			largest = r
		}
	}
	for s := range asking {
		asking[s] = largest
	}
}

func (m sizedMethod[Req, Resp]) send(ctx context.Context, asking map[int]sizedRequest[Req]) (map[int]sizedAnswer[Resp], error) {
	if !m.alike {
		return m.method.CallEach(ctx, asking)
	}
	shards := slices.Collect(maps.Keys(asking))
	all, err := m.method.CallSome(ctx, shards, asking[shards[0]])
	answers := make(map[int]sizedAnswer[Resp], len(all))
	for i, answer := range all {
		answers[shards[i]] = answer
	}
	return answers, err
}

// callAlike is CallEach with one request, which groups of shards answer together.
func (m sizedMethod[Req, Resp]) callAlike(ctx context.Context, shards iter.Seq[int], req Req) (map[int]Resp, error) {
	reqs := map[int]Req{}
	for s := range shards {
		reqs[s] = req
	}
	m.alike = true
	return m.jointly(1).CallEach(ctx, reqs)
}
