package larkfeed

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/larkfeed/atmirror"
)

// post is a post as the API shows it.
type post struct {
	URI  string `json:"uri"`
	Text string `json:"text"`
	// CreatedAt is whatever the author wrote.
	CreatedAt string `json:"createdAt,omitempty"`
	// Trend is its likes and reposts of the last hour. Only the front page has it.
	Trend int64 `json:"trend,omitempty"`
	// Likes is what a search's top posts are ranked by.
	Likes *int64 `json:"likes,omitempty"`

	langs []string
}

func newPost(did string, entry atmirror.Entry) *post {
	p := &post{URI: "at://" + did + "/" + entry.Path, langs: languages(entry.Record)}
	p.Text, _ = entry.Record.Text("text")
	p.CreatedAt, _ = entry.Record.Text("createdAt")
	return p
}

// each shows fn the posts that are not deleted, hidden or labelled, with their places in uris, until
// it returns false. A post can be a megabyte, so they are never all in memory at once.
func (s service) each(ctx context.Context, uris []string, fn func(i int, p *post) bool) error {
	refs := refsOf(uris)
	isLabelled, err := s.labelled(ctx, refs)
	if err != nil {
		return err
	}
	i := 0
	for entry, err := range s.fetchedRecords(ctx, refs) {
		if err = cmp.Or(err, ctx.Err()); err != nil || !entry.CID.IsZero() && !isLabelled(refs[i].DID, entry) && !fn(i, newPost(refs[i].DID, entry)) {
			return err
		}
		i++
	}
	return nil
}

func refsOf(uris []string) []atmirror.RecordRef {
	refs := make([]atmirror.RecordRef, len(uris))
	for i, uri := range uris {
		did, rkey, _ := splitPostURI(uri)
		refs[i] = atmirror.RecordRef{DID: did, Path: posts + "/" + rkey}
	}
	return refs
}

// fetchedRecords is EachRecord, with the zero entry for a record that a change of collections has yet to bring.
func (s service) fetchedRecords(ctx context.Context, refs []atmirror.RecordRef) iter.Seq2[atmirror.Entry, error] {
	return func(yield func(atmirror.Entry, error) bool) {
		// One such record fails its whole batch, so batches begin again at one.
		for rest, size := refs, len(refs); len(rest) > 0; {
			batch := first(rest, size)
			size = 2 * len(batch)
			for entry, err := range s.reader.EachRecord(ctx, batch) {
				if errors.Is(err, atmirror.ErrNotFetched) {
					if size, err = 1, nil; len(batch) > 1 {
						break
					}
				}
				if rest = rest[1:]; !yield(entry, err) || err != nil {
					return
				}
			}
		}
	}
}
