package scenario

import (
	"context"
	"time"

	"github.com/larkfeed/atmirror/sim"
	"github.com/larkfeed/atmirror/sim/check"
)

// Options are the parts of a run that belong to the machine and the caller
// rather than to the scenario. The zero value works inside a checkout.
type Options struct {
	// Bin is the nodes' program. Empty builds the scenario's app from the checkout.
	Bin string
	// BaseBin is the older program that the nodes begin with, in a scenario with an upgrade step.
	BaseBin string
	// Dir receives the nodes' data and logs, and is kept. Empty means a
	// temporary directory, of which only a failed run's logs are kept.
	Dir string
	// Listen is the first node's HTTP address. Empty picks a free port.
	Listen string
	// Env holds NAME=value settings for every node, on top of the scenario's.
	Env []string

	// Attach lists the HTTP addresses of nodes that someone else starts. The run
	// then starts and harms no process. It announces each step that would, and
	// counts that step's time as a fault's.
	Attach []string
	// Password is the admin password of attached nodes.
	Password string

	// Nodes, if set, makes the cluster in place of processes. It calls crashed when a node ends by itself.
	Nodes func(network *sim.Network, crashed func(error)) Nodes
	// Dial, if set, is how those nodes are reached.
	Dial check.Dial

	// Untimed skips the scenario's [speed] limits, for a machine that is busy with other work.
	Untimed bool

	// Progress is called four times a second, from one goroutine.
	Progress func(Progress)
	// Event is told of each step and each broken promise, in a line for people.
	// It is never called at the same time as Progress or itself.
	Event func(at time.Duration, text string)
	// Serve, if set, is called with the verdict of a run that passed. Until it
	// returns, the nodes keep serving and the network keeps up its traffic. A node
	// that ends meanwhile is only an Event; ctx ends with the last one.
	Serve func(ctx context.Context, report *Report, nodeURLs []string)
}

// Progress is a run's state as seen from outside the nodes.
type Progress struct {
	Elapsed time.Duration
	Phase   string // "starting", "running", "converging" or "judging"
	Nodes   []NodeProgress

	Repos, ReposLoaded int           // in the network, and seen on the feed
	ReposJudged        int           // seen by the consumer that judges content
	Records            int64         // sent by the hosts in exports
	Commits            int64         // delivered one by one
	Repairs            int64         // gaps closed by a snapshot
	Lag                time.Duration // largest since the last call
	Violations         int
}

// NodeProgress is one node's part of Progress.
type NodeProgress struct {
	URL     string
	Running bool
}
