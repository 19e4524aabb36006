package sink

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/atmirror/client"
)

// Redivide returns the cursors for a new number of workers. Each starts from all
// the earlier ones' cursors, of which the feed takes what is in its part.
func (f *Follower) Redivide(earlier []string) []string {
	pieces := strings.Split(strings.Join(earlier, ","), ",")
	slices.Sort(pieces)
	pieces = slices.Compact(pieces)
	cursors := make([]string, f.Workers)
	for worker := range cursors {
		// The piece that empties a shard overrides any place, so no other worker may keep it and hand it on.
		cursors[worker] = strings.Join(slices.DeleteFunc(slices.Clone(pieces), func(piece string) bool {
			number, empties := strings.CutPrefix(piece, client.EmptyCursor+".")
			shard, err := strconv.Atoi(number)
			return empties && err == nil && shard%f.Workers != worker
		}), ",")
	}
	return cursors
}

// CheckNew is for a database without a cursor. It must get the feed from its
// start, which a consumer that exists already cannot give.
func (f *Follower) CheckNew(ctx context.Context, node string) error {
	exists, err := f.Feed.Exists(ctx, node)
	if exists {
		return f.noCursor()
	}
	return f.feedError(node, err)
}

// fromLastAck reports whether a cursor leaves it to the mirror where some shard starts.
func fromLastAck(cursor string) bool { return slices.Contains(strings.Split(cursor, ","), "") }

// checkUnacked is for a worker that the feed has started at the last ack. That is the feed's
// start only while there is none, so a sink acks nothing until all its workers have cursors.
func (f *Follower) checkUnacked(ctx context.Context, node string) error {
	acked, err := f.Feed.HasAcked(ctx, node)
	if acked {
		return f.noCursor()
	}
	return f.feedError(node, err)
}

func (f *Follower) noCursor() error {
	return fmt.Errorf("the mirror already has a consumer %q, but this database has no cursor for it, and would miss what that one has acked: "+
		"choose another name, or if nothing else uses it run `atmirror consumers drop %[1]s`", f.Feed.Name)
}
