package record

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	postPrefix  = "app.bsky.feed.post/"
	pageRecords = 20
	searchWords = 16
)

// errNoVerdict means that a page ended before the place of the record that was looked for.
var errNoVerdict = errors.New("the page is too short")

// post is one version of a post.
type post struct {
	at     Path
	digest Digest
	value  json.RawMessage // with its text
}

// listRecords looks for q.Path on the first page of its collection.
func (r *recorder) listRecords(ctx context.Context, node int, q *Read) error {
	collection, _, _ := strings.Cut(q.Path, "/")
	did := r.net.Repo(int(q.Repo)).DID()
	route := "/xrpc/com.atproto.repo.listRecords?" + url.Values{"repo": {did}, "collection": {collection}, "limit": {strconv.Itoa(pageRecords)}}.Encode()
	var page struct {
		Records []struct {
			URI, CID string
			Value    json.RawMessage
		}
	}
	if err := r.sendJSON(ctx, node, http.MethodGet, route, nil, &page); err != nil {
		return err
	}
	want := "at://" + did + "/" + q.Path
	for i, row := range page.Records {
		if !strings.HasPrefix(row.URI, "at://"+did+"/"+collection+"/") || i > 0 && row.URI >= page.Records[i-1].URI {
			return malformed("%s: %s is out of place", route, row.URI)
		}
		if row.URI == want {
			if err := checkHash(row.Value, row.CID); err != nil {
				return malformed("%s: %w", route, err)
			}
			q.Digest = DigestOf(q.Path, row.CID)
		}
	}
	if n := len(page.Records); n == pageRecords && page.Records[n-1].URI > want {
		return errNoVerdict
	}
	return nil
}

var wordPattern = regexp.MustCompile(`[\pL\p{Nd}][\pL\pM\p{Nd}]*`)

func words(text string) []string {
	return wordPattern.FindAllString(strings.ToLower(text), -1)
}

// search asks for the newest post that has a post's words, and records whether that is the post, if the answer tells.
func (r *recorder) search(ctx context.Context, node int, p *post) {
	var value struct{ Text string }
	if json.Unmarshal(p.value, &value) != nil || len(words(value.Text)) == 0 {
		return
	}
	query := words(value.Text)
	query = query[:min(len(query), searchWords)]
	route := "/larkfeed/search?limit=1&q=" + url.QueryEscape(strings.Join(query, " "))
	var page struct {
		Posts  []struct{ URI, Text string }
		Cursor string
	}
	call, ok := r.call(ctx, node, func() error {
		if err := r.sendJSON(ctx, node, http.MethodGet, route, nil, &page); err != nil {
			return err
		}
		for _, hit := range page.Posts {
			if has := words(hit.Text); slices.ContainsFunc(query, func(w string) bool { return !slices.Contains(has, w) }) {
				return malformed("%s: %s lacks a word", route, hit.URI)
			}
		}
		return nil
	})
	want := "at://" + r.net.Repo(int(p.at.Repo)).DID() + "/" + p.at.Path
	found := len(page.Posts) > 0 && page.Posts[0].URI == want
	passed := page.Cursor == "" || len(page.Posts) > 0 && path.Base(page.Posts[0].URI) < path.Base(want)
	if ok && (found || passed) {
		read := Read{Call: call, Kind: Search, Repo: p.at.Repo, Path: p.at.Path, Digest: p.digest, Missed: !found}
		r.note(func(rec *Record) { rec.Reads = append(rec.Reads, read) })
	}
}
