package query

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/store"
)

// No index leads from a collection to its repos, so a listing looks into each repo in turn.
const (
	// reposPerSearch is how many of them one read of a shard looks into.
	reposPerSearch = 1000
	// searchFor is when a page ends, however few it has found.
	searchFor = 5 * time.Second
)

type byCollectionRequest struct {
	Collection, After string
	Limit             int
}

type byCollectionAnswer struct {
	DIDs []string
	// Next is the last repo that was looked at, or "" at the end of the shard.
	Next string
}

func (q *Service) findByCollection(v store.View, r byCollectionRequest) (a byCollectionAnswer, err error) {
	if err := cmp.Or(keptCheck(v)(r.Collection), q.lost(int(v.Shard))); err != nil {
		return a, err
	}
	looked := 0
	scanErr := v.States(r.After, func(did string, s *actor.State) bool {
		var has bool
		if has, err = q.hasCollection(v, did, s, r.Collection); has {
			a.DIDs = append(a.DIDs, strings.Clone(did))
		}
		if looked++; looked == reposPerSearch || len(a.DIDs) == r.Limit {
			a.Next = strings.Clone(did)
		}
		return err == nil && a.Next == ""
	})
	return a, cmp.Or(err, scanErr)
}

// hasCollection reports whether a repo is served and sound, and has a record of the collection.
func (q *Service) hasCollection(v store.View, did string, s *actor.State, collection string) (has bool, err error) {
	if !s.Served() || s.Damaged {
		return false, nil
	}
	err = q.scrub.ReadCopy(int(v.Shard), did, func() error {
		for e, err := range v.Records(s.Copy, collection+"/", collection+"0", false) { // '0' follows '/'
			if has = err == nil && atp.ValidPath(e.Path); has || err != nil {
				return err
			}
		}
		return nil
	})
	return has, err
}

// ListReposByCollection returns the active repos after a cursor that have a record of
// the collection, and the next cursor. A page can be short or empty: only the cursor "" is the end.
func (q *Service) ListReposByCollection(ctx context.Context, collection, cursor string, limit int) (dids []string, next string, err error) {
	q.noteGaps(ctx)
	s, err := q.shardOfCursor(cursor)
	for began := time.Now(); err == nil && s < q.cluster.Shards(); {
		var found byCollectionAnswer
		found, err = readShard(ctx, q.gate, q.calls.byCollection, s, byCollectionRequest{collection, cursor, limit - len(dids)})
		if dids, cursor = append(dids, found.DIDs...), found.Next; cursor == "" {
			s++
		} else if len(dids) == limit || time.Since(began) > searchFor {
			break
		}
	}
	if err == nil {
		notesOf(ctx).note(q.Gaps()) // The search itself may have found a repo damaged.
	}
	return dids, cursor, err
}

// shardOfCursor returns where a listing of repos goes on. Its cursor is a DID.
func (q *Service) shardOfCursor(cursor string) (int, error) {
	if cursor == "" {
		return 0, nil
	} else if !strings.HasPrefix(cursor, "did:") {
		return 0, fmt.Errorf("%w cursor", ErrInvalid)
	}
	return q.cluster.ShardOf(cursor), nil
}
