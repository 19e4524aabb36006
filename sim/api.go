// Package sim is a simulated AT Protocol network. This file is its outline; the parts follow.
package sim

import (
	"context"
	"errors"
	"iter"
	"time"
)

// Network is a running simulated network. Its methods are safe for concurrent use.
type Network struct{}

// Start builds the network and begins serving. No traffic flows before Play.
func Start(ctx context.Context, cfg Config) (*Network, error) {
	return nil, errors.New("sim: the network is not built yet")
}

func (f Fault) validate(Config, int) error { return nil }

// Close stops every server.
func (n *Network) Close() {}

// Play runs the traffic and the faults, and returns when both have ended and timed faults are undone.
func (n *Network) Play(ctx context.Context) error { return nil }

// Inject applies a fault now, ignoring its At, Every and Early. It appears in Faults.
func (n *Network) Inject(f Fault) error { return nil }

// Faults reports on the configured faults, in order, and then on the injected ones.
func (n *Network) Faults() []FaultReport { return nil }

// RelayURL returns the relay's http:// origin.
func (n *Network) RelayURL() string { return "" }

// SpareRelayURL returns a second relay, with the same events under other numbers.
func (n *Network) SpareRelayURL() string { return "" }

// DirectoryURL returns the PLC directory's origin.
func (n *Network) DirectoryURL() string { return "" }

// AllowNet returns the CIDR that covers every host.
func (n *Network) AllowNet() string { return "" }

// Stats returns running totals.
func (n *Network) Stats() Stats { return Stats{} }

// DirectoryRequests returns the directory's log.
func (n *Network) DirectoryRequests() []Request { return nil }

// Hosts returns every host.
func (n *Network) Hosts() []*Host { return nil }

// NumRepos counts the accounts, those created since the start included. They are numbered from 0.
func (n *Network) NumRepos() int { return 0 }

// Repo returns account i.
func (n *Network) Repo(i int) Repo { return Repo{} }

// Lookup finds an account by DID.
func (n *Network) Lookup(did string) (Repo, bool) { return Repo{}, false }

// Changed returns, in order, the accounts that have a history.
func (n *Network) Changed() []Repo { return nil }

// Host is one PDS.
type Host struct {
	Index int
	URL   string
	Group HostGroup
	Repos int // at the start
}

// Requests returns the host's finished requests in order of arrival.
func (h *Host) Requests() []Request { return nil }

// Repo is a handle on one account's truth. It is cheap to copy.
type Repo struct{ Index int }

// DID returns the account's DID.
func (r Repo) DID() string { return "" }

// State returns where the account stands now.
func (r Repo) State() State { return State{} }

// Base returns the revision and record count at the start, both zero for an account created since.
func (r Repo) Base() (Rev, int) { return 0, 0 }

// Head returns the CIDs of the current commit and of its tree.
func (r Repo) Head() (commit, data CID) { return CID{}, CID{} }

// History returns the account's events since the start, skipping the first from.
func (r Repo) History(from int) []Event { return nil }

// Commit finds the commit or sync event that made rev.
func (r Repo) Commit(rev Rev) (Event, bool) { return Event{}, false }

// Records iterates over the records at rev in path order. It reports false if the repo never had that revision.
func (r Repo) Records(rev Rev) (iter.Seq[Record], bool) { return nil, false }

// Diff returns the net ops between two revisions, sorted by path. Revision zero is the empty repo.
func (r Repo) Diff(from, to Rev) ([]Op, bool) { return nil, false }

// LoadedAt returns when an export of the repo was first sent to its end, or the zero time.
func (r Repo) LoadedAt() time.Time { return time.Time{} }
