//go:build interop

package answers

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

var _ = register(subject{routes: batchRoutes, compare: compareBatches})

const batchLimit = 5

// batchRow is what all the batches say of one account. One that is not served has only its DID.
type batchRow struct {
	DID, Rev, Profile string
	// Likes are its last, and Keys its first in the index of rangesApp.
	Likes, Keys []string
}

func batchRoutes(mux *http.ServeMux, engine *atmirror.Engine) {
	reader := engine.Reader("ranges")
	mux.Handle("POST /batches", httpjson.Handler(func(r *http.Request) (any, error) {
		var dids []string
		var refs []atmirror.RecordRef
		var lists []atmirror.RecordList
		var prefixes []atmirror.Key
		readErr := httpjson.Read(r, &dids)
		for _, did := range dids {
			refs, prefixes = append(refs, atmirror.RecordRef{DID: did, Path: "app.bsky.actor.profile/self"}), append(prefixes, atmirror.Key{DID: did, Key: []byte("a")})
			lists = append(lists, atmirror.RecordList{DID: did, Collection: likes, Limit: batchLimit, Reverse: true})
		}
		repos, reposErr := reader.Repos(r.Context(), dids)
		profiles, profilesErr := reader.GetRecords(r.Context(), refs)
		pages, pagesErr := reader.RecordLists(r.Context(), lists)
		scans, scansErr := reader.ScanEach(r.Context(), prefixes, atmirror.Range{Limit: batchLimit})
		if err := errors.Join(readErr, reposErr, profilesErr, pagesErr, scansErr); err != nil {
			return nil, err
		}
		rows := make([]batchRow, len(dids))
		for i, did := range dids {
			row := &rows[i]
			if err := cmp.Or(repos[i].Err, profiles[i].Err, pages[i].Err); err != nil && !errors.Is(err, atmirror.ErrInactive) {
				return nil, err
			} else if row.DID, row.Profile = did, profiles[i].Value.CID.String(); repos[i].Value.Active {
				row.Rev = repos[i].Value.Rev.String()
			}
			for _, e := range pages[i].Value.Entries {
				row.Likes = append(row.Likes, e.Path)
			}
			for page := scans[i]; ; { // A page is short if its repo's entries are few among its shard's.
				for _, e := range page.Entries {
					row.Keys = append(row.Keys, string(e.Key))
				}
				var err error
				if len(row.Keys) == batchLimit || page.Next == nil {
					break
				} else if page.Entries, page.Next, err = reader.ScanMany(r.Context(), prefixes[i:i+1], atmirror.Range{After: page.Next, Limit: batchLimit - len(row.Keys)}); err != nil {
					return nil, err
				}
			}
		}
		return rows, nil
	}))
}

func compareBatches(t *trial) {
	var served, have []batchRow
	t.sql(&served, `SELECT did, any_value(repos.rev) AS rev, any_value(cid) FILTER (collection = 'app.bsky.actor.profile' AND rkey = 'self') AS profile,
		(list(collection || '/' || rkey ORDER BY rkey DESC) FILTER (collection = '%s'))[:%d] AS likes,
		(list('a' || rkey || ' ' || collection ORDER BY rkey || ' ' || collection) FILTER (rkey IS NOT NULL))[:%[2]d] AS keys
		FROM repos LEFT JOIN records USING (did) GROUP BY did`, likes, batchLimit)
	var dids []string
	var want []batchRow
	for _, n := range t.random.Perm(t.net.NumRepos()) {
		row := batchRow{DID: t.net.Repo(n).DID()}
		if i := slices.IndexFunc(served, func(r batchRow) bool { return r.DID == row.DID }); i >= 0 {
			row = served[i]
		}
		dids, want = append(dids, row.DID), append(want, row)
	}
	t.ask("/batches", dids, &have)
	require.Len(t, have, len(want))
	for i := range want {
		require.Equal(t, fmt.Sprint(want[i]), fmt.Sprint(have[i]))
	}
}
