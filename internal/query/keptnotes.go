package query

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/collections"
)

// A route asks which collections are kept, and then reads or refuses. Its node may have missed a change of them.

// NoteKept tells a request's reads what it has been told. confirmed is false if that was only this node's word, for lack of an answer.
func NoteKept(ctx context.Context, kept collections.Filter, confirmed bool) {
	if r := notesOf(ctx); r != nil {
		if r.noteKept(&kept); !confirmed {
			r.keptUnconfirmed.Store(true)
		}
	}
}

// noteKept marks a request whose parts have gone by different lists.
func (r *gapNotes) noteKept(kept *collections.Filter) {
	if !r.kept.CompareAndSwap(nil, kept) && !slices.Equal(*r.kept.Load(), *kept) {
		r.note(gapCollections)
	}
}

// ErrorOf returns the error for a request that ended with err. An ErrNotKept that nobody has confirmed becomes one to retry.
func ErrorOf(ctx context.Context, err error) error {
	if r := notesOf(ctx); r != nil && r.keptUnconfirmed.Load() && errors.Is(err, ErrNotKept) {
		return fmt.Errorf("this node cannot confirm that %s", err.Error())
	}
	return err
}
