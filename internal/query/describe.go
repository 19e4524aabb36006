package query

import (
	"context"

	"github.com/larkfeed/atmirror/internal/actor"
	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/memory"
	"github.com/larkfeed/atmirror/internal/store"
)

// mostCollections bounds those of a repo that can be described. Each costs a seek.
const mostCollections = 5000

// Description is a served repo's identity, and the collections in which it has records, kept or not.
type Description struct {
	Identity
	Handle      string // as claimed
	Collections []string
}

// Describe reads one at a single revision.
func (q *Service) Describe(ctx context.Context, did string) (Description, error) {
	return q.calls.describe.Call(ctx, q.cluster.ShardOf(did), did)
}

func (q *Service) readDescription(v store.View, did string, room *room) (d Description, err error) {
	err = q.readCopy(v, did, func(s *actor.State) (err error) {
		d.Identity, d.Handle = Identity{did, s.Key.String(), s.Host}, s.Handle
		d.Collections, err = collectionsOf(v, s.Copy, room)
		return err
	})
	return d, err
}

func collectionsOf(v store.View, copyID uint64, room *room) (names []string, _ error) {
	from := ""
	for range mostCollections + 1 {
		found := false
		for e, err := range v.Records(copyID, from, "", false) {
			if err != nil {
				return nil, err
			} else if err := room.use(len(e.Path)); err != nil {
				return nil, err
			}
			if found, from = true, e.Path+"\x00"; atp.ValidPath(e.Path) {
				name, _ := atp.SplitPath(e.Path)
				names, from = append(names, name), name+"0" // '0' follows '/'
			}
			break
		}
		if !found {
			return names, nil
		}
	}
	return nil, memory.ErrTooLarge
}
