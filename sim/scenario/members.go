package scenario

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror/sim/scenario/nodes"
)

// Nodes is the cluster that a run starts and harms. Its methods, and those of
// Node, mean what they do in package nodes, which has them for processes.
type Nodes interface {
	List() []Node
	URLs() []string
	// Grow prepares one more node.
	Grow() error
	SetRelay(url string)
	Cut(from, to int) error
	Heal(node int) int
	Close()
}

// Node is one of Nodes.
type Node interface {
	fmt.Stringer
	Running() bool
	Start(env ...string) error
	Stop() error
	Kill() error
	Pause() error
	Resume() error
	SaveDisk() error
	RestoreDisk() error
	WipeDisk() error
}

// processes is Nodes for package nodes.
type processes struct{ *nodes.Cluster }

func (p processes) List() (list []Node) {
	for _, n := range p.Nodes() {
		list = append(list, n)
	}
	return list
}

func (p processes) Grow() error {
	_, err := p.Add()
	return err
}

// member is a node with its place in the cluster.
type member struct {
	Node
	Index int
	URL   string
}

func (r *run) members() (all []member) {
	list := r.nodes.List()
	urls := r.nodes.URLs() // Asked second, since the cluster may grow in between.
	for i, n := range list {
		all = append(all, member{n, i, urls[i]})
	}
	return all
}

// each runs fn on every node at once, and returns the first error.
func (r *run) each(ctx context.Context, fn func(context.Context, member) error) error {
	g, ctx := errgroup.WithContext(ctx)
	for _, n := range r.members() {
		g.Go(func() error { return fn(ctx, n) })
	}
	return g.Wait()
}

// able returns a node as a T, for the faults that only some sorts of node can suffer.
func able[T any](n member, fault string) (T, error) {
	t, ok := n.Node.(T)
	if !ok {
		return t, fmt.Errorf("%s cannot be done to this sort of node", fault)
	}
	return t, nil
}
