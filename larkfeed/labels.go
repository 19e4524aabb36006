package larkfeed

import (
	"context"
	"slices"

	"github.com/larkfeed/atmirror"
)

// labelled returns a test for whether one of some posts, or its author, has a label. Larkfeed leaves those out.
func (s service) labelled(ctx context.Context, refs []atmirror.RecordRef) (func(did string, post atmirror.Entry) bool, error) {
	subjects := make([]string, 0, 2*len(refs))
	for _, ref := range refs {
		subjects = append(subjects, ref.DID, "at://"+ref.DID+"/"+ref.Path)
	}
	found, err := s.engine.Labels(ctx, subjects)
	return func(did string, post atmirror.Entry) bool {
		applies := func(l atmirror.Label) bool { return l.CID == "" || l.CID == post.CID.String() }
		return len(found) > 0 && (found[did] != nil || slices.ContainsFunc(found["at://"+did+"/"+post.Path], applies))
	}, err
}
