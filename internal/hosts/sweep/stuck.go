package sweep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/larkfeed/atmirror/internal/hosts/priority"
)

// A listing that fails carries on from the page that failed, which is right
// for an outage. But one page can fail for good, from a row that breaks the
// host or a cursor that has expired, and the others must still be read.

// maxStalls attempts running that read nothing new put the page under suspicion.
const maxStalls = 4

var errStuck = errors.New("one page keeps failing while the first is served")

// pageError is the host's failure to give a page.
type pageError struct {
	error
	cursor string
}

func (e pageError) Unwrap() error { return e.error }

// attempt works on a listing, and gives it up if it can get no further.
func (h *Host) attempt(ctx context.Context) error {
	err := h.list(ctx)
	if page, ok := errors.AsType[pageError](err); ok && h.stuckAt(ctx, page.cursor) {
		if err = fmt.Errorf("%w: %w", errStuck, err); !h.saved.Opened {
			h.dropDeadCuts(ctx)
		}
	}
	return err
}

// stuckAt tells a bad page from a host that is down.
func (h *Host) stuckAt(ctx context.Context, cursor string) bool {
	return h.stalls.Add(1) >= maxStalls && cursor != "" && h.serves(ctx, "") && !h.serves(ctx, cursor) && ctx.Err() == nil
}

func (h *Host) serves(ctx context.Context, cursor string) bool {
	_, err := h.node.List(ctx, h.name, cursor, priority.Backfill)
	return err == nil
}

func (h *Host) dropDeadCuts(ctx context.Context) {
	live := slices.DeleteFunc(slices.Clone(h.saved.Cuts), func(cut string) bool { return !h.serves(ctx, cut) })
	h.mu.Lock()
	defer h.mu.Unlock()
	if ctx.Err() == nil {
		h.saved.Cuts, h.saved.Longest = live, max(h.saved.Longest, h.saved.Pages/(len(live)+1))
	}
}
