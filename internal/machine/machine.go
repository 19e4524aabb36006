// Package machine names what a node takes from the computer under it, so that a
// test can run a whole cluster in one process, on simulated disks and sockets.
// Time is not here: package testing/synctest replaces that for all code at once.
package machine

import (
	"context"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larkfeed/atmirror/internal/version"
)

// Machine is the surroundings of one node. A nil field means the real thing.
type Machine struct {
	FS  vfs.FS
	Net Network
	// Memory outlasts a process, but not a loss of power.
	Memory vfs.FS
	// Clock tells the date, rightly or not.
	Clock func() time.Time
	// EntrySpacing, if set, is how long writes are gathered for one sync. A disk in memory needs little.
	EntrySpacing time.Duration
	// EraseEvery, if set, spaces the passes that write the store's files anew.
	EraseEvery time.Duration
	// RankAfresh makes a ranking anew for each read, so that it never trails.
	RankAfresh bool
	// HandleOwner, if set, gives the DID that a handle names, or "". Reads ask it each time.
	HandleOwner func(handle string) string
	// Versions, if set, makes the node act as a program with that range.
	Versions version.Range
	// OnWrite is shown each batch that one of the node's replicas applies.
	OnWrite func(shard uint16, batch []byte)
}

// Network makes TCP connections.
type Network interface {
	Listen(address string) (net.Listener, error)
	// Dial heeds the dialer's Timeout and Control.
	Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error)
}

// TCP is the real network.
var TCP Network = tcp{}

type tcp struct{}

// Listen does without Multipath TCP, whose connections do not inherit the listener's options.
func (tcp) Listen(address string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

func (tcp) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", address)
}

type key struct{}

// With returns a context in which atmirror.Start runs its node on m. This keeps
// the choice out of the public configuration.
func With(ctx context.Context, m Machine) context.Context { return context.WithValue(ctx, key{}, m) }

// Of returns the machine that With has set, or the real one.
func Of(ctx context.Context) Machine {
	m, _ := ctx.Value(key{}).(Machine)
	return m
}
