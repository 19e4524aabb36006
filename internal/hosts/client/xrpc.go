package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/larkfeed/atmirror/internal/atp"
	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

const (
	getRepoPath          = "/xrpc/com.atproto.sync.getRepo"
	getStatusPath        = "/xrpc/com.atproto.sync.getRepoStatus"
	getLatestPath        = "/xrpc/com.atproto.sync.getLatestCommit"
	listReposPath        = "/xrpc/com.atproto.sync.listRepos"
	listByCollectionPath = "/xrpc/com.atproto.sync.listReposByCollection"
	listHostsPath        = "/xrpc/com.atproto.sync.listHosts"

	maxPageBytes = 4 << 20
	maxCursorLen = 2560 // The reference PDS puts a DID in it.
	maxStatusLen = 64
)

// Listed is one row of a host's listing. Its DID is well formed; the rest are
// unsigned hints.
type Listed struct {
	DID    string
	Rev    atp.Rev      // zero if absent or malformed
	Head   atp.ShortCID // likewise
	Active bool
	Status string
	// Redirected is set if the host left its listing to another server.
	Redirected bool
}

// Page is one reply to listRepos.
type Page struct {
	Repos  []Listed
	Cursor string        // empty at the end
	Took   time.Duration // not counting the wait for a permit
}

// verdicts are the error names that speak of the repo, not of the request.
var verdicts = []string{"RepoNotFound", "RepoTakendown", "RepoSuspended", "RepoDeactivated", "RepoDeleted", "RepoInactive"}

// query makes an XRPC call, and turns any reply but 200 into an error.
func (cl *Client) query(ctx context.Context, c *Call) (io.ReadCloser, error) {
	resp, err := cl.do(ctx, c)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer discard(resp)
	var reply struct{ Error string }
	// A proxy's HTML names no error, and a 5xx is never a verdict.
	if json.NewDecoder(io.LimitReader(resp.Body, maxErrorBytes)).Decode(&reply) != nil || !isVerdict(c.URL, resp.StatusCode, reply.Error) {
		return nil, &HTTPError{resp.StatusCode}
	}
	if c.Redirected {
		return nil, &strangerError{RepoError{reply.Error}}
	}
	return nil, &RepoError{reply.Error}
}

func isVerdict(asked string, code int, name string) bool {
	if name == "NotFound" {
		// The reference PDS says so of an account whose store is gone. Others say it of
		// a method that they lack, and only getRepo is one that every host has.
		return code == http.StatusBadRequest && strings.Contains(asked, getRepoPath+"?")
	}
	return code/100 == 4 && slices.Contains(verdicts, name)
}

func (cl *Client) queryBytes(ctx context.Context, c *Call) ([]byte, error) {
	c.maxBytes = maxPageBytes
	body, err := cl.query(ctx, c)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// QueryJSON makes an XRPC call. Any reply but 200 is an error.
func (cl *Client) QueryJSON(ctx context.Context, c *Call) (gjson.Result, error) {
	data, err := cl.queryBytes(ctx, c)
	if err != nil {
		return gjson.Result{}, err
	}
	return parseJSON(data)
}

// parseJSON leaves the checking to the standard library, which bounds nesting.
func parseJSON(data []byte) (gjson.Result, error) {
	if !json.Valid(data) {
		return gjson.Result{}, errors.New("host's reply is not JSON")
	}
	return gjson.ParseBytes(data), nil
}

// parsePage passes fn each object in a paged reply's list, and returns the next
// cursor. Decoding into a slice would cost memory for every element of junk.
func parsePage(data []byte, list string, fn func(row gjson.Result)) (string, error) {
	reply, err := parseJSON(data)
	if err != nil {
		return "", err
	}
	rows, cursor := reply.Get(list), reply.Get("cursor")
	switch {
	case !rows.IsArray() && rows.Raw != "null":
		// Taking this for the end would make every account seem to have vanished.
		return "", errors.New("host's reply holds no list")
	case cursor.Type != gjson.String && cursor.Type != gjson.Null || len(cursor.Str) > maxCursorLen || !utf8.ValidString(cursor.Str):
		return "", fmt.Errorf("host's cursor is not text of at most %d bytes", maxCursorLen)
	}
	rows.ForEach(func(_, row gjson.Result) bool {
		if row.IsObject() {
			fn(row)
		}
		return true
	})
	return strings.Clone(cursor.Str), nil
}

func parseRepos(data []byte) (page Page, err error) {
	page.Cursor, err = parsePage(data, "repos", func(row gjson.Result) {
		if repo := parseAccount(row); atp.ValidDID(repo.DID) {
			page.Repos = append(page.Repos, repo)
		}
	})
	return page, err
}

func pageURL(host, path, cursor string) string {
	if cursor == "" {
		return host + path + "?limit=1000"
	}
	return host + path + "?limit=1000&cursor=" + url.QueryEscape(cursor)
}

// ListRepos reads one page of a server's repos.
func (cl *Client) ListRepos(ctx context.Context, host, cursor string, class priority.Class) (Page, error) {
	return cl.list(ctx, pageURL(host, listReposPath, cursor), class)
}

// ListByCollection reads one page of the repos that have a record in a collection.
func (cl *Client) ListByCollection(ctx context.Context, relay, collection, cursor string) (Page, error) {
	return cl.list(ctx, pageURL(relay, listByCollectionPath, cursor)+"&collection="+url.QueryEscape(collection), priority.Hot)
}

func (cl *Client) list(ctx context.Context, address string, class priority.Class) (Page, error) {
	c := &Call{URL: address, Class: class, patient: true}
	data, err := cl.queryBytes(ctx, c)
	if err != nil {
		return Page{}, err
	}
	page, err := parseRepos(data)
	page.Took = time.Since(c.sent)
	for i := range page.Repos {
		page.Repos[i].Redirected = c.Redirected
	}
	return page, err
}

// ListedHost is one row of a relay's list of hosts.
type ListedHost struct {
	Name     string
	Banned   bool
	Accounts int64
}

// ListHosts reads one page of a relay's hosts.
func (cl *Client) ListHosts(ctx context.Context, relay, cursor string, patient bool) (rows []ListedHost, next string, err error) {
	data, err := cl.queryBytes(ctx, &Call{URL: pageURL(relay, listHostsPath, cursor), Class: priority.Hot, patient: patient})
	if err != nil {
		return nil, "", err
	}
	next, err = parsePage(data, "hosts", func(row gjson.Result) {
		if name := row.Get("hostname").Str; name != "" {
			rows = append(rows, ListedHost{strings.Clone(name), row.Get("status").Str == "banned", row.Get("accountCount").Int()})
		}
	})
	return rows, next, err
}
