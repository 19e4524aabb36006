package sink

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	if !refused || refusal.Name != "Restored" {
		return nil
	}
	// A mirror that has lost writes refuses a worker without a cursor, be the data from that mirror or not. So nothing is deleted for that.
	if slices.ContainsFunc(cursors, fromLastAck) {
		r := &Rewind{Done: passing{errors.New("the mirror has been restored or has lost writes, so it is told which parts this database lacks")}}
		for _, cursor := range cursors {
			r.Cursors = append(r.Cursors, fromNothing(cursor))
		}
		return r
	}
	if lost := refusal.Lost; lost != nil && canDeleteSome && f.Feed.Replace {
		r := &Rewind{Lost: lost, Done: passing{fmt.Errorf("the mirror has lost writes in shards %v, so their accounts were deleted, and will be loaded again", lost.Shards)}}
		for worker, cursor := range cursors {
			own := slices.DeleteFunc(slices.Clone(lost.Shards), func(shard int) bool { return shard%len(cursors) != worker })
			r.Cursors = append(r.Cursors, client.Lost{Shards: own}.Cursor(cursor))
		}
		return r
	}
	if written := slices.ContainsFunc(cursors, func(c string) bool { return c != client.EmptyCursor }); !written || !canDeleteAll || !f.Feed.Replace {
		return nil
	}
	return &Rewind{
		Cursors: slices.Repeat([]string{client.EmptyCursor}, len(cursors)), All: true,
		Done: passing{errors.New("the mirror was restored or has lost writes, and cannot say what this database holds, so it is loaded from nothing")},
	}
}

// fromNothing has a cursor say that the database holds nothing of the shards in which it has no place.
func fromNothing(cursor string) string {
	if !fromLastAck(cursor) {
		return cursor
	}
	pieces := slices.DeleteFunc(strings.Split(cursor, ","), func(piece string) bool { return piece == "" || piece == client.EmptyCursor })
	return strings.Join(append(pieces, client.EmptyCursor), ",")
}
