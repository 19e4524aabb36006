package query

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/store"
	"github.com/larkfeed/atmirror/internal/store/layers"
)

// mostUnindexed bounds the layers that one group reads beside the index. So while that is being made, a read's
// memory and turns stay as small as if it went through the shards one by one.
const mostUnindexed = 512

// group is shards of a pass that are read as one, since they have an app under the same ID.
type group struct {
	app       uint32
	places    []int // in the pass
	views     []store.View
	unindexed int
}

// groups returns those of the shards that have an app whole. Unless joint is set, each has one. fn is shown each such shard.
func (p *pass) groups(ref AppRef, joint bool, fn func(i int, v store.View) error) (groups []*group) {
	apps, unindexed := make([]uint32, len(p.shards)), make([]int, len(p.shards))
	p.each(func(i int, v store.View) error {
		a, err := p.q.completeApp(v, ref)
		if apps[i] = a.ID; err == nil {
			unindexed[i], err = layers.Unindexed(v)
		}
		if err != nil {
			return err
		}
		return fn(i, v)
	})
	for i, s := range p.shards {
		if p.errs[i] != nil {
			continue
		}
		at := -1
		if joint {
			at = slices.IndexFunc(groups, func(g *group) bool { return g.app == apps[i] && g.unindexed+unindexed[i] <= mostUnindexed })
		}
		if at < 0 {
			at, groups = len(groups), append(groups, &group{app: apps[i]})
		}
		g := groups[at]
		if at == 0 && joint && g.places == nil {
			g.places, g.views = make([]int, 0, len(p.shards)), make([]store.View, 0, len(p.shards))
		}
		g.places, g.views, g.unindexed = append(g.places, i), append(g.views, store.View{Shard: store.Shard(s), Reader: p.moment}), g.unindexed+unindexed[i]
	}
	return groups
}

// eachGroup is each for groups. All of one's shards fail or none. If it is the fault of one, the others are asked for again.
func (p *pass) eachGroup(groups []*group, read func(*group) error) {
	failures, unread := make([]error, len(groups)), make([]bool, len(groups))
	places := make([]int, len(groups))
	for n, g := range groups {
		places[n], unread[n] = g.places[0], true
	}
	p.eachOf(places, func(n, _ int, _ store.View) error {
		failures[n], unread[n] = read(groups[n]), false
		return nil
	})
	for n, g := range groups {
		err := failures[n]
		culprit, its := layers.FailedShard(err)
		if unread[n] {
			err = p.errs[g.places[0]]
		} else if its || errors.Is(err, layers.ErrIndexDropped) {
			err = fmt.Errorf("%w: %s", rpc.ErrRetry, err.Error())
		}
		for _, i := range g.places {
			if p.errs[i] = err; its && p.shards[i] == int(culprit) {
				p.errs[i] = p.q.scrub.At(p.moment, int(culprit), func(store.View) error { return failures[n] })
			}
		}
	}
}

// groupRead is what a read of one group is given.
type groupRead[T any] struct {
	*group
	// args has each shard's. They differ only as the caller of jointly lets them.
	args []T
	// items, unless it is 0, bounds the answer of a group of several shards.
	items int
	room  *room
	pass  *pass
	// alone is set if its pass has no other group.
	alone bool
}

// others returns the shards for which the first answers.
func (g *group) others() (shards []int) {
	for _, v := range g.views[1:] {
		shards = append(shards, int(v.Shard))
	}
	return shards
}

// limit returns how many items the group is to give, if each of its shards was asked for so many.
func (g groupRead[T]) limit(each int) int { return max(each, min(each*len(g.views), g.items)) }

// onGroups is onApp for a read of counters or index entries. A group's first shard answers for it, in the room of all.
func onGroups[T, Resp any](q *Service, name string, usual func(T) int, read func(groupRead[T]) (Resp, error)) sizedMethod[appRequest[T], Resp] {
	m := registerPass(q, name, costly, func(r appRequest[T]) int { return usual(r.Arg) }, func(p *pass, reqs []sizedRequest[appRequest[T]], answers []sizedAnswer[Resp]) {
		groups := p.groups(reqs[0].Req.App, reqs[0].Joint > 0, func(i int, v store.View) (err error) {
			answers[i].Gaps, err = reqs[i].answer(v)
			return err
		})
		p.eachGroup(groups, func(g *group) error {
			r := groupRead[T]{g, make([]T, len(g.places)), reqs[0].Joint, &room{ctx: p.ctx}, p, len(groups) == 1}
			for n, i := range g.places {
				r.args[n], r.room.size = reqs[i].Req.Arg, r.room.size+min(reqs[i].Room, anyRoom-r.room.size)
			}
			resp, err := read(r)
			if err == nil {
				answers[g.places[0]].Resp = resp
			} else if !errors.Is(err, errNoRoom) {
				return err
			}
			for n, i := range g.places {
				share := (r.room.used + len(g.places) - n - 1) / len(g.places)
				if answers[i].Used = min(share, reqs[i].Room); err != nil {
					answers[i].Used = max(share, reqs[i].Room+1)
				}
			}
			return nil
		})
	})
	m.marks = q
	return m
}
