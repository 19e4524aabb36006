package larkfeed

import (
	"context"
	"slices"

	"github.com/larkfeed/atmirror"
)

// post is a post as the API shows it.
type post struct {
	URI  string `json:"uri"`
	Text string `json:"text"`
	// CreatedAt is whatever the author wrote.
	CreatedAt string `json:"createdAt,omitempty"`
}

func newPost(did string, entry atmirror.Entry) *post {
	p := &post{URI: "at://" + did + "/" + entry.Path}
	p.Text, _ = entry.Record.Text("text")
	p.CreatedAt, _ = entry.Record.Text("createdAt")
	return p
}

// load reads posts from the mirror. One that is deleted or hidden is nil.
func (s service) load(ctx context.Context, uris []string) ([]*post, error) {
	refs := make([]atmirror.RecordRef, len(uris))
	for i, uri := range uris {
		did, rkey, _ := splitPostURI(uri)
		refs[i] = atmirror.RecordRef{DID: did, Path: posts + "/" + rkey}
	}
	entries, err := s.reader.Records(ctx, refs)
	if err != nil {
		return nil, err
	}
	loaded := make([]*post, len(uris))
	for i, entry := range entries {
		if !entry.CID.IsZero() {
			loaded[i] = newPost(refs[i].DID, entry)
		}
	}
	return loaded, nil
}

// loadPresent is load without the gaps.
func (s service) loadPresent(ctx context.Context, uris []string) ([]*post, error) {
	loaded, err := s.load(ctx, uris)
	return slices.DeleteFunc(loaded, func(p *post) bool { return p == nil }), err
}
