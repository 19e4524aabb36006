package server_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/internal/testenv/mirrortest"
	"github.com/larkfeed/atmirror/sim"
)

const (
	syncAPI = "/xrpc/com.atproto.sync."
	repoAPI = "/xrpc/com.atproto.repo."
	likes   = "app.bsky.feed.like"
)

type record struct {
	URI, CID string
	Value    map[string]any
}

func TestProtocolReads(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(1, 0), atmirror.Config{})

	t.Run("listing, heads and exports", func(t *testing.T) {
		seen := map[string]bool{}
		for cursor, more := "", true; more; more = cursor != "" {
			page := mirrortest.JSON[struct {
				Cursor string
				Repos  []struct{ DID, Head, Rev string }
			}](m, syncAPI+"listRepos?limit=7&cursor="+cursor)
			for _, listed := range page.Repos {
				truth, _ := m.Net.Lookup(listed.DID)
				head, root := truth.Head()
				require.False(t, seen[listed.DID])
				seen[listed.DID] = true
				require.Equal(t, head.String(), listed.Head)
				require.Equal(t, map[string]string{"cid": listed.Head, "rev": truth.State().Rev.String()},
					mirrortest.JSON[map[string]string](m, syncAPI+"getLatestCommit?did="+listed.DID))

				code, car := m.Get(syncAPI + "getRepo?did=" + listed.DID)
				require.Equal(t, http.StatusOK, code)
				commit, loaded, err := repo.LoadRepoFromCAR(t.Context(), bytes.NewReader(car))
				require.NoError(t, err)
				require.Equal(t, root.String(), commit.Data.String())
				require.False(t, loaded.MST.IsPartial())
			}
			cursor = page.Cursor
		}
		require.Len(t, seen, m.Net.NumRepos())
	})

	truth := m.Net.Active()[0]
	did := truth.DID()
	var uris []string
	all, _ := truth.Records(truth.State().Rev)
	for r := range all {
		if r.Collection == likes {
			uris = append(uris, "at://"+did+"/"+string(r.Path))
		}
	}
	require.Greater(t, len(uris), 20)
	getRecord := repoAPI + "getRecord?repo=" + did + "&collection=" + likes + "&rkey=" + uris[0][strings.LastIndex(uris[0], "/")+1:]
	listRecords := repoAPI + "listRecords?repo=" + did + "&collection=" + likes

	t.Run("records", func(t *testing.T) {
		for _, reverse := range []string{"true", "false"} {
			var got []string
			for cursor, more := "", true; more; more = cursor != "" {
				page := mirrortest.JSON[struct {
					Cursor  string
					Records []record
				}](m, listRecords+"&limit=9&reverse="+reverse+"&cursor="+cursor)
				for _, r := range page.Records {
					got = append(got, r.URI)
				}
				cursor = page.Cursor
			}
			if reverse == "false" {
				slices.Reverse(got)
			}
			require.Equal(t, uris, got)
		}
		one := mirrortest.JSON[record](m, getRecord)
		require.Equal(t, likes, one.Value["$type"])
		require.Equal(t, one, mirrortest.JSON[record](m, getRecord+"&cid="+one.CID))
	})

	t.Run("refusals", func(t *testing.T) {
		for path, want := range map[string]string{
			getRecord + "x":                             "RecordNotFound",
			getRecord + "&cid=bafyother":                "RecordNotFound",
			listRecords + "&limit=101":                  "InvalidRequest",
			listRecords + "&reverse=perhaps":            "InvalidRequest",
			syncAPI + "getRepo":                         "InvalidRequest",
			syncAPI + "getRepo?did=alice":               "InvalidRequest",
			syncAPI + "getRepo?did=alice.test":          "HandleNotFound",
			syncAPI + "getRepo?did=did:web:absent.test": "RepoNotFound",
			syncAPI + "listRepos?cursor=7":              "InvalidRequest",
			syncAPI + "listHosts":                       "MethodNotImplemented",
			"/v1/repos/did:web:absent.test":             "RepoNotFound",
		} {
			require.Equal(t, want, m.Refusal(path), path)
		}
		for _, path := range []string{getRecord, listRecords} {
			code, body := m.Get(strings.Replace(path, did, "did:web:absent.test", 1))
			require.Equal(t, http.StatusBadRequest, code)
			require.JSONEq(t, `{"error": "RepoNotFound", "message": "the mirror does not know did:web:absent.test"}`, string(body))
		}
	})

	t.Run("an inactive account is not served", func(t *testing.T) {
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "takedown", Repo: strconv.Itoa(truth.Index)}))
		m.Converge()
		for _, path := range []string{getRecord, listRecords, syncAPI + "getRepo?did=" + did, syncAPI + "getLatestCommit?did=" + did} {
			require.Equal(t, "RepoTakendown", m.Refusal(path), path)
		}
		require.Equal(t, map[string]any{"did": did, "active": false, "status": "takendown"},
			mirrortest.JSON[map[string]any](m, syncAPI+"getRepoStatus?did="+did))
	})
}

func TestAReadThatRacesASuspensionNeverDeniesTheRecord(t *testing.T) {
	t.Parallel()
	m := mirrortest.Start(t, mirrortest.Small(31, 0), atmirror.Config{})
	account := m.Net.Repo(0)
	records, _ := account.Records(account.State().Rev)
	var url string
	for r := range records {
		collection, rkey, _ := strings.Cut(string(r.Path), "/")
		url = m.URL + repoAPI + "getRecord?repo=" + account.DID() + "&collection=" + collection + "&rkey=" + rkey
	}
	await := func(want string) error {
		for deadline := time.Now().Add(testenv.Patience); time.Now().Before(deadline); {
			resp, err := http.Get(url)
			if err != nil {
				return err
			}
			var reply struct{ Error string }
			if err := errors.Join(json.NewDecoder(resp.Body).Decode(&reply), resp.Body.Close()); err != nil || reply.Error == want {
				return err
			} else if reply.Error != "" && reply.Error != "RepoSuspended" {
				return errors.New(reply.Error)
			}
		}
		return fmt.Errorf("the answer was never %q", want)
	}
	for range 30 {
		var readers errgroup.Group
		readers.Go(func() error { return await("RepoSuspended") })
		readers.Go(func() error { return await("RepoSuspended") })
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "suspend", Repo: "0"}))
		require.NoError(t, readers.Wait())
		require.NoError(t, m.Net.Inject(sim.Fault{Kind: "activate", Repo: "0"}))
		require.NoError(t, await(""))
	}
}
