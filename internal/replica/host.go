// Package replica runs Raft groups over one shared log and one shared data store.
package replica

import (
	"context"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

var errPending = errors.New("replica: not implemented yet")

// Host runs all of a node's replicas. Its methods are safe for concurrent use.
type Host struct{}

// Open reads the node's identity and log. An empty directory gets a new random node id. Nothing is
// sent and no group runs until Start.
func Open(cfg Config) (*Host, error) { return nil, errPending }

// ID returns this node's id, which is never 0.
func (h *Host) ID() uint64 { return 0 }

// ClusterID returns the cluster that this disk belongs to, or "" before BindCluster.
func (h *Host) ClusterID() string { return "" }

// BindCluster durably ties the disk to a cluster. It fails if the disk belongs to another.
func (h *Host) BindCluster(id string) error { return errPending }

// Start runs the stored groups. Witnesses are other nodes known to be up now, such as those that
// answered at the join addresses: each replica hears them too before it votes, which exposes a disk
// so old that it believes it is alone.
func (h *Host) Start(witnesses ...uint64) {}

// Close stops every group, waits for OnLead calls to return, and flushes the data store.
func (h *Host) Close() error { return errPending }

// Receive takes a batch that a peer sent, and keeps it. It never blocks.
func (h *Host) Receive(from uint64, batch []byte) error { return errPending }

// ServeStream answers a peer's Transport.Stream. It does not keep what it passes to w.
func (h *Host) ServeStream(ctx context.Context, from uint64, request []byte, w io.Writer) error {
	return errPending
}

// Create starts a new, empty group. Either name this node alone and add replicas later, or call it
// with the same voters on each of them. It returns ErrExists if the group is known here. There is no
// call to join: a node starts its replica when the group's leader first writes to it.
func (h *Host) Create(group uint16, voters []uint64) error { return errPending }

// Drop deletes the local replica, once the group has removed it.
func (h *Host) Drop(group uint16) error { return errPending }

// Discard deletes a damaged local replica's data, which is then rebuilt from the leader. It refuses
// when no other replica is in reach.
func (h *Host) Discard(ctx context.Context, group uint16) error { return errPending }

// TrustDisk is the operator's override: replicas that wait for dead peers after a restart stop
// waiting. If this disk is an old copy, acknowledged writes may be lost.
func (h *Host) TrustDisk() {}

// AddLearner adds a replica that does not vote. Like every change of members, it runs on the leader
// (else ErrNotLeader), returns once the change is applied there, and does nothing if it already holds.
func (h *Host) AddLearner(ctx context.Context, group uint16, node uint64) error { return errPending }

// Promote waits until a learner has caught up and makes it a voter. If replace is not 0, that node
// is removed in the same step.
func (h *Host) Promote(ctx context.Context, group uint16, node, replace uint64) error {
	return errPending
}

// Demote makes a voter a learner. The leader cannot demote or remove itself: Transfer first.
func (h *Host) Demote(ctx context.Context, group uint16, node uint64) error { return errPending }

// Remove takes a voter or a learner out of the group.
func (h *Host) Remove(ctx context.Context, group uint16, node uint64) error { return errPending }

// Transfer hands the lead to another voter, or to the best one if to is 0, and returns once another
// node leads. It fails after about a second if the voter does not take over.
func (h *Host) Transfer(ctx context.Context, group uint16, to uint64) error { return errPending }

// Status describes the local replica of a group, and reports whether there is one.
func (h *Host) Status(group uint16) (Status, bool) { return Status{}, false }

// Statuses describes every local replica, in group order.
func (h *Host) Statuses() []Status { return nil }

// Leader returns the group's leader as the local replica knows it, or 0. It is cheap.
func (h *Host) Leader(group uint16) uint64 { return 0 }

// Lead returns the group's current Lead if this node holds it, else nil. It is cheap.
func (h *Host) Lead(group uint16) *Lead { return nil }

// Health describes this node's disk and stores.
func (h *Host) Health() Health { return Health{} }

// Confirm is a linearizable barrier on any replica: when it returns, the local replica has applied
// all that was committed before the call.
func (h *Host) Confirm(ctx context.Context, group uint16) error { return errPending }

// View returns the committed state of a local replica. The caller closes it.
func (h *Host) View(group uint16) (*pebble.Snapshot, error) { return nil, errPending }

// Changed returns a channel that is closed at the group's next local apply, or when its replica
// comes, goes or becomes ready. Take it before View.
func (h *Host) Changed(group uint16) <-chan struct{} { return nil }

// Export writes one consistent, checksummed copy of a ready local replica to w.
func (h *Host) Export(ctx context.Context, group uint16, w io.Writer) error { return errPending }

// Import creates a group from what Export wrote, with this node as its only voter. It reads no
// further than the export's end. After a failure the group does not exist.
func (h *Host) Import(ctx context.Context, group uint16, r io.Reader) error { return errPending }

// Lead is the right to write to one group, for one term.
type Lead struct{}

// Context ends when the lead is lost. Another Lead may follow, but only after this one's OnLead call
// has returned and none of its proposals can still apply.
func (l *Lead) Context() context.Context { return context.Background() }

// Propose replicates the repr of a Pebble batch, and owns it from then on. Its keys start with the
// group's two big-endian bytes and a third that is not 0. Propose never blocks. What commits is
// always a prefix of the proposals. applied, if not nil, runs in order after the local apply, must
// not block, and never runs for an entry that did not commit.
func (l *Lead) Propose(repr []byte, applied func()) {}

// Confirm is a linearizable barrier: when it returns nil, this Lead was current at some moment
// during the call, and all that was committed before it is applied here.
func (l *Lead) Confirm(ctx context.Context) error { return errPending }

// Strained reports whether backfill must yield, because a live replica's store is unhealthy.
func (l *Lead) Strained() bool { return false }

// Resign ends the Lead. The group elects again at once, most likely this node.
func (l *Lead) Resign() {}
