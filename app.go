package atmirror

import (
	"context"
	"iter"
	"time"

	"github.com/larkfeed/atmirror/internal/app"
)

// App turns changes into its own state.
//
// Apply runs for many repos at once, and for one repo in the order of its revisions. It may run
// again after a failure, and only one run's writes commit, so it should have no other effect.
// An error or a panic in the live version parks that one repo until a retry succeeds. Any other version is stopped, and built again.
type App interface {
	Apply(context.Context, *Change, *Batch) error
}

// AppFunc makes an App of a function.
type AppFunc func(context.Context, *Change, *Batch) error

// Apply calls f.
func (f AppFunc) Apply(ctx context.Context, c *Change, b *Batch) error { return f(ctx, c, b) }

// AppConfig names an app. Each name and version has its own state, so a new
// version is built afresh from the local copy before readers turn to it.
type AppConfig struct {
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
	Previous *AppConfig
	// ClusterVersion, if set, has Previous stand in for this version until the cluster's version
	// has been raised to that. Until then nodes can go back to a program that has only Previous.
	ClusterVersion int
}

func (c AppConfig) inner() app.Config {
	inner := app.Config{Name: c.Name, Version: c.Version, Collections: c.Collections, ActiveOnly: c.ActiveOnly, KeepPrivateKeys: c.KeepPrivateKeys, ClusterVersion: c.ClusterVersion}
	if c.App != nil {
		inner.App = app.Func(func(ctx context.Context, change *app.Change, b *app.Batch) error {
			return c.App.Apply(ctx, changeOf(change), (*Batch)(b))
		})
	}
	if c.Previous != nil {
		inner.Previous = new(c.Previous.inner())
	}
	return inner
}

// Kind says what brought a [Change] about.
type Kind uint8

// The kinds of change.
const (
	// Commit is one commit from the live stream.
	Commit Kind = Kind(app.Commit)
	// Snapshot is the net difference between two revisions: a first load, or the way across a gap.
	Snapshot Kind = Kind(app.Snapshot)
	// Status means that the account was hidden, or shown again. It has no ops.
	Status Kind = Kind(app.Status)
	// Identity means that the handle, host or key changed. It has no ops.
	Identity Kind = Kind(app.Identity)
	// Purge deletes every record of an account that is gone. Should it return, the next change
	// starts from nothing. After it, private keys that neither change has used may be back.
	Purge Kind = Kind(app.Purge)
	// Withdraw deletes every record of a hidden account, for an app that is ActiveOnly. The app
	// hears no more of the account unless it returns, and the next change then starts from nothing.
	Withdraw Kind = Kind(app.Withdraw)
)

// String returns the kind's name in lower case.
func (k Kind) String() string { return app.Kind(k).String() }

// Change is one step in a repo's history.
type Change struct {
	Kind Kind
	DID  string
	// Time is when the mirror made the change. For a snapshot, that says nothing of when its records were written.
	Time time.Time
	// Since is the revision that the app last saw, or none in the repo's first
	// change. Rev is the revision after this one, and Root its tree.
	Since, Rev Rev
	Root       CID
	// Active says whether the account may be shown, and Status why not.
	Active bool
	Status string
	// Handle is what the DID document claims. [Engine.Handle] checks it.
	Handle, Host string
	// Ops yields the changed records in path order, with the old record for an
	// update or a delete. An op is valid until the next, and must not be
	// modified. Ops is never nil, and may be ranged over more than once.
	Ops iter.Seq[Op]
}

func changeOf(c *app.Change) *Change {
	return &Change{
		Kind: Kind(c.Kind), DID: c.DID, Time: c.Time, Since: Rev(c.Since), Rev: Rev(c.Rev), Root: CID(c.Root),
		Active: c.Active, Status: c.Status, Handle: c.Handle, Host: c.Host, Ops: convertEach(c.Ops, opOf),
	}
}

// Batch gathers the writes that commit atomically with a [Change]. It offers only what is safe while
// other repos change at the same time. Arguments are copied. A key over 4 KB or a value over 4 MB
// parks the repo. A Batch is for one goroutine, and for the duration of Apply.
type Batch app.Batch

func (b *Batch) inner() *app.Batch { return (*app.Batch)(b) }

// Get returns the value of a key that is private to this repo, or nil. It sees
// every earlier write for the repo, this batch's included.
func (b *Batch) Get(key []byte) []byte { return b.inner().Get(key) }

// Put sets a private key.
func (b *Batch) Put(key, value []byte) { b.inner().Put(key, value) }

// Delete removes a private key.
func (b *Batch) Delete(key []byte) { b.inner().Delete(key) }

// Index sets this repo's entry under key in the app's ordered index. Other
// repos may have entries under the same key.
func (b *Batch) Index(key, value []byte) { b.inner().Index(key, value) }

// Unindex removes this repo's entry under key.
func (b *Batch) Unindex(key []byte) { b.inner().Unindex(key) }

// Lookup returns the value of this repo's entry under key, or nil if it has none. It sees what Get would.
func (b *Batch) Lookup(key []byte) []byte { return b.inner().Lookup(key) }

// Add changes a counter that all repos share.
func (b *Batch) Add(key []byte, delta int64) { b.inner().Add(key, delta) }

// AddUntil changes an expiring counter, which is apart from that of Add with the same key. The addition lapses at until,
// rounded up to a minute. To take one back, add its opposite with the same time. One that lapsed long ago costs nothing.
func (b *Batch) AddUntil(key []byte, delta int64, until time.Time) {
	b.inner().AddUntil(key, delta, until)
}

// Append adds an item to the app's log in this repo's shard. The items of one change stay together.
func (b *Batch) Append(item []byte) { b.inner().Append(item) }
