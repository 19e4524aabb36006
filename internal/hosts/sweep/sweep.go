// Package sweep lists hosts' repos again and again, because a lost last commit
// shows nowhere else.
//
// A listing is read in parallel ranges that start at cursors saved from an
// earlier one. Cursors are opaque and pages shift as accounts go, so a range
// ends when it meets a DID that a later range has read in this same listing.
// That is sound for any host that lists in a stable order.
//
// The ranges stay put from one listing to the next unless they have grown
// uneven. Then every page is read at even intervals, and a host whose listing
// takes nearly ten minutes is still covered by listing it without a break.
//
// The owner records which repos a listing has shown, and tells the host's shards
// at its end. So a shard keeps nothing of a listing, and one that holds none of the
// host's repos never hears of it. A host with nothing under way is only a timer.
package sweep

import (
	"context"
	"errors"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/client"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// Errors that a Lister may wrap.
var (
	// ErrBadCursor means that the host no longer accepts a cursor.
	ErrBadCursor = errors.New("host refused its own cursor")
	// ErrHopeless means that trying again soon is of no use.
	ErrHopeless = errors.New("host cannot be listed")
	// ErrDown means that no request was made, since earlier ones have failed.
	ErrDown = errors.New("host was not asked")
)

// Listed and Page are what a host lists.
type (
	Listed = client.Listed
	Page   = client.Page
)

// Lister reads one page of a host's listing.
type Lister func(ctx context.Context, host, cursor string, class priority.Class) (Page, error)

// Asker asks a host about one repo. It reports whether the host clearly calls the account active and, if
// atCommit is set, at the held commit. An error means that the host is in no state to be asked.
type Asker func(ctx context.Context, host string, repo Held, atCommit bool) (same bool, err error)

// ErrSkipped is the Mirror's way to say that a call has reached all shards but those without a leader.
var ErrSkipped = errors.New("a shard has no leader, and was left out")

// Mirror is the way to the repos' shards. Its calls return once their effect is durable, and leave out shards that have no leader.
type Mirror interface {
	// Listed delivers one page, and answers by shard. It is called concurrently for one host.
	// With ErrSkipped, the shards that it left out have the zero answer.
	Listed(ctx context.Context, host string, repos []Listed) (map[int]Shown, error)
	// Ended tells some shards how a listing has ended.
	Ended(ctx context.Context, host string, ends map[int]End) error
	// Held returns some of the repos that a shard has loaded from the host.
	Held(ctx context.Context, host string, shard int, q HeldQuery) ([]Held, error)
	// Count is how many of the host's repos some shards know of.
	Count(ctx context.Context, host string, shards []int) (int64, error)
	// Recheck has a repo's shard ask its host about it, and act on the answer.
	Recheck(ctx context.Context, did string) error
	// Committed returns the hosts of the commits that this node has seen on the stream since the last call.
	Committed() []string
}

// Shown is a shard's answer to its rows of a page. Repos go by their IDs in the shard.
type Shown struct {
	Repos []uint32
	// Last is the highest ID from before the rows came. Later repos may have appeared behind the listing's cursor.
	Last uint32
}

// Outcome is how a listing has ended.
type Outcome uint8

// The outcomes.
const (
	Whole     Outcome = iota
	Failed            // the host is down, or has shown no account
	Exhausted         // it is up and has accounts, but will list no more of them
)

// End is what one shard is told of a listing's end. The listing has left out the repos up to Last that are not in Shown.
type End struct {
	Outcome Outcome
	Shown   *roaring.Bitmap // nil if empty
	Last    uint32
}

// HeldQuery asks for the first Limit repos after an ID that are not in Except, which may be nil.
type HeldQuery struct {
	After  uint32
	Limit  int
	Except *roaring.Bitmap
}

// Held is a loaded repo.
type Held struct {
	DID  string
	ID   uint32
	Rev  atp.Rev
	Head atp.ShortCID
	// Settled says that it is no news if the host calls it active at that commit. Only its shard can judge an answer about any other.
	Settled bool
	// Age is how long ago its copy was downloaded. It is not above zero if that is unknown.
	Age time.Duration
}
