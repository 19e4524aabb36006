package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/cluster/rpc"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrRefused matches a request that names no node, or that would harm the cluster.
var ErrRefused = errors.New("refused")

// requestTimeout bounds the wait for a controller.
const requestTimeout = 30 * time.Second

type changeKind uint8

const (
	changeJoin changeKind = iota
	changeDrain
	changeResume
	changeRemove
	changeRestored
	changeListTaken
	changeRequire
	changeRecover
	changeRecovered
)

// change is a request to the controller.
type change struct {
	Kind changeKind
	Node NodeID
	Addr string // for changeJoin, or a barred one for changeResume

	Rewound time.Duration `cbor:",omitempty"` // for changeRestored
	HasList bool          `cbor:",omitempty"` // likewise
	Origin  string        `cbor:",omitempty"` // likewise
	Present string        `cbor:",omitempty"` // likewise

	Required int `cbor:",omitempty"` // for changeRequire

	Recovery  *recovery         `cbor:",omitempty"` // for changeRecover
	Recovered map[int]Recovered `cbor:",omitempty"` // for changeRecovered and changeRestored
}

func (c *Cluster) request(ctx context.Context, ch change) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	l, err := c.own.change.Call(ctx, c.view.Load().metaSlot(), ch)
	c.adopt(l)
	return l, err
}

func (c *Cluster) changeLine(int) *rpc.Line {
	if ctl := c.controller.Load(); ctl != nil {
		return &ctl.changes
	}
	return nil
}

func (c *Cluster) serveChange(ctx context.Context, _ int, t rpc.Ticket, ch change) (*layout, error) {
	ctl := c.controller.Load()
	if ctl == nil {
		return nil, rpc.ErrRetry
	}
	if ch.Kind == changeJoin {
		// Finding the node at the address proves that its predecessor there is gone.
		if err := c.callBack(ctx, member{ID: ch.Node, Addr: ch.Addr}); err != nil {
			return nil, err
		}
	}
	if err := ctl.lead.Confirm(ctx); err != nil {
		return nil, err
	}
	leave, err := ctl.changes.Enter(ctx, t)
	if err != nil {
		return nil, err
	}
	defer leave()
	l, err := ctl.update(ch.apply)
	ctl.wake.Raise()
	return l, err
}

func (ch change) apply(l *layout) error {
	m, removed := l.member(ch.Node), slices.Contains(l.Removed, ch.Node)
	switch {
	case ch.Kind == changeRestored:
		l.Restoring, l.Rewound, l.AwaitsList, l.Origin = false, ch.Rewound, ch.HasList, ch.Origin
		l.Present, l.Recovered = ch.Present, ch.Recovered
	case ch.Kind == changeListTaken:
		l.AwaitsList, l.Present = false, ""
	case ch.Kind == changeRecover:
		ch.Recovery.apply(l)
	case ch.Kind == changeRecovered:
		l.endRecovery(ch.Recovered)
	case ch.Kind == changeRequire:
		l.Required = max(l.Required, ch.Required)
	case ch.Kind == changeResume && slices.Contains(l.Barred, ch.Addr):
		l.unbar(ch.Addr)
	case ch.Kind == changeResume && ch.Node == 0: // A repeat of that.
	case removed && ch.Kind == changeRemove:
	case removed:
		return ErrRemoved
	case ch.Kind == changeJoin && m == nil && slices.Contains(l.Barred, ch.Addr):
		return fmt.Errorf("the node at %s was removed: to let a node join there again, run `atmirror cluster resume %[1]s`", ch.Addr)
	case ch.Kind == changeJoin && m == nil && slices.ContainsFunc(l.Nodes, func(old member) bool { return old.Leaving && old.Addr == ch.Addr }):
		return fmt.Errorf("the node at %s is being removed: to let a node join there instead, run `atmirror cluster resume %[1]s`", ch.Addr)
	case ch.Kind == changeJoin:
		l.unbar(ch.Addr)
		for i := range l.Nodes {
			if old := &l.Nodes[i]; old.Addr == ch.Addr && old.ID != ch.Node {
				old.Addr, old.Dead = "", true
			}
		}
		if m == nil {
			l.Nodes = append(l.Nodes, member{ID: ch.Node, Addr: ch.Addr})
		} else {
			m.Addr, m.Dead = ch.Addr, false
		}
	case m == nil:
		return fmt.Errorf("%w: node %v is not a member", ErrRefused, ch.Node)
	case ch.Kind == changeResume:
		m.Draining, m.Leaving = false, false
	case !slices.ContainsFunc(l.Nodes, func(other member) bool { return other.ID != m.ID && !other.Draining && !other.Dead }):
		return fmt.Errorf("%w: no other node could take over from %s", ErrRefused, m.name())
	default:
		m.Draining, m.Leaving = true, m.Leaving || ch.Kind == changeRemove
	}
	return nil
}

// Drain moves every lead off a node, and every replica that another node can
// take; it never lowers the number of copies. The node stays drained, across
// restarts, until Resume. A node is named by its peer address or its id.
//
// Drain returns when that is done. If ctx ends first, or the work stands still, the order holds.
func (c *Cluster) Drain(ctx context.Context, node string) error {
	var stuck error
	hopeful := time.Now() // when nothing last stood in the way
	err := c.administer(ctx, changeDrain, node, func(p *picture, id NodeID) bool {
		if why := p.whyUndrainable(id); why == "" {
			hopeful = time.Now()
		} else if time.Since(hopeful) > releaseWait {
			stuck = fmt.Errorf("%s %w: %s, and drain it again", node, ErrStillNeeded, why)
			return true
		}
		for slot, g := range p.groups {
			if g == nil || g.Leader == id || g.has(id) && !p.still(slot) || slices.Contains(p.Place[slot], id) && p.hasRoom(p.Place[slot]) {
				return false
			}
		}
		return true
	})
	return cmp.Or(err, stuck)
}

// Remove drains a node, alive or not, and takes it out of the cluster for good.
// Where too few nodes remain, shards are left with fewer copies. The node stops
// by itself. Remove returns when that is done; if ctx ends first, or the work stands still, the order holds.
func (c *Cluster) Remove(ctx context.Context, node string) error {
	return c.administer(ctx, changeRemove, node, func(p *picture, id NodeID) bool { return p.member(id) == nil })
}

// Resume undoes Drain, or a Remove that has not finished. After one that has, it lets an empty node join at that address.
func (c *Cluster) Resume(ctx context.Context, node string) error {
	return c.administer(ctx, changeResume, node, func(*picture, NodeID) bool { return true })
}

func (c *Cluster) administer(ctx context.Context, kind changeKind, node string, done func(*picture, NodeID) bool) error {
	if err := c.await(ctx); err != nil {
		return err
	}
	known := c.view.Load()
	id, err := known.find(node)
	if err != nil && (kind != changeResume || !slices.Contains(known.Barred, node)) {
		return err
	}
	if _, err := c.request(ctx, change{Kind: kind, Node: id, Addr: node}); err != nil {
		if ctx.Err() == nil && !errors.Is(err, ErrRefused) && c.survey(ctx, known.layout, noBriefing).groups[known.metaSlot()] == nil {
			err = fmt.Errorf("too few nodes answer to agree on that, so see `cluster status` for what to do: %w", err)
		}
		return err
	}
	for still := new(standstill); ; {
		l := c.view.Load().layout
		p := c.survey(ctx, l, noBriefing)
		if done(p, id) {
			return nil
		}
		if m := l.member(id); m == nil || !m.Draining {
			return fmt.Errorf("%s was resumed or removed in the meantime", node)
		}
		if err := still.check(p, id, time.Now()); err != nil && ctx.Err() == nil {
			return err
		}
		if !syncx.Sleep(ctx, surveyEvery/2) {
			return fmt.Errorf("%s is still being drained, and that goes on: %w", node, ctx.Err())
		}
		if err := c.usable(); err != nil && !errors.Is(err, ErrRemoved) {
			return err
		}
	}
}

func (l *layout) find(node string) (NodeID, error) {
	var names []string
	for _, m := range l.Nodes {
		if node == m.name() || node == m.ID.String() {
			return m.ID, nil
		}
		names = append(names, m.name())
	}
	return 0, fmt.Errorf("%w: there is no node %q; the members are %s", ErrRefused, node, strings.Join(names, ", "))
}

// Restoring reports whether the cluster still waits for a restore to end, as far as this node knows.
func (c *Cluster) Restoring() bool { return c.view.Load().Restoring }
