// Package app is what an app sees of the engine: a Change to read, and a Batch
// to write.
package app

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/larkfeed/atmirror/internal/atp"
)

// App turns changes into its own state.
//
// Apply is called for one change of a repo at a time, in revision order, and
// for different repos at once. It may run again for the same change after a
// failure; only one run's writes commit, together with the repo's sync state.
// An error or a panic parks that repo, and the change is tried again later.
type App interface {
	Apply(context.Context, *Change, *Batch) error
}

// Func makes an App of a function.
type Func func(context.Context, *Change, *Batch) error

// Apply calls f.
func (f Func) Apply(ctx context.Context, c *Change, b *Batch) error { return f(ctx, c, b) }

// Config names an app. Each name and version has keys of its own, and is given
// all that the mirror already holds before readers turn to it.
type Config struct {
	Name    string
	Version int
	App     App
	// Collections, if any, are the only ones whose ops the app gets: names, or prefixes that end in "*". It still gets every
	// change, perhaps with no op. A new version is then built from those records alone. Raise Version to change the list.
	Collections []string
	// ActiveOnly takes an account's records from the app while the account is hidden, so that
	// counters leave them out. The app gets a [Withdraw], and on the account's return a [Snapshot]
	// from nothing. Raise Version to change it.
	ActiveOnly bool
	// KeepPrivateKeys has a purged account that returns start with all its private keys, as the [Purge]
	// left them, and not from nothing. The Purge must then delete those that say what it has undone.
	KeepPrivateKeys bool
	// Previous is an earlier version that a mirror may still have. Such a mirror feeds it, and
	// readers use it, until this one is complete. It is then dropped. No mirror builds it anew.
	Previous *Config
	// ClusterVersion, if set, has Previous stand in for this version until the cluster's version
	// has been raised to that. Until then nodes can go back to a program that has only Previous.
	ClusterVersion int
}

// At returns the versions that a program builds at a cluster version.
func At(configs []Config, clusterVersion int) []Config {
	var due []Config
	for _, c := range configs {
		for c.ClusterVersion > clusterVersion && c.Previous != nil {
			c = *c.Previous
		}
		if !slices.ContainsFunc(due, func(d Config) bool { return d.Name == c.Name && d.Version == c.Version }) {
			due = append(due, c)
		}
	}
	return due
}

// WithPrevious returns the configs, and then each of their Previous versions that they do not list.
func WithPrevious(configs []Config) []Config {
	all := slices.Clone(configs)
	for i := 0; i < len(all); i++ {
		if p := all[i].Previous; p != nil && !slices.ContainsFunc(all, func(c Config) bool { return c.Name == p.Name && c.Version == p.Version }) {
			all = append(all, *p)
		}
	}
	return all
}

// Kind says what a Change is.
type Kind uint8

const (
	// Commit is one commit from the stream.
	Commit Kind = iota + 1
	// Snapshot is the net difference between two revisions: a first load, or
	// the way across a gap.
	Snapshot
	// Status means that the account was hidden, or shown again. It has no ops.
	Status
	// Identity means that the handle, host or key changed. It has no ops.
	Identity
	// Purge deletes every record of an account that is gone. Should it return,
	// the next change starts from nothing.
	Purge
	// Withdraw deletes every record of a hidden account, for an app that is ActiveOnly. The app
	// hears no more of the account unless it returns, and the next change then starts from nothing.
	Withdraw
)

func (k Kind) String() string {
	switch k {
	case Commit:
		return "commit"
	case Snapshot:
		return "snapshot"
	case Status:
		return "status"
	case Identity:
		return "identity"
	case Purge:
		return "purge"
	case Withdraw:
		return "withdraw"
	}
	return "unknown"
}

// Change is one step in a repo's history.
type Change struct {
	Kind Kind
	DID  string
	// Time is when the mirror made the change. For a snapshot, that says nothing of when its records were written.
	Time time.Time
	// Since is the revision that the app last saw, or none in the repo's first
	// change. Rev is the revision after this one, and Root its tree.
	Since, Rev atp.Rev
	Root       atp.CID
	// Active says whether the account may be shown; Status, why not.
	Active bool
	Status string
	// Handle is what the DID document claims. It is not verified.
	Handle, Host string
	// Ops yields the changed records in path order, with the old record for an
	// update or a delete. An op is valid until the next, and must not be
	// modified. Ops is never nil, and may be ranged over more than once.
	Ops iter.Seq[atp.Op]
}
