//go:build interop

package interop

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/repo"
	"github.com/ipfs/go-cid"

	"github.com/larkfeed/atmirror/internal/testenv"
	"github.com/larkfeed/atmirror/sim/check"
)

// record is a record's CID and its value as indigo decodes it.
type record struct {
	cid   string
	value map[string]any
}

func recordFromJSON(cid string, text json.RawMessage) (record, error) {
	value, err := atdata.UnmarshalJSON(text)
	return record{cid, value}, err
}

// contents is a repo at one revision.
type contents struct {
	rev, head string
	records   map[string]record
}

func diffRecords(got, want map[string]record) error {
	for path, w := range want {
		if g := got[path]; !reflect.DeepEqual(g, w) {
			return fmt.Errorf("%s is %v, want %v", path, g, w)
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%d records, want %d", len(got), len(want))
	}
	return nil
}

// xrpc reads from a PDS or a mirror, which must answer alike.
type xrpc struct {
	*check.Client
	origin string
}

func (x xrpc) url(method string, params ...string) string {
	query := url.Values{}
	for i := 0; i < len(params); i += 2 {
		if params[i+1] != "" {
			query.Set(params[i], params[i+1])
		}
	}
	return x.origin + "/xrpc/com.atproto." + method + "?" + query.Encode()
}

// export downloads a repo and reads it with indigo alone.
func (x xrpc) export(ctx context.Context, did string) (contents, error) {
	body, err := x.Open(ctx, x.url("sync.getRepo", "did", did), nil)
	if err != nil {
		return contents{}, err
	}
	defer body.Close()
	commit, r, err := repo.LoadRepoFromCAR(ctx, body)
	if err != nil {
		return contents{}, err
	}
	if r.MST.IsPartial() { // indigo itself passes such an export.
		return contents{}, errors.New("the export lacks tree nodes")
	}
	signed, err := atdata.MarshalCBOR(commit.AsData())
	if err != nil {
		return contents{}, err
	}
	head, err := commit.Data.Prefix().Sum(signed)
	if err != nil {
		return contents{}, err
	}
	c := contents{rev: commit.Rev, head: head.String(), records: map[string]record{}}
	return c, r.MST.Walk(func(path []byte, id cid.Cid) error {
		block, err := r.RecordStore.Get(ctx, id)
		if err != nil {
			return err
		}
		value, err := atdata.UnmarshalCBOR(block.RawData())
		c.records[string(path)] = record{id.String(), value}
		return err
	})
}

type listedRepo struct {
	DID, Head, Rev, Status string
	Active                 bool
}

func (x xrpc) listRepos(ctx context.Context) (map[string]listedRepo, error) {
	repos := map[string]listedRepo{}
	for cursor := ""; ; {
		var page struct {
			Cursor string
			Repos  []listedRepo
		}
		if err := x.Call(ctx, x.url("sync.listRepos", "limit", "3", "cursor", cursor), nil, &page); err != nil {
			return nil, err
		}
		for _, r := range page.Repos {
			if _, twice := repos[r.DID]; twice {
				return nil, fmt.Errorf("%s is listed twice", r.DID)
			}
			repos[r.DID] = r
		}
		if cursor = page.Cursor; cursor == "" {
			return repos, nil
		}
	}
}

type recordReply struct {
	URI, CID string
	Value    json.RawMessage
}

// listRecords also returns the URIs in the order given.
func (x xrpc) listRecords(ctx context.Context, did, collection string) (records map[string]record, order []string, err error) {
	records = map[string]record{}
	for cursor := ""; ; {
		var page struct {
			Cursor  string
			Records []recordReply
		}
		target := x.url("repo.listRecords", "repo", did, "collection", collection, "limit", "100", "cursor", cursor)
		if err := x.Call(ctx, target, nil, &page); err != nil {
			return nil, nil, err
		}
		for _, r := range page.Records {
			order = append(order, r.URI)
			if records[strings.TrimPrefix(r.URI, "at://"+did+"/")], err = recordFromJSON(r.CID, r.Value); err != nil {
				return nil, nil, err
			}
		}
		if cursor = page.Cursor; cursor == "" {
			return records, order, nil
		}
	}
}

// servesActive checks every read of an active account against its host's export.
func (x xrpc) servesActive(ctx context.Context, did string, want contents, listed listedRepo) error {
	got, err := x.export(ctx, did)
	if err != nil {
		return fmt.Errorf("getRepo: %w", err)
	}
	if got.head != want.head {
		return fmt.Errorf("getRepo gives commit %s at %s, want %s at %s", got.head, got.rev, want.head, want.rev)
	}
	if err := diffRecords(got.records, want.records); err != nil {
		return fmt.Errorf("getRepo: %w", err)
	}
	if listed != (listedRepo{DID: did, Head: want.head, Rev: want.rev, Active: true}) {
		return fmt.Errorf("listRepos gives %+v, want it active at %s", listed, want.rev)
	}
	var latest struct{ CID, Rev string }
	if err := x.Call(ctx, x.url("sync.getLatestCommit", "did", did), nil, &latest); err != nil || latest.CID != want.head || latest.Rev != want.rev {
		return errors.Join(fmt.Errorf("getLatestCommit gives %+v, want %s", latest, want.rev), err)
	}
	var status listedRepo
	if err := x.Call(ctx, x.url("sync.getRepoStatus", "did", did), nil, &status); err != nil || !status.Active || status.Rev != want.rev {
		return errors.Join(fmt.Errorf("getRepoStatus gives %+v, want it active at %s", status, want.rev), err)
	}
	return x.servesRecords(ctx, did, want.records)
}

// collections are the two that the reference network writes to.
var collections = []string{"app.bsky.feed.post", "com.example.note"}

func (x xrpc) servesRecords(ctx context.Context, did string, want map[string]record) error {
	all := map[string]record{}
	for _, collection := range collections {
		records, order, err := x.listRecords(ctx, did, collection)
		if err != nil {
			return fmt.Errorf("listRecords: %w", err)
		}
		if slices.Reverse(order); !slices.IsSorted(order) || len(order) != len(records) {
			return fmt.Errorf("listRecords of %s repeats a record or is not newest first", collection)
		}
		maps.Copy(all, records)
	}
	if err := diffRecords(all, want); err != nil {
		return fmt.Errorf("listRecords: %w", err)
	}
	paths := slices.Sorted(maps.Keys(want))
	for i := 0; i < len(paths); i += 1 + len(paths)/4 {
		collection, rkey, _ := strings.Cut(paths[i], "/")
		var reply recordReply
		if err := x.Call(ctx, x.url("repo.getRecord", "repo", did, "collection", collection, "rkey", rkey), nil, &reply); err != nil {
			return fmt.Errorf("getRecord: %w", err)
		}
		if got, err := recordFromJSON(reply.CID, reply.Value); err != nil || !reflect.DeepEqual(got, want[paths[i]]) {
			return fmt.Errorf("getRecord of %s gives %s", paths[i], reply.Value)
		}
	}
	return nil
}

// hidesInactive checks that an inactive account is refused in its host's words.
func (x xrpc) hidesInactive(ctx context.Context, a testenv.Account, host xrpc, listed listedRepo) error {
	if listed.Active || listed.DID != "" && listed.Status != a.Status {
		return fmt.Errorf("listRepos gives %+v, want it %s", listed, a.Status)
	}
	want, err := host.refusal(ctx, "sync.getRepo", "did", a.DID)
	if err != nil {
		return err
	} else if want == "RepoNotFound" && a.Status == "deactivated" {
		want = "RepoDeactivated" // It awaits its purge.
	}
	for _, method := range []string{"sync.getRepo", "sync.getLatestCommit"} {
		if got, err := x.refusal(ctx, method, "did", a.DID); err != nil || got != want {
			return errors.Join(fmt.Errorf("%s gives %q, want %q", method, got, want), err)
		}
	}
	_, err = x.refusal(ctx, "repo.listRecords", "repo", a.DID, "collection", collections[0])
	return err
}

// refusal returns the name of a call's error.
func (x xrpc) refusal(ctx context.Context, method string, params ...string) (string, error) {
	err := x.Call(ctx, x.url(method, params...), nil, nil)
	if refused, ok := errors.AsType[*check.StatusError](err); ok && refused.Code < http.StatusInternalServerError {
		return refused.Name, nil
	}
	return "", errors.Join(fmt.Errorf("%s%v was not refused", method, params), err)
}
