package sink

import (
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/client"
)

// Rewind is how a database goes on after the mirror has lost writes: it deletes accounts, and stores new cursors.
type Rewind struct {
	Cursors []string
	// All says to delete every account, and Lost to delete some. Neither is set if there are none.
	All  bool
	Lost *client.Lost
	// Done is the passing error to end the try with.
	Done error
}

// PlanRewind answers the error of [Follower.Follow]. It returns nil unless that is
// a refusal which the database can get over, by deleting all accounts or some.
func (f *Follower) PlanRewind(err error, cursors []string, canDeleteAll, canDeleteSome bool) *Rewind {
	refusal, refused := errors.AsType[*client.Refusal](err)
	if !refused {
		return nil
	}
	if lost := refusal.Lost; lost != nil && canDeleteSome && f.Feed.Replace && !slices.ContainsFunc(cursors, fromLastAck) {
		r := &Rewind{Lost: lost, Done: passing{fmt.Errorf("the mirror has lost writes in shards %v, so their accounts were deleted, and will be loaded again", lost.Shards)}}
		for worker, cursor := range cursors {
			own := slices.DeleteFunc(slices.Clone(lost.Shards), func(shard int) bool { return shard%len(cursors) != worker })
			r.Cursors = append(r.Cursors, client.Lost{Shards: own}.Cursor(cursor))
		}
		return r
	}
	written := slices.ContainsFunc(cursors, func(c string) bool { return c != "" && c != client.EmptyCursor })
	unplaced := slices.Contains(cursors, "")
	// Any restored mirror refuses a worker that has no cursor, also one that the data is not from.
	if refusal.Name != "Restored" || written && (!canDeleteAll || !f.Feed.Replace || unplaced) || !written && !unplaced {
		return nil
	}
	return &Rewind{
		Cursors: slices.Repeat([]string{client.EmptyCursor}, len(cursors)), All: written,
		Done: passing{errors.New("the mirror was restored or has lost writes, and cannot say what this database holds, so it is loaded from nothing")},
	}
}
