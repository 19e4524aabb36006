package atmirror

import (
	"github.com/larkfeed/atmirror/internal/app"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/query"
)

// What an app is made of.
type (
	// App turns changes into writes:
	//
	//	Apply(context.Context, *Change, *Batch) error
	//
	// Apply runs for many repos at once, and for one repo in order. It may run
	// again after a failure, and only one run's writes commit, so it should have no
	// other effect. An error or a panic parks that one repo until a retry succeeds.
	App = app.App
	// AppFunc makes an App of a function.
	AppFunc = app.Func
	// AppConfig gives an App its Name and Version. Each pair has its own state,
	// so a new version is built afresh from the local copy.
	AppConfig = app.Config
	// Change is one step of one repo: its Kind, the DID, the revisions Since and
	// Rev, the account's Active, Status, Handle and Host, and an iterator of Ops.
	Change = app.Change
	// Kind says what brought a Change about.
	Kind = app.Kind
	// Batch gathers the writes that commit atomically with a Change: Get, Put and
	// Delete on keys private to the repo; Index and Unindex on ordered entries;
	// Add on counters shared by all repos; and Append to a log.
	Batch = app.Batch
)

// The kinds of change.
const (
	Commit   = app.Commit   // one commit from the live stream
	Snapshot = app.Snapshot // the net difference that a backfill or a repair found
	Status   = app.Status   // the account was hidden, or came back
	Identity = app.Identity // its handle or host changed
	Purge    = app.Purge    // it was deleted: its records, as deletes
)

// The protocol's values.
type (
	// Op is a change to one record: its Action and Path, the new Record with its
	// CID, and on an update or a delete the Old one with its CID, Prev.
	Op = atp.Op
	// Action says what an Op did.
	Action = atp.Action
	// Record is a record's bytes. Text and its kin read one field cheaply, and
	// AppendJSON converts it whole.
	Record = atp.Record
	// Entry is a stored record: its Path, CID and Record.
	Entry = atp.Entry
	// CID is the hash that names a record or a commit.
	CID = atp.CID
	// Rev is a repo's revision, the value of a TID. Zero means none.
	Rev = atp.Rev
)

// The actions.
const (
	Create = atp.Create
	Update = atp.Update
	Delete = atp.Delete
)

// ParseRev reads a TID, such as a revision or most record keys.
func ParseRev(tid string) (Rev, error) { return atp.ParseRev(tid) }

// Reading an app's state.
type (
	// Reader reads what an app wrote (Sum, Get, Scan, ScanPage, Recent) and the mirror itself
	// (Records, EachRecord, ListRecords, Repo). Each call takes many keys, and makes one request
	// to each node. It is linearizable within a shard, but not a snapshot across shards.
	Reader = query.Reader
	// Key names a value that an app Put for one repo.
	Key = query.Key
	// Range selects index entries by Prefix, from After a cursor, up to a Limit. With intersects them with those under other prefixes.
	Range = query.Range
	// IndexEntry is a Key and Value, the DID that owns it, and a Cursor to go on from.
	IndexEntry = query.IndexEntry
	// LogPage is a run of one shard's log, from Reader.Log.
	LogPage = query.LogPage
	// RecordRef names a record by DID and Path.
	RecordRef = query.RecordRef
	// RepoInfo is a repo's revision, status and sync state.
	RepoInfo = query.RepoInfo
)

// Errors of a Reader that are answers. After any other, try again.
var (
	ErrUnknownRepo = query.ErrUnknownRepo // the mirror has never heard of the DID
	ErrNotLoaded   = query.ErrNotLoaded   // it has no verified copy yet
	ErrInactive    = query.ErrInactive    // the account is hidden
	ErrLoading     = query.ErrLoading     // the app is still being given the existing data
	ErrNotKept     = query.ErrNotKept     // Config.Collections leaves the collection out
	ErrTooLarge    = memory.ErrTooLarge   // a route asked for more at once than the node gives to all its clients
)
