// Package record runs a simulated network, and clients on every node of a mirror of it, and writes down what they
// asked and got. It knows the mirror only by its documented HTTP routes, and passes no verdict on an answer that is
// well formed: package judge does that, from the Record alone.
//
// Millions of changes fit in a Record because a set of records is kept as a Digest, which can be added and
// subtracted. The ops of a change then sum to the difference between the digests of its two revisions.
package record

import (
	"bufio"
	"encoding/gob"
	"errors"
	"iter"
	"math"
	"os"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/larkfeed/atmirror/sim"
)

// Time is nanoseconds since 1970. The network and all clients share one process, and so one clock.
type Time int64

// Never is later than any moment.
const Never = Time(math.MaxInt64)

func now() Time { return Time(time.Now().UnixNano()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Digest stands for a set of records: the sum of their digests.
type Digest uint64

// DigestOf returns the digest of one record, or zero if cid is empty.
func DigestOf(path, cid string) Digest {
	if cid == "" {
		return 0
	}
	return Digest(xxhash.Sum64String(path + " " + cid))
}

// Collections are those whose counts are read under load.
var Collections = [...]string{"app.bsky.feed.like", "app.bsky.feed.post", "app.bsky.feed.repost", "app.bsky.graph.follow"}

// filter is what the filtered consumer asks for, and the part of Tap's channel that is recorded.
const filter = "app.bsky.actor.profile,app.bsky.graph.*"

func inFilter(path string) bool {
	return strings.HasPrefix(path, "app.bsky.actor.profile/") || strings.HasPrefix(path, "app.bsky.graph.")
}

// Gone stands in for the revision of a deleted account, so that a purge is one more link in a repo's chain.
const Gone = sim.Rev(math.MaxInt64)

// Counts has a number of records for each of Collections.
type Counts [len(Collections)]int32

// Record is everything that one run saw, and the truth to compare it with. Nodes and repos are named by index.
type Record struct {
	Nodes        []string
	Seed         uint64
	Began, Quiet Time // of the traffic
	Settled      Time // when the mirror first matched the network after that; zero if it never did
	Stats        sim.Stats

	Repos   []Repo
	Paths   map[Path][]Version // the history of each path that was read; it held nothing before
	Totals  map[string]int64   // true final counts, by the keys of Tally
	Servers []Server
	Faults  map[string]int64 // how often each of the network's own faults fired

	Feeds      []Feed
	Channel    []Event // since the consumer of Tap's channel last started from nothing
	Restarts   []Restart
	Identities []Identity
	Reads      []Read
	CountReads []CountRead
	Lists      []List
	Probes     []Probe
	Tallies    []Tally
	Finishers  []int // the nodes that were asked for the final state
	Unready    []int // those that were running then, but not ready
	Failures   []Failure
	Samples    []Sample
}

// Repo is an account's true history.
type Repo struct {
	DID      string
	Exported Time       // when a host first sent its export to the end
	Revs     []Revision // rising; the first is the state at the start
	Acted    bool       // its status or identity changed, which happens at most once to an account
	Hidden   Span
	Order    *Order // the operator's, if any
}

// Order is an erasure or a hiding by the operator.
type Order struct {
	Erase         bool
	Given, Undone Call // each from its first try to its reply
}

// Stands reports whether there is an order, and it was never undone.
func (o *Order) Stands() bool { return o != nil && o.Undone.Start == 0 }

// Absent reports whether nothing of the account may be shown in the end.
func (r *Repo) Absent() bool { return r.Deleted() || r.Order.Stands() }

// Deleted reports whether the account ends deleted.
func (r *Repo) Deleted() bool { return r.Revs[len(r.Revs)-1].Rev == Gone }

// Span is the time for which an account was not active. It is empty where only a false rumour or a former host says so,
// and zero if nothing does.
type Span struct {
	From, To Time
	Status   string
}

// Event is a record event on Tap's channel.
type Event struct {
	ID           uint64
	Repo         int32
	Rev          sim.Rev
	Path, Digest Digest // a hash of the path; the record, or zero if it was deleted
	At           Time
}

// Restart is when Tap's channel was refused, and its client started from nothing.
type Restart struct {
	At      Time
	Highest uint64 // of the ids that it had been sent
}

// Identity is a node's final answer for an account's host and key, and the directory's.
type Identity struct {
	Node      int
	Repo      int32
	Got, Want string
}

// Revision is a state that a repo really had.
type Revision struct {
	Rev     sim.Rev
	At      Time // when it was scheduled
	Digest  Digest
	Part    Digest // of the records in the filter
	Counts  Counts
	Damaged bool // the network did not deliver it as a commit, whole and in order
}

// Path names a record.
type Path struct {
	Repo int32
	Path string
}

// Version is what a path held from Rev on; zero for nothing.
type Version struct {
	Rev    sim.Rev
	Digest Digest
}

// Server is the log of a host or of the directory.
type Server struct {
	Name     string
	Limit    int // requests a Window, until the traffic ends
	Window   time.Duration
	Requests []sim.Request

	OperatorLimit int // requests an OperatorWindow, if the nodes were given a --host-limit for it
}

// OperatorWindow is the time in a --host-limit.
const OperatorWindow = 5 * time.Second

// Feed is what one consumer received.
type Feed struct {
	Name     string
	Detail   string
	ByAck    bool // it reconnects without a cursor, so it may be sent repeats
	Filtered bool // it asks for some collections only
	Changes  []Change
	Conns    []Conn
}

// ByConn yields each connection with the changes that came over it.
func (f *Feed) ByConn() iter.Seq2[Conn, []Change] {
	return func(yield func(Conn, []Change) bool) {
		for n, conn := range f.Conns {
			end := len(f.Changes)
			if n+1 < len(f.Conns) {
				end = f.Conns[n+1].First
			}
			if !yield(conn, f.Changes[conn.First:end]) {
				return
			}
		}
	}
}

// Conn is one connection of a consumer.
type Conn struct {
	Node  int
	At    Time
	First int    // index of its first change
	Fresh bool   // the consumer had been dropped, and starts from nothing
	Error string // the name in the node's last message, if any
	Ended Time
}

// Change is one whole change.
type Change struct {
	Repo       int32
	Commit     bool // else a snapshot, a purge or a notice
	Notice     bool // of a status or an identity, with no ops
	Hidden     bool // its status is not active
	Undone     bool // no cursor followed it, so the consumer rolled it back
	Since, Rev sim.Rev
	Delta      Digest
	At         Time
}

// ReadKind is a route that answers about one repo.
type ReadKind uint8

// The kinds of read.
const (
	RepoStatus ReadKind = iota
	LatestCommit
	GetRecord
	Export
	Listing
	ListRecords
	Search
)

func (k ReadKind) String() string {
	return [...]string{"getRepoStatus", "getLatestCommit", "getRecord", "getRepo", "listRepos", "listRecords", "search"}[k]
}

// Call is a request that was answered.
type Call struct {
	Node       int
	Start, End Time
}

// Read is an answer about one repo.
type Read struct {
	Call
	Kind   ReadKind
	Repo   int32
	Path   string
	Rev    sim.Rev // zero: the mirror has no copy. Unused where there is a Path.
	Digest Digest  // of the export or the record; zero if absent
	Missed bool    // a search did not find the post that has Digest
	Hidden string  // the status, if the answer was that the account is not active
	Final  bool    // asked after the network had gone quiet and the mirror had had its time
}

// CountRead is an answer for all of Collections.
type CountRead struct {
	Call
	Counts Counts
}

// List is the accounts that one answer named.
type List struct {
	Call
	Kind  string
	Repos []int32
}

// The kinds of List.
const (
	Erased     = "erased"     // in /v1/exclusions
	Blocked    = "blocked"    // the same
	Identified = "identified" // given a key by /v1/identities, of those that were last erased or hidden
)

// Probe is a claim that a node made. Refusals are not recorded.
type Probe struct {
	Call
	Claim Claim
}

// Claim is something that a node says of itself or of the cluster.
type Claim uint8

// The claims.
const (
	Ready Claim = iota // /readyz
	Spare              // /restartz
	Live               // staleness.live in /v1/status
)

// Tally is a final count. Its key is "likes URI", "reposts URI", "followers DID" or "records NSID".
type Tally struct {
	Node  int
	Key   string
	Count int64
}

// Failure is a request that got no usable answer.
type Failure struct {
	Call
	Text      string
	Malformed bool // the node did answer, with something that the docs rule out
}

// Sample is a node's own account of itself. It is for explaining a run, and is never judged.
type Sample struct {
	Node            int
	At              Time
	Ready, Balanced bool
	DataBytes       int64
}

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(f).Encode(r), f.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var r Record
	return &r, gob.NewDecoder(bufio.NewReader(f)).Decode(&r)
}
