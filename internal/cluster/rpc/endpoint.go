// Package rpc carries calls between the nodes of a cluster. It routes each to a node that can answer
// it, and repeats it through failovers. A [Method] runs on a shard's replica, a [Stream] does too and
// answers with bytes, and a [NodeMethod] runs on every node. Who is a member, and where the shards
// are, is for the [Directory] to say.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"

	"github.com/larkfeed/atmirror/internal/cluster/peer"
	"github.com/larkfeed/atmirror/internal/syncx"
)

// ErrRetry, returned or wrapped by a handler, has the call routed again.
var ErrRetry = errors.New("the shard is not ready on this node")

// NodeID names one data directory for life: a wiped disk is a new node.
type NodeID uint64

func (id NodeID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText gives the hexadecimal form, since JSON numbers lose 64-bit values.
func (id NodeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *NodeID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*id = NodeID(n)
	return err
}

// Directory is what calls need to know of their cluster. A slot is a shard, or the membership group.
type Directory interface {
	// Await waits for the node to start, and then is Usable, which says why it cannot make calls.
	Await(context.Context) error
	Usable() error

	// Node and Name are this node's. Members lists it first, and leaves out the dead.
	Node() NodeID
	Name() string
	Members() (ids []NodeID, names []string)
	// Reach says how to call another member, and Admit whether to answer a caller.
	Reach(NodeID) (addr string, h peer.Header, err error)
	Admit(context.Context, peer.Header) error

	Shards() int
	SlotName(slot int) string
	CheckSlot(slot int, target Target) error
	Locate(slot int) Location
	// Leader is what this node's own replica says, or 0. NoteLeader is told who has answered as the leader.
	Leader(slot int) NodeID
	NoteLeader(slot int, node NodeID)
	// Paused says why no node may run a handler now, and Fit why this one may not.
	Paused(Target) error
	Fit(slot int, target Target) error
}

// Location is where a slot is, as far as this node knows.
type Location struct {
	Replicas []NodeID
	Leader   NodeID // 0 if there is not even a hint
	// Held says that this node is among Replicas, and Leading that its replica leads.
	Held, Leading bool
}

// Endpoint is one node's end of all calls.
type Endpoint struct {
	// Service has the handlers, for the peer port to serve. Pool is set once there is one.
	Service peer.Service
	Pool    *peer.Pool

	cluster   Directory
	ctx       context.Context
	busy      *syncx.Gate
	sentinels map[string]error
	usages    sync.Map // by the method's name
}

// New returns the endpoint of a node that stops with ctx, whose cause says why. Local handlers run inside busy.
func New(ctx context.Context, cluster Directory, busy *syncx.Gate) *Endpoint {
	return &Endpoint{cluster: cluster, ctx: ctx, busy: busy, sentinels: map[string]error{}}
}
