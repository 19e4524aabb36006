package larkfeed

import (
	"errors"
	"net/http"
	"strings"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/httpjson"
)

const accountPosts = 25

type account struct {
	DID string `json:"did"`
	// Handle is what the DID document claims. Show it as the account's only if HandleCheck is "verified".
	Handle      string               `json:"handle,omitempty"`
	HandleCheck atmirror.HandleCheck `json:"handleCheck,omitempty"`
	DisplayName string               `json:"displayName,omitempty"`
	Description string               `json:"description,omitempty"`
	Records     int64                `json:"records"`
	Followers   count                `json:"followers"`
	// Posts is absent if the mirror keeps none.
	Posts []*post `json:"posts,omitzero"`
	// MorePosts says that there are older ones.
	MorePosts bool `json:"morePosts,omitempty"`
}

func (s service) account(r *http.Request) (any, error) {
	ctx := r.Context()
	var repo atmirror.RepoInfo
	did, err := s.engine.Resolve(ctx, r.PathValue("did"))
	if err == nil {
		repo, err = s.reader.Repo(ctx, did)
	}
	switch {
	case errors.Is(err, atmirror.ErrUnknownRepo), errors.Is(err, atmirror.ErrHandleNotFound), errors.Is(err, atmirror.ErrInvalid):
		return nil, httpjson.Errorf(http.StatusNotFound, "AccountNotFound", "the mirror does not know this account")
	case err != nil:
		return nil, err
	case repo.Active && !repo.Loaded:
		return nil, httpjson.Errorf(http.StatusNotFound, "AccountNotFound", "the mirror has not loaded this account yet")
	case !repo.Active:
		return nil, httpjson.Errorf(http.StatusNotFound, "AccountInactive", "this account is not active")
	}
	a := account{DID: did, Handle: repo.Handle, Records: repo.Records, Posts: []*post{}}
	if a.Handle != "" {
		s.checkHandle(ctx, &a)
	}

	c, err := s.count(ctx, subjects{Accounts: []string{did}})
	if err != nil {
		return nil, err
	}
	a.Followers = c.Accounts[did].Followers

	profile, err := s.reader.Records(ctx, []atmirror.RecordRef{{DID: did, Path: "app.bsky.actor.profile/self"}})
	if err == nil {
		a.DisplayName, _ = profile[0].Record.Text("displayName")
		a.Description, _ = profile[0].Record.Text("description")
	} else if !errors.Is(err, atmirror.ErrNotKept) && !errors.Is(err, atmirror.ErrNotFetched) {
		return nil, err
	}

	entries, err := s.reader.ListRecords(ctx, did, posts, "", accountPosts, true)
	if errors.Is(err, atmirror.ErrNotKept) {
		a.Posts, err = nil, nil
	} else if errors.Is(err, atmirror.ErrNotFetched) { // The answer says that it is partial.
		err = nil
	}
	if n := len(entries); n > 0 && err == nil {
		var older []atmirror.Entry
		older, err = s.reader.ListRecords(ctx, did, posts, strings.TrimPrefix(entries[n-1].Path, posts+"/"), 1, true)
		a.MorePosts = len(older) > 0
	}
	if err != nil {
		return nil, err
	}
	refs := make([]atmirror.RecordRef, len(entries))
	for i, entry := range entries {
		refs[i] = atmirror.RecordRef{DID: did, Path: entry.Path}
	}
	isLabelled, err := s.labelled(ctx, refs)
	for _, entry := range entries {
		if !isLabelled(did, entry) {
			a.Posts = append(a.Posts, newPost(did, entry))
		}
	}
	return a, err
}
