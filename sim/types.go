package sim

import (
	"time"

	"github.com/larkfeed/atmirror/sim/wire"
)

// Rev is a revision: the value of a TID. Zero is none.
type Rev = wire.TID

// CID names a CBOR block by its SHA-256. The zero CID is none.
type CID = wire.CID

// ParseRev reads a TID. The empty string is the zero Rev.
func ParseRev(s string) (Rev, bool) { return wire.ParseTID(s) }

// EventKind says what happened to an account.
type EventKind uint8

// The kinds of event.
const (
	// EventCommit is a signed commit on top of Since.
	EventCommit EventKind = iota
	// EventSync is a new revision announced by #sync: over the same tree, or with Ops over another.
	EventSync
	// EventStatus is a change of Status.
	EventStatus
	// EventIdentity is a change of key, host or handle.
	EventIdentity
	// EventRollback is the host returning from Since to the earlier Rev, which a mirror must not follow.
	// Ops undo the abandoned commits, and the next commit builds on Rev.
	EventRollback
	// EventRumor is an #account event that is not true. Status is what it claimed.
	EventRumor
)

// Event is one entry of an account's true history.
type Event struct {
	Kind       EventKind
	Rev, Since Rev       // for a status or identity event, both are the revision at the time
	At         time.Time // when it was scheduled to be sent
	Ops        []Op      // sorted by path
	Status     string    // the account's status after the event
	// Damage names the fault that kept the event from reaching the stream intact and in order, or is empty.
	Damage string
}

// Op is one change to a record.
type Op struct {
	Action    string // "create", "update" or "delete"
	Path      string
	CID, Prev CID // CID is zero on delete, Prev on create
}

// Record is one record of a repo. Its slices are valid until the iteration moves on.
type Record struct {
	Collection string
	Path       []byte
	CID        CID
	Bytes      []byte // DAG-CBOR
	Subject    []byte // the URI that a like or repost names, or the DID that a follow names
	Text       []byte // a post's text
	Odd        bool   // the record holds floats, bad UTF-8, NUL, deep nesting or a false date, or is oversized
	Malformed  bool   // it is odd, and outside the data model: floats, NUL and a false date are inside
	Oversized  bool   // it is malformed by being larger than the protocol allows
}

// Account statuses.
const (
	StatusActive      = "active"
	StatusDeactivated = "deactivated"
	StatusTakendown   = "takendown"
	StatusSuspended   = "suspended"
	StatusDeleted     = "deleted"
)

// State is where an account stands now.
type State struct {
	Rev    Rev
	Status string
	Host   int
	// Unreachable says that the host has been dead from the start, or that all its exports of the repo are malformed.
	Unreachable bool
	// Unverifiable names the fault for which no correct mirror can hold Rev at present, or is empty.
	Unverifiable string
}

// Request is one line of a server's log.
type Request struct {
	At       time.Time // on arrival, when the rate limit was charged
	Took     time.Duration
	Endpoint string // "getRepo", "listRepos", "getRepoStatus", "getLatestCommit", "lookup", "export"...
	Repo     int    // -1 if the request named none
	Status   int    // 0 if no reply was begun
	Bytes    int64
	Records  int  // records in an export, or entries in a page
	Rev      Rev  // of the commit in an export
	Since    bool // the export was asked for with since=
	Whole    bool // the export was sent to its end, current and with nothing missing
	Spoiled  bool // a fault harmed this export, and the next may be better
}

// Stats are running totals.
type Stats struct {
	Commits       int64         `json:"commits"`
	Frames        int64         `json:"frames"`
	FrameBytes    int64         `json:"frame_bytes"`
	MaxLate       time.Duration `json:"max_late_ns"` // the most that the simulator itself ran behind its schedule
	Consumers     int64         `json:"consumers"`   // connected to a relay now
	SlowDrops     int64         `json:"slow_drops"`  // consumers dropped for falling behind
	Requests      int64         `json:"requests"`    // to hosts
	Refused       int64         `json:"refused"`     // 429s from hosts and the directory
	Exports       int64         `json:"exports"`
	ExportRecords int64         `json:"export_records"`
	ExportBytes   int64         `json:"export_bytes"`
	Lookups       int64         `json:"lookups"`      // single DID lookups
	LoadedRepos   int64         `json:"loaded_repos"` // repos exported to the end at least once
}
